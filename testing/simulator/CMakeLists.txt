if(TIDEMARK_TESTS)
  tidemark_subsystem(USES tm_admin tm_history tm_node tm_fake CLI11::CLI11)
  tidemark_program(tidemark-sim)
endif()
