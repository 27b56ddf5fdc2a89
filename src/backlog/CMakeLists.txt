tidemark_subsystem(USES tm_store)
