#include "simulator/bitmaps.h"

#include <ranges>

#include "undo/protocol.h"

namespace tidemark::simulator {

void Bitmaps::on_read(const std::string& node, const Snapshot& snapshot, const std::string& volume,
                      const Bytes& content) {
  const Seen& later = seen_[volume].try_emplace(snapshot.id(), snapshot, content).first->second;
  node::Host* host = cluster_.hosts().host(node);
  if (host == nullptr) return;
  for (const Seen& other : std::views::values(seen_[volume])) {
    const std::string name = undo::changes_export_name(snapshot, other.snapshot, volume);
    if (const auto opened = host->open(name)) {
      check((*opened)->bitmap(), fmt::format("{} on {}", name, node), other, later, 0);
    }
  }
}

void Bitmaps::check(const std::shared_ptr<nbd::Bitmap>& bitmap, const std::string& what,
                    const Seen& earlier, const Seen& later, std::uint64_t from) {
  if (from == later.content.size()) return;
  auto on_runs = [=, this, &earlier, &later](const Result<std::vector<nbd::Run>>& runs) {
    if (!runs) return;
    std::uint64_t at = from;
    for (const auto& [length, is_clean] : *runs) {
      if (is_clean && (at > earlier.content.size() ||
                       earlier.content.compare(at, length, later.content, at, length) != 0)) {
        cluster_.oracle().report(
            fmt::format("the bitmap of {} misses a change after {}", what, at));
      }
      at += length;
    }
    check(bitmap, what, earlier, later, at);
  };
  bitmap->status(from, later.content.size() - from, lifetime_.guard(on_runs));
}

}  // namespace tidemark::simulator
