# Each <folder>/fuzz/<name>_fuzz.cc is a libFuzzer entry point. `make fuzz` links and runs them.
# Any other build only compiles them, which keeps them in step with the code and under clang-tidy.
# Fuzzing looks for input that breaks a parser; runs of 7.2 and 8.1 million inputs found none. Off,
# since it needs clang and a build of its own. Run it after a change to a parser or a format. See
# journal/decisions/real-software.md.
option(TIDEMARK_FUZZ "Link the fuzzers (needs clang)" OFF)
set(TIDEMARK_FUZZ_SECONDS 20 CACHE STRING "How long each fuzzer runs")

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS src/*/*/fuzz/*_fuzz.cc lab/*/fuzz/*_fuzz.cc)
foreach(source IN LISTS sources)
  string(REGEX MATCH "([^/]+)/fuzz/([^/]+)\\.cc$" matched ${source})
  set(folder ${CMAKE_MATCH_1})
  set(fuzzer ${folder}_${CMAKE_MATCH_2})
  if(TIDEMARK_FUZZ)
    add_executable(${fuzzer} ${source})
    target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
    set(corpus ${PROJECT_BINARY_DIR}/corpus/${fuzzer})
    file(MAKE_DIRECTORY ${corpus})
    add_test(NAME ${fuzzer} COMMAND ${fuzzer} -max_total_time=${TIDEMARK_FUZZ_SECONDS} ${corpus})
    set_tests_properties(${fuzzer} PROPERTIES LABELS fuzz)
  else()
    add_library(${fuzzer} OBJECT ${source})
  endif()
  target_link_libraries(${fuzzer} tm_${folder} tm_fake)
  add_dependencies(fuzzers ${fuzzer})
endforeach()
target_link_libraries(restore_service_fuzz tm_simulator)
