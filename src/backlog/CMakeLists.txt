tidemark_subsystem(USES tm_store PkgConfig::xxhash TESTS_USE tm_sim)
