tidemark_subsystem(USES tm_wire)
