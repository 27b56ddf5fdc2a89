# A node sleeps between writes and wakes with cold caches, so each page of code and each indirect
# call on a write's way counts. See journal/decisions/linking.md.

# tidemark_link_for_speed(<program>): takes the libraries on that way into the program, and replaces
# the allocator. OpenSSL stays shared, so that its fixes arrive without a new package. So does
# xxHash, whose archive lacks the wide vectors.
function(tidemark_link_for_speed program)
  if(TIDEMARK_SANITIZE)  # A sanitizer brings its own allocator.
    return()
  endif()
  foreach(name IN ITEMS jemalloc_pic protobuf zstd aio)
    find_library(${name}_archive lib${name}.a REQUIRED)
    list(APPEND archives ${${name}_archive})
  endforeach()
  cmake_path(GET protobuf_archive PARENT_PATH folder)
  file(GLOB abseil ${folder}/libabsl_*.a)
  # The first definition on the line wins, and the shared twins that follow are then not needed.
  target_link_options(${program} PRIVATE LINKER:--as-needed,-z,now ${archives} ${abseil})
endfunction()
