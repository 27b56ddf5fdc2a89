pkg_check_modules(libnl REQUIRED IMPORTED_TARGET libnl-genl-3.0)
tidemark_subsystem(USES tm_node tm_os PkgConfig::libnbd PkgConfig::libnl TESTS_USE tm_simulator)
