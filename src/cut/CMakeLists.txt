tidemark_subsystem(USES tm_env PkgConfig::xxhash TESTS_USE tm_sim)
