tidemark_subsystem(USES tm_nbd tm_os tm_wire TESTS_USE tm_fake)
