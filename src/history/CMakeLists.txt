tidemark_subsystem(USES tm_admin tm_config tm_nbd tm_ship tm_site absl::time TESTS_USE tm_simulator)
