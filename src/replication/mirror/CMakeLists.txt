tidemark_subsystem(USES tm_config tm_cut tm_group tm_ship tm_site tm_store tm_wire Boost::headers TESTS_USE tm_fake)
