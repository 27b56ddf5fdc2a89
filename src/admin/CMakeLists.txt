tidemark_subsystem(USES tm_config tm_site)
