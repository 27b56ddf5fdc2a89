tidemark_subsystem(USES tm_history)
