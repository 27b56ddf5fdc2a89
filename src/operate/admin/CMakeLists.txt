tidemark_subsystem(USES tm_status)
