tidemark_subsystem(USES tm_config tm_site TESTS_USE tm_fake)
