#include "nbd/outbox.h"

#include <algorithm>
#include <utility>

namespace tidemark::nbd {
namespace {
constexpr std::size_t kSharedSegmentBytes = 16 * kKiB;
constexpr std::size_t kLargestCopyBytes = 1 * kKiB;
}  // namespace

void Outbox::append(ByteView bytes) {
  if (bytes.empty()) return;
  if (std::exchange(has_led_, false)) bytes.remove_prefix(1);
  if (segments_.empty() || !last_is_shared_ || segments_.back().size() >= kSharedSegmentBytes) {
    segments_.push_back(std::exchange(spare_, {}));
    last_is_shared_ = true;
  }
  segments_.back().append(bytes);
  held_ += bytes.size();
}

void Outbox::adopt(Bytes bytes) {
  if (bytes.size() <= kLargestCopyBytes) return append(bytes);
  held_ += bytes.size();
  segments_.push_back(std::move(bytes));
  last_is_shared_ = false;
}

void Outbox::lead_with(char first) {
  append({&first, 1});
  has_led_ = true;
}

std::span<iovec> Outbox::gather(std::span<iovec> pieces, std::size_t most) {
  std::size_t filled = 0;
  std::size_t skip = sent_of_first_;
  for (Bytes& segment : segments_) {
    if (filled == pieces.size() || most == 0) break;
    const std::size_t length = std::min(segment.size() - skip, most);
    pieces[filled++] = {segment.data() + skip, length};
    most -= length;
    skip = 0;
  }
  last_is_shared_ = false;
  return pieces.first(filled);
}

void Outbox::drop_sent(std::size_t count) {
  sent_of_first_ += count;
  while (!segments_.empty() && sent_of_first_ >= segments_.front().size()) {
    sent_of_first_ -= segments_.front().size();
    held_ -= segments_.front().size();
    if (segments_.front().capacity() <= kLargestCopyBytes) {
      spare_.swap(segments_.front());
      spare_.clear();
    }
    segments_.pop_front();
  }
}

}  // namespace tidemark::nbd
