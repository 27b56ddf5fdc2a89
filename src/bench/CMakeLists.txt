tidemark_subsystem(USES tm_lab tm_workload)
