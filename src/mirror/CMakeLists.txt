tidemark_subsystem(USES tm_config tm_cut tm_ship tm_store tm_wire TESTS_USE tm_simulation)
