#include "os/reorder_buffer.h"

namespace tidemark::os {
namespace {
constexpr std::uint64_t kEntryBytes = 128;  // So that empty messages are bounded too.
}

bool ReorderBuffer::admit(std::uint64_t number, std::uint64_t bytes) {
  const std::uint64_t reserved = reserved_bytes_ + bytes + kEntryBytes;
  if (number > due_ && reserved > limit_bytes_) return false;
  reserved_bytes_ = reserved;
  return true;
}

Status ReorderBuffer::push(std::uint64_t number, env::Message message) {
  if (number >= due_ && held_.emplace(number, std::move(message)).second) return {};
  return fail("the peer sent message {} twice", number);
}

std::optional<env::Message> ReorderBuffer::pop() {
  auto entry = held_.extract(due_);
  if (!entry) return std::nullopt;
  ++due_;
  reserved_bytes_ -= size_of(entry.mapped()) + kEntryBytes;
  return std::move(entry.mapped());
}

}  // namespace tidemark::os
