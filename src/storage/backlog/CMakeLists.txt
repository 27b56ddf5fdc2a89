tidemark_subsystem(USES tm_store PkgConfig::xxhash PkgConfig::zstd TESTS_USE tm_fake)

add_executable(backlog_bench EXCLUDE_FROM_ALL bench/outage_bench.cc)
target_link_libraries(backlog_bench tm_backlog tm_os)
target_include_directories(backlog_bench PRIVATE ${PROJECT_SOURCE_DIR}/testing)
