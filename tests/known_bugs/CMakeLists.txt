# No test of ctest's: pytest runs each scenario, and expects it to fail.
file(GLOB scenarios CONFIGURE_DEPENDS *.cc)
set(rigs ${PROJECT_SOURCE_DIR}/src/cluster/node/tests)
add_executable(known-bug-scenarios ${scenarios} ${rigs}/group.cc ${rigs}/copies_rig.cc)
target_link_libraries(known-bug-scenarios tm_simulator GTest::gmock GTest::gtest_main)
set_target_properties(known-bug-scenarios PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
