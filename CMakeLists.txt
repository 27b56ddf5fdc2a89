cmake_minimum_required(VERSION 3.25)
project(tidemark VERSION 0.1.0 LANGUAGES CXX)

option(TIDEMARK_TESTS "Build the tests and the simulator" ON)
option(TIDEMARK_RULE_SWITCHES "Let the simulator turn safety rules off (never ship this)" OFF)
set(TIDEMARK_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

include(cmake/Toolchain.cmake)
include(cmake/Subsystem.cmake)

file(GLOB subsystems CONFIGURE_DEPENDS
     src/*/CMakeLists.txt lab/CMakeLists.txt lab/*/CMakeLists.txt testing/*/CMakeLists.txt)
foreach(subsystem IN LISTS subsystems)
  cmake_path(GET subsystem PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

if(TIDEMARK_TESTS)
  include(cmake/Fuzz.cmake)
  add_subdirectory(tests/known_bugs)
endif()
