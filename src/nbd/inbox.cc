#include "nbd/inbox.h"

#include <algorithm>

#include "nbd/protocol.h"

namespace tidemark::nbd {
namespace {
constexpr std::size_t kLargeMessageBytes = 48 * kKiB;
}

void Inbox::move_to(std::span<char> buffer, std::unique_ptr<char[]> owner) {
  end_ = unread().copy(buffer.data(), buffer.size());
  begin_ = 0;
  buffer_ = buffer;
  owner_ = std::move(owner);
}

std::span<char> Inbox::space(std::size_t need) {
  if (need < kLargeMessageBytes) move_to(scratch_, nullptr);
  return buffer_.subspan(end_);
}

void Inbox::park(std::size_t need) {
  if (unread().empty()) return move_to({}, nullptr);
  // With room for the next header, a stream of large writes never passes through the scratch.
  const std::size_t size =
      std::max(unread().size(), need < kLargeMessageBytes ? 0 : need + kRequestHeaderBytes);
  const bool fits = begin_ + size <= buffer_.size() && buffer_.size() <= size + scratch_.size();
  if (owner_ && fits) return;
  auto owner = std::make_unique_for_overwrite<char[]>(size);
  const std::span buffer(owner.get(), size);
  move_to(buffer, std::move(owner));
}

}  // namespace tidemark::nbd
