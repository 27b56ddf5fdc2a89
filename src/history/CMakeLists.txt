tidemark_subsystem(USES tm_config tm_ship absl::time TESTS_USE tm_simulation)
