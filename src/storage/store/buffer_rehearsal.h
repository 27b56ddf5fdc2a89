// Only a terabyte under load fills the buffers of its checksums. For tests, this has every store of
// the process use them from the start, with heads that soon overflow. Make it before any store.
#pragma once

#include <cstddef>

namespace tidemark::store {

class BufferRehearsal {
 public:
  explicit BufferRehearsal(std::size_t head_entries) { entries = head_entries; }
  BufferRehearsal(const BufferRehearsal&) = delete;
  BufferRehearsal& operator=(const BufferRehearsal&) = delete;
  ~BufferRehearsal() { entries = 0; }

  static bool is_on() { return entries != 0; }
  static std::size_t head_entries() { return entries; }

 private:
  static inline std::size_t entries = 0;
};

}  // namespace tidemark::store
