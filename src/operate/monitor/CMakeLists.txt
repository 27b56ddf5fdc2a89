pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
tidemark_subsystem(
  USES tm_admin tm_nbd tm_os Boost::headers nlohmann_json::nlohmann_json PkgConfig::prometheus
       Threads::Threads
  TESTS_USE tm_simulator)
target_compile_definitions(tm_monitor PRIVATE TIDEMARK_VERSION="${TIDEMARK_VERSION}")

# The page's files become string literals.
foreach(kind html css js)
  set(source ${CMAKE_CURRENT_SOURCE_DIR}/page/page.${kind})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(READ ${source} text)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/monitor/page.${kind}.inc
       CONTENT "R\"page(@text@)page\"\n" @ONLY)
endforeach()
