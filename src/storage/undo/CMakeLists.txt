tidemark_subsystem(USES tm_config tm_ship TESTS_USE tm_fake)

if(TIDEMARK_TESTS)
  add_executable(apply_bench bench/apply_bench.cc)
  target_link_libraries(apply_bench tm_undo tm_os tm_fake)
endif()
