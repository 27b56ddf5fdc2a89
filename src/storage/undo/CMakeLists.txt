tidemark_subsystem(USES tm_config tm_ship TESTS_USE tm_fake)
