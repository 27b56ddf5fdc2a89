tidemark_subsystem(USES tm_admin tm_nbd tm_undo absl::time TESTS_USE tm_simulator)
