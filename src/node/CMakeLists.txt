tidemark_subsystem(USES tm_history tm_mend tm_rejoin tm_restore tm_source tm_standby
                   TESTS_USE tm_simulator)
