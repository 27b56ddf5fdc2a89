tidemark_subsystem(USES tm_mirror)
