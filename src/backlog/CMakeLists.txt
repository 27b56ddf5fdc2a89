tidemark_subsystem(USES tm_store PkgConfig::xxhash TESTS_USE tm_sim)

add_executable(backlog_bench EXCLUDE_FROM_ALL bench/outage_bench.cc)
target_link_libraries(backlog_bench tm_backlog tm_os)
