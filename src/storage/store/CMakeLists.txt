tidemark_subsystem(USES tm_env absl::btree absl::function_ref TESTS_USE tm_fake)

if(TIDEMARK_TESTS)
  add_executable(store_bench bench/append_bench.cc)
  target_link_libraries(store_bench tm_store tm_os tm_fake)
  add_executable(volumes_bench bench/volumes_bench.cc)
  target_link_libraries(volumes_bench tm_store tm_os tm_fake)
endif()
