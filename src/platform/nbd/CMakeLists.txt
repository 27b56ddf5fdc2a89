tidemark_subsystem(USES tm_env Boost::headers TESTS_USE tm_os PkgConfig::libnbd)
