tidemark_subsystem(
  USES tm_env tm_config tm_os Boost::headers absl::strings nlohmann_json::nlohmann_json
  TESTS_USE tm_pki)
