# A node sleeps between writes and wakes with cold caches, so each page of code and each indirect
# call on a write's way counts. See journal/decisions/linking.md.

# tidemark_link_for_speed(<program>): takes the libraries on that way into the program.
# OpenSSL stays shared, so that its fixes arrive without a new package. So does xxHash, whose archive
# lacks the wide vectors, and the C++ library, which other shared libraries use.
function(tidemark_link_for_speed program)
  foreach(name IN ITEMS protobuf zstd aio)
    find_library(${name}_archive lib${name}.a REQUIRED)
    list(APPEND archives ${${name}_archive})
  endforeach()
  cmake_path(GET protobuf_archive PARENT_PATH folder)
  file(GLOB abseil ${folder}/libabsl_*.a)
  # With mold the first definition on the line wins, so the shared twins that follow are dropped.
  target_link_options(${program} PRIVATE LINKER:--as-needed,-z,now ${archives} ${abseil})
endfunction()
