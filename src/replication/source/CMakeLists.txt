tidemark_subsystem(USES tm_admin tm_config tm_cut tm_takeover tm_nbd tm_rejoin tm_ship
                   TESTS_USE tm_simulator)
