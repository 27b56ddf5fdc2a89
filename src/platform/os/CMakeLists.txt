tidemark_subsystem(USES tm_env tm_config tm_pki Boost::headers OpenSSL::SSL aio)

if(TIDEMARK_TESTS)
  add_executable(os_bench bench/os_bench.cc)
  target_link_libraries(os_bench tm_os CLI11::CLI11)
endif()
