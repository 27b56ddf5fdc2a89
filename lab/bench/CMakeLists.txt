tidemark_subsystem(USES tm_lab tm_refer tm_ship tm_workload)
