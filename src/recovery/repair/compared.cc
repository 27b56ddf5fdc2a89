#include "repair/compared.h"

#include <cerrno>

#include "env/whole_file.h"
#include "history/disputed.h"
#include "mirror/checked_file.h"
#include "store/roll_call.h"
#include "undo/protocol.h"

namespace tidemark::repair {
namespace {

constexpr std::uint32_t kFormat = 2;  // Version 1 did not list the ranges that differed.
constexpr const char* kFile = "/compared";

std::string note_in(const std::string& folder) { return folder + "/" + store::kWasTrusted; }

proto::Compared load(env::Disk& disk, const std::string& folder) {
  proto::Compared compared;
  const auto file = mirror::read_file(disk, folder + kFile, kMiB);
  if (!file && file.error().code == ENOENT) {
    compared.set_format(kFormat);
    compared.set_is_done(true);
    return compared;
  }
  const auto content = file ? mirror::without_checksum(*file) : std::nullopt;
  if (!content || !compared.ParseFromString(Bytes(*content)) || compared.format() > kFormat) {
    compared.Clear();
    compared.set_follows_a_trust(true);
  }
  return compared;
}

// The open disputes are settled first. A comparison then finds those whose files have gone.
void take_up_disputes(proto::Compared& compared, const std::set<Extent>& ranges) {
  compared.clear_unsettled();
  for (const Extent& range : ranges) *compared.add_unsettled() = undo::range_of(range);
  compared.set_awaits_settlement(!ranges.empty());
}

}  // namespace

Status save(env::Disk& disk, const std::string& folder, proto::Compared compared) {
  compared.set_format(kFormat);
  return env::replace_file(disk, folder + kFile,
                           mirror::with_checksum(compared.SerializeAsString()));
}

proto::Compared load_or_begin(env::Disk& disk, const std::string& folder,
                              const std::vector<config::Volume>& volumes, bool has_unknown_blocks) {
  proto::Compared compared = load(disk, folder);
  const std::string note = note_in(folder);
  const auto noted = disk.open(note, env::OpenMode::kExisting);
  const bool was_trusted = noted || noted.error().code != ENOENT;
  if (compared.format() != kFormat) {
    take_up_disputes(compared,
                     history::disputed_ranges(disk, folder, volumes).value_or(std::set<Extent>{}));
  } else if (!was_trusted && !(compared.is_done() && has_unknown_blocks)) {
    return compared;
  }
  if (compared.is_done() && compared.unsettled().empty()) compared.clear_follows_a_trust();
  if (was_trusted) compared.set_follows_a_trust(true);
  compared.clear_is_done();
  compared.clear_volume();
  compared.clear_offset();
  // Or else its first step saves.
  if (save(disk, folder, compared)) std::ignore = disk.remove(note);
  return compared;
}

Status note_trust(env::Disk& disk, const std::string& folder) {
  return env::replace_file(disk, note_in(folder), "");
}

}  // namespace tidemark::repair
