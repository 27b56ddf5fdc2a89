#include "node/room_to_keep.h"

#include <algorithm>

#include "undo/unwind.h"

namespace tidemark::node {
namespace {

constexpr Nanos kInterval = 100ms;

std::uint64_t applied_by(const std::vector<RoomToKeep::Unsaved>& copies) {
  std::uint64_t bytes = 0;
  for (const RoomToKeep::Unsaved& copy : copies) bytes += copy.applied_bytes;
  return bytes;
}

}  // namespace

RoomToKeep::RoomToKeep(env::Env env, std::string folder, Events events)
    : env_(env),
      folder_(std::move(folder)),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { measure(); })),
      worker_(env.loop.worker("room", env::Priority::kBackground)) {
  timer_->set(0ns);
}

void RoomToKeep::measure() {
  const std::vector<Unsaved> copies = events_.copies();
  if (copies.empty()) {
    free_bytes_.reset();
    return timer_->set(kInterval);
  }
  worker_->compute([&disk = env_.disk,
                    folder = folder_] { return disk.free_bytes(folder).value_or(UINT64_MAX); },
                   [this, applied = applied_by(copies)](std::uint64_t free_bytes) {
                     timer_->set(kInterval);
                     const std::size_t lacked = lacking().size();
                     free_bytes_ = free_bytes;
                     applied_bytes_ = applied;
                     if (lacking().size() < lacked) events_.on_room();
                   });
}

std::set<std::string> RoomToKeep::lacking() const {
  std::vector<Unsaved> copies = events_.copies();
  auto uncommitted = [](const Unsaved& copy) {
    return copy.all_bytes - std::min(copy.all_bytes, copy.committed_bytes);
  };
  std::ranges::stable_sort(copies, {}, uncommitted);
  std::uint64_t needed = std::max(applied_by(copies), applied_bytes_) - applied_bytes_;
  for (const Unsaved& copy : copies) needed += undo::kLeastRoomToUnwind + copy.committed_bytes;
  std::set<std::string> lacking;
  for (const Unsaved& copy : copies) {
    needed += uncommitted(copy);
    if (needed > free_bytes_.value_or(0)) lacking.insert(copy.shard);
  }
  return lacking;
}

}  // namespace tidemark::node
