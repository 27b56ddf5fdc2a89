tidemark_subsystem(USES tm_lab tm_dedup tm_ship tm_workload)
