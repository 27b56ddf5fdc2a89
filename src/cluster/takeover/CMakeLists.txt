tidemark_subsystem(USES tm_notes TESTS_USE tm_simulator)
