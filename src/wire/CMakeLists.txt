tidemark_subsystem(USES tm_env)
