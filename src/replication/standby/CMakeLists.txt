tidemark_subsystem(USES tm_admin tm_config tm_takeover tm_ship tm_site)
