#include "store/writeback.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kMostDirtyBytes = 1 * kMiB;  // Of all volumes together.

}  // namespace

void Writeback::pump(bool is_hurried) {
  if (is_busy_ || volumes_.tally().dirty_bytes < kMostDirtyBytes) return;
  Volumes::Table dirty = volumes_.table();
  std::erase_if(dirty, [](const auto& entry) { return entry.second->dirty_bytes() == 0; });
  if (dirty.empty()) return;
  is_busy_ = true;
  worker_.hurry(is_hurried);
  worker_.run(
      [is_hurried, dirty = std::move(dirty)] {
        for (const auto& [id, volume] : dirty) volume->write_back(is_hurried);
      },
      [this] {
        is_busy_ = false;
        host_.wake();
      });
}

}  // namespace tidemark::store
