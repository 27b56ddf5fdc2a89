tidemark_subsystem(USES tm_env TESTS_USE tm_fake)
