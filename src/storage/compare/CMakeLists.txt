tidemark_subsystem(USES tm_backlog tm_store TESTS_USE tm_fake)
