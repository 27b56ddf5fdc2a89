cmake_minimum_required(VERSION 3.25)
project(tidemark VERSION 0.3.1 LANGUAGES CXX)
set(TIDEMARK_VERSION ${PROJECT_VERSION}-dev)  # Between releases, add "-dev".

option(TIDEMARK_TESTS "Build the tests and the simulator" ON)
# Shows that some test notices when each safety rule is removed. Off, since such a build can drop a
# rule and lose data. Only testing/simulator/remove-each-rule should turn it on, after a rule or its
# tests have changed. The seeds that each rule took are in journal/decisions/simulator.md.
option(TIDEMARK_RULE_SWITCHES "Let the simulator turn safety rules off (never ship this)" OFF)
# Finds memory errors and races; it has found one leak. Off, since it slows the programs, by a factor
# that was not measured. `make sanitize` turns it on: run that before a release, and after a change
# to threads or lifetimes. See journal/decisions/real-software.md.
set(TIDEMARK_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

include(cmake/Toolchain.cmake)
include(cmake/Subsystem.cmake)
include(cmake/Linking.cmake)

file(GLOB subsystems CONFIGURE_DEPENDS
     src/*/*/CMakeLists.txt lab/CMakeLists.txt lab/*/CMakeLists.txt testing/*/CMakeLists.txt)
foreach(subsystem IN LISTS subsystems)
  cmake_path(GET subsystem PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

if(TIDEMARK_TESTS)
  include(cmake/Fuzz.cmake)
  add_subdirectory(tests/known_bugs)
endif()
