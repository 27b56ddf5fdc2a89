if(TIDEMARK_TESTS)
  tidemark_subsystem(USES tm_env)
endif()
