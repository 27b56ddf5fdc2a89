tidemark_subsystem(USES tm_env tm_config)
