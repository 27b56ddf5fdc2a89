tidemark_subsystem(USES tm_admin tm_history tm_mirror TESTS_USE tm_simulator)
