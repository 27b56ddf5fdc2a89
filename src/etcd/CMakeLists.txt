tidemark_subsystem(
  USES tm_env tm_config Boost::headers OpenSSL::SSL absl::strings nlohmann_json::nlohmann_json
  TESTS_USE tm_pki)
