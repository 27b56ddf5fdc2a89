# One folder is one library, named tm_<folder>, whose headers are included as "<folder>/name.h".

# tidemark_subsystem(USES <libraries> [TESTS_USE <libraries>])
# Builds the folder's *.cc (but main.cc) and *.proto, and tests/*.cc as <folder>_tests.
function(tidemark_subsystem)
  cmake_parse_arguments(ARG "" "" "USES;TESTS_USE" ${ARGN})
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(tm_${name} STATIC ${sources})
  set_target_properties(tm_${name} PROPERTIES LINKER_LANGUAGE CXX)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH parent)
  target_include_directories(tm_${name} PUBLIC ${parent})
  target_link_libraries(tm_${name} PUBLIC ${ARG_USES})

  file(GLOB protos CONFIGURE_DEPENDS *.proto)
  set(generated ${PROJECT_BINARY_DIR}/generated)
  file(GLOB imports ${PROJECT_SOURCE_DIR}/src/*)
  list(TRANSFORM imports PREPEND -I)
  foreach(proto IN LISTS protos)
    cmake_path(GET proto STEM stem)
    set(outputs ${generated}/${name}/${stem}.pb.cc ${generated}/${name}/${stem}.pb.h)
    file(MAKE_DIRECTORY ${generated})
    add_custom_command(OUTPUT ${outputs} DEPENDS ${proto}
      COMMAND protobuf::protoc ${imports} --cpp_out=${generated} ${proto})
    target_sources(tm_${name} PRIVATE ${outputs})
    target_include_directories(tm_${name} SYSTEM PUBLIC ${generated})
    target_link_libraries(tm_${name} PUBLIC protobuf::libprotobuf)
  endforeach()

  file(GLOB tests CONFIGURE_DEPENDS tests/*.cc)
  if(TIDEMARK_TESTS AND tests)
    add_executable(${name}_tests ${tests})
    target_link_libraries(${name}_tests tm_${name} ${ARG_TESTS_USE} GTest::gmock GTest::gtest_main)
    gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         PROPERTIES LABELS ${name})
  endif()
endfunction()

# tidemark_program(<name>): the folder's main.cc, built into bin/.
function(tidemark_program program)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME name)
  add_executable(${program} main.cc)
  target_link_libraries(${program} tm_${name})
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
endfunction()
