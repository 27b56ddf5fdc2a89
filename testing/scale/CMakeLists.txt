if(TIDEMARK_TESTS)
  tidemark_subsystem(USES tm_simulator)
  tidemark_program(tidemark-scale)
endif()
