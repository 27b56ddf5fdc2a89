tidemark_subsystem(USES tm_inspect tm_takeover tm_nbd TESTS_USE tm_simulator)
