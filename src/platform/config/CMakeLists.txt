tidemark_subsystem(USES tm_base tomlplusplus::tomlplusplus absl::strings)
if(TARGET config_tests)
  target_compile_definitions(config_tests PRIVATE EXAMPLES="${PROJECT_SOURCE_DIR}/examples")
endif()
