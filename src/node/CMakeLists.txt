tidemark_subsystem(USES tm_admin tm_config tm_cut tm_history tm_mirror tm_nbd tm_restore tm_ship tm_site
                   TESTS_USE tm_simulation)
