tidemark_subsystem(USES tm_admin tm_config tm_mirror tm_ship tm_site)
