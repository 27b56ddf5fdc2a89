tidemark_subsystem(USES tm_admin tm_restore tm_ship absl::strings TESTS_USE tm_simulator)
