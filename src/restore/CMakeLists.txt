tidemark_subsystem(USES tm_history tm_mirror tm_nbd TESTS_USE tm_simulator)
