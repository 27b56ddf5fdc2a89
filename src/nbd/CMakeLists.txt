tidemark_subsystem(USES tm_base Boost::headers TESTS_USE PkgConfig::libnbd)
