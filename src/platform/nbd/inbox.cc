#include "nbd/inbox.h"

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "nbd/protocol.h"

namespace tidemark::nbd {
namespace {
constexpr std::size_t kLargeMessageBytes = 48 * kKiB;
// Giving 32 MiB back to the kernel takes 6 ms, so from this size on another thread does it.
constexpr std::size_t kHugeBufferBytes = 4 * kMiB;
}  // namespace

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

std::shared_ptr<const void> Inbox::release() {
  CHECK(owner_);
  const bool is_huge = buffer_.size() >= kHugeBufferBytes;
  std::shared_ptr<const void> released(owner_.release(), [is_huge](char* bytes) {
    std::unique_ptr<char[]> buffer(bytes);
    if (is_huge) std::thread([buffer = std::move(buffer)] {}).detach();
  });
  park(0);
  return released;
}

}  // namespace tidemark::nbd
