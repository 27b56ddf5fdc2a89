tidemark_subsystem(USES tm_config tm_wire TESTS_USE tm_simulator)
