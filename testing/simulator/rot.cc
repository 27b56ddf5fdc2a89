#include "simulator/rot.h"

#include "simulator/held_copy.h"

namespace tidemark::simulator {
namespace {

// Past the scrub's rest of a day, whatever step-wall-clock takes back, at up to 5 h a strike.
constexpr Nanos kTimeToScrub = 30 * 24h;

struct Victim {
  std::string node;
  std::string volume;
  std::string volume_path;
  std::string sums_path;
  std::string log_path;  // One twin. The other must do.
};

// Only a volume that has its checksums: before that, nothing can tell what it should hold.
std::optional<Victim> any_victim(Mayhem& m) {
  const std::string node = m.any_node();
  std::vector<Victim> victims;
  for (const auto& [name, shard] : m.cluster.config().shards) {
    const std::string folder = folder_of(name);
    const auto superblock = read_superblock(m.cluster.machine(node).disk(), folder);
    if (!superblock) continue;
    for (const store::pb::Volume& volume : superblock->volumes()) {
      if (volume.checksums().has_unknown()) continue;
      victims.push_back(
          {node, volume.name(), folder + "/volumes/" + volume.name(),
           fmt::format("{}/checksums/{}", folder, volume.checksums().serial()),
           fmt::format("{}/checksums/log-{}a", folder, superblock->sum_log().generation() % 2)});
    }
  }
  if (victims.empty()) return std::nullopt;
  return m.random.pick(victims);
}

// What nobody reads is for the scrub to find.
void bring_scrub_on(Mayhem& m, const std::string& node) {
  m.undo(m.any_duration(),
         [&clock = m.cluster.machine(node).clock()] { clock.step_wall(kTimeToScrub); });
}

Bytes content_of(const fake::Disk& disk, const std::string& path) {
  const fake::SparseFile* file = disk.peek(path);
  Bytes content(file == nullptr ? 0 : file->size(), '\0');
  if (file != nullptr) file->read(0, content);
  return content;
}

// The disk's own faults may stop it at any step.
Status put(fake::Disk& disk, const std::string& path, ByteView content, bool is_in_place) {
  if (!is_in_place) TRY(disk.remove(path));
  const auto file = disk.open(path, env::OpenMode::kCreate);
  TRY(file);
  TRY((*file)->resize(0));
  TRY((*file)->write(0, content));
  return (*file)->sync();
}

}  // namespace

void rot_volume(Mayhem& m) {
  const auto victim = any_victim(m);
  if (!victim) return;
  const std::string& path = m.random.chance(0.8) ? victim->volume_path : victim->sums_path;
  m.say(victim->node + path);
  fake::Disk& disk = m.cluster.machine(victim->node).disk();
  disk.flip_random_bit(victim->log_path);
  const Bytes before = content_of(disk, path);
  for (int flips = m.random.one_of({1, 1, 20}); flips > 0; --flips) {
    if (!disk.flip_random_bit(path)) return;
  }
  Wounds& wounds = m.cluster.hosts().wounds();
  if (path == victim->sums_path) {
    wounds.note_struck_checksums(victim->node, victim->volume);
  } else {
    const Bytes after = content_of(disk, path);
    for (std::uint64_t at = 0; at < before.size(); ++at) {
      if (before[at] != after[at]) wounds.note_rot(victim->node, victim->volume, at);
    }
  }
  bring_scrub_on(m, victim->node);
}

void swap_volume(Mayhem& m) {
  const auto victim = any_victim(m);
  if (!victim) return;
  fake::Disk& disk = m.cluster.machine(victim->node).disk();
  const bool is_emptied = m.random.chance(0.4);
  std::map<std::string, Bytes> older{
      {victim->volume_path, is_emptied ? "" : content_of(disk, victim->volume_path)}};
  if (m.random.chance(0.3)) older[victim->sums_path] = content_of(disk, victim->sums_path);
  const auto swapped_at = m.cluster.hosts().swapped_at(victim->node);
  m.later(m.random.between(0s, 3s), [=, &m, &disk, node = victim->node] {
    if (!m.cluster.config().nodes.contains(node)) return;
    if (m.cluster.hosts().swapped_at(node) != swapped_at) return;  // Its checksums begin anew.
    const bool is_stopped = m.random.chance(0.5);
    const bool is_in_place = m.random.chance(0.5);
    if (is_stopped) m.cluster.machine(node).kill();
    disk.disarm();  // A crash with no process to end would leave the disk halted for good.
    for (const auto& [path, content] : older) {
      if (disk.peek(path) == nullptr) continue;
      m.say(fmt::format("{}{} {}{}", node, path, content.empty() ? "is emptied" : "goes back",
                        is_in_place ? " in place" : ""));
      std::ignore = put(disk, path, content, is_in_place);
    }
    m.cluster.hosts().wounds().note_swap(node, victim->volume);
    bring_scrub_on(m, node);
    if (is_stopped) m.start_later(node);
  });
}

}  // namespace tidemark::simulator
