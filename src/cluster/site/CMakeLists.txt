tidemark_subsystem(USES tm_wire TESTS_USE tm_fake)
