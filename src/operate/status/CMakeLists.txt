tidemark_subsystem(USES tm_config tm_group tm_site tm_store)
