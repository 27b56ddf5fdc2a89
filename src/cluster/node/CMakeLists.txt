tidemark_subsystem(USES tm_inspect tm_repair tm_rejoin tm_restore tm_source tm_standby
                   TESTS_USE tm_simulator)
