#include "store/recent_bytes.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstring>

namespace tidemark::store {

void RecentBytes::restart(Lsn at) {
  const std::scoped_lock lock(mutex_);
  chunks_.clear();
  begin_ = end_ = at;
}

void RecentBytes::append(ByteView bytes) {
  while (!bytes.empty()) {
    const std::uint64_t used = (end_ - begin_) % sizeof(Chunk);
    if (used == 0) {
      auto chunk = std::make_shared_for_overwrite<Chunk>();
      const std::scoped_lock lock(mutex_);
      chunks_.push_back(std::move(chunk));
    }
    const std::uint64_t copied = bytes.copy(chunks_.back()->data() + used, sizeof(Chunk) - used);
    bytes.remove_prefix(copied);
    end_ = end_ + copied;
  }
}

void RecentBytes::forget_after(Lsn lsn) {
  const std::scoped_lock lock(mutex_);
  chunks_.resize((lsn - begin_ + sizeof(Chunk) - 1) / sizeof(Chunk));
  end_ = lsn;
}

void RecentBytes::forget_before(Lsn lsn) {
  while (begin_ + sizeof(Chunk) <= std::min(lsn, end_)) {
    const std::scoped_lock lock(mutex_);
    chunks_.pop_front();
    begin_ = begin_ + sizeof(Chunk);
  }
}

std::uint64_t RecentBytes::read(Lsn at, std::span<char> out) const {
  absl::InlinedVector<std::shared_ptr<const Chunk>, 4> chunks;
  std::uint64_t missing = 0;
  std::uint64_t skip = 0;
  {
    const std::scoped_lock lock(mutex_);
    const Lsn end = at + out.size();
    if (out.empty() || end <= begin_) return out.size();
    const Lsn first = std::max(at, begin_);
    missing = first - at;
    skip = (first - begin_) % sizeof(Chunk);
    for (auto index = (first - begin_) / sizeof(Chunk); index * sizeof(Chunk) < end - begin_;
         ++index) {
      chunks.push_back(chunks_.at(index));
    }
  }
  out = out.subspan(missing);
  for (const auto& chunk : chunks) {
    const std::uint64_t length = std::min(out.size(), sizeof(Chunk) - skip);
    std::memcpy(out.data(), chunk->data() + std::exchange(skip, 0), length);
    out = out.subspan(length);
  }
  return missing;
}

}  // namespace tidemark::store
