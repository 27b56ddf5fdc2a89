#include "cli/allocator.h"

#include <cstddef>

extern "C" {
// Enough arenas that the loop shares no lock with a thread of low priority, however few the cores.
// Batches and large requests come and go many times a second, so their pages are kept a while.
const char* malloc_conf =
    "narenas:32,max_background_threads:1,dirty_decay_ms:3000,oversize_threshold:0";

// Absent under a sanitizer.
[[gnu::weak]] int mallctl(const char* name, void* old_value, std::size_t* old_size, void* value,
                          std::size_t size);
}

namespace tidemark::cli {

void return_memory_in_the_background() {
  bool is_on = true;
  if (mallctl != nullptr) mallctl("background_thread", nullptr, nullptr, &is_on, sizeof is_on);
}

}  // namespace tidemark::cli
