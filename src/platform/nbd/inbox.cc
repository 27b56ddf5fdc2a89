#include "nbd/inbox.h"

#include <sys/mman.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "nbd/protocol.h"

namespace tidemark::nbd {
namespace {
constexpr std::size_t kLargeMessageBytes = 48 * kKiB;
// Giving 32 MiB back to the kernel takes 6 ms, so from this size on another thread does it.
constexpr std::size_t kHugeBufferBytes = 4 * kMiB;
constexpr std::size_t kDroppedAtOnce = 256 * kKiB;

// That thread shares the loop's cores. The kernel may wake the loop on this one, and let it wait
// until the next tick. See journal/bugs/h12-large-write.md.
void drop_pages_in_steps(std::span<char> buffer) {
  void* at = buffer.data();
  std::size_t left = buffer.size();
  while (std::align(kDroppedAtOnce, kDroppedAtOnce, at, left) != nullptr) {
    madvise(at, kDroppedAtOnce, MADV_DONTNEED);
    at = static_cast<char*>(at) + kDroppedAtOnce;
    left -= kDroppedAtOnce;
    std::this_thread::yield();
  }
}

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
  std::shared_ptr<const void> released(owner_.release(), [all = buffer_](char* bytes) {
    std::unique_ptr<char[]> buffer(bytes);
    if (all.size() < kHugeBufferBytes) return;
    std::thread([all, buffer = std::move(buffer)] { drop_pages_in_steps(all); }).detach();
  });
  park(0);
  return released;
}

}  // namespace tidemark::nbd
