tidemark_subsystem(USES tm_mirror TESTS_USE tm_fake)
