tidemark_subsystem(USES tm_backlog tm_store absl::flat_hash_map PkgConfig::xxhash TESTS_USE tm_fake)
