// The settings of jemalloc, which cmake/Linking.cmake puts into the program.
#pragma once

namespace tidemark::cli {

// Starts a thread that gives freed memory back to the kernel, so that no write waits for that.
void return_memory_in_the_background();

}  // namespace tidemark::cli
