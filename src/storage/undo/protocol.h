// Constants and conversions that the nodes and the command line share.
#pragma once

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "undo/history.pb.h"

namespace tidemark::undo {

inline constexpr std::uint32_t kVersion = 1;
// The most that one turn on the applier's worker reads or writes for a view.
inline constexpr std::uint64_t kTurnBytes = 4 * kMiB;
// Of reads in flight: what a disk of 3 GB/s needs if each takes 5 ms.
inline constexpr std::uint64_t kAheadBytes = 16 * kMiB;
inline constexpr int kMostRangesInRead = 256;

inline std::string service_of(const std::string& shard) { return "history/" + shard; }

// No volume's name holds a slash. A client that reconnects knows nothing but the name, so drills
// that may differ in content differ in their cut or their id.
inline std::string drill_export_name(std::uint64_t cut_number, const std::string& id,
                                     const std::string& volume) {
  return fmt::format("drill-{}{}{}/{}", cut_number, id.empty() ? "" : ".", id, volume);
}
inline std::string name_and_id_of(const history::proto::NamedSnapshot& snapshot) {
  return fmt::format("{}.{:016x}", snapshot.name(), snapshot.id());
}
inline std::string snapshot_export_name(const history::proto::NamedSnapshot& snapshot,
                                        const std::string& volume) {
  return fmt::format("snapshot-{}{}/{}", name_and_id_of(snapshot),
                     snapshot.repairs() == 0 ? "" : fmt::format(".{}", snapshot.repairs()), volume);
}
// The same content, with a bitmap of what has changed since `earlier`.
inline std::string changes_export_name(const history::proto::NamedSnapshot& snapshot,
                                       const history::proto::NamedSnapshot& earlier,
                                       const std::string& volume) {
  std::string name = snapshot_export_name(snapshot, volume);
  return name.insert(name.find('/'), "~" + name_and_id_of(earlier));
}
// Gives the snapshot's own export, and the earlier one's name and id.
inline std::pair<std::string, std::optional<std::string>> split_changes_export_name(
    const std::string& name) {
  const std::size_t from = name.find('~');
  const std::size_t to = name.find('/');
  if (from >= to || to == std::string::npos) return {name, std::nullopt};
  return {name.substr(0, from) + name.substr(to), name.substr(from + 1, to - from - 1)};
}
inline auto order_of(const history::proto::Point& point) {
  return std::pair(point.epoch(), point.cut().number());
}
inline Status check_snapshot_name(const std::string& name) {
  constexpr std::size_t kLongest = 64;
  auto is_plain = [](char one) {
    return absl::ascii_isalnum(one) || std::string_view("._-:").contains(one);
  };
  if (name.size() <= kLongest && absl::ascii_isalnum(name[0]) &&
      std::ranges::all_of(name, is_plain)) {
    return {};
  }
  return fail(
      "a snapshot's name begins with a letter or digit, and has up to {} of those or . _ - :",
      kLongest);
}
inline bool is_drill_export(const std::string& name) { return name.contains('/'); }
inline std::string volume_of_export(const std::string& name) {
  return name.substr(name.find('/') + 1);
}

inline Extent extent_of(const history::proto::Range& range) {
  return {VolumeId{range.volume()}, range.offset(), range.length()};
}

inline history::proto::Range range_of(const Extent& extent) {
  history::proto::Range range;
  range.set_volume(std::to_underlying(extent.volume));
  range.set_offset(extent.offset);
  range.set_length(extent.length);
  return range;
}

}  // namespace tidemark::undo
