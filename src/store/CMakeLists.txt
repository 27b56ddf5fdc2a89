tidemark_subsystem(USES tm_env absl::btree absl::function_ref TESTS_USE tm_sim)
