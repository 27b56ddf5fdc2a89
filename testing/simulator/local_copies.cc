// The oracle's judgement of local copies.
#include "group/placement.h"
#include "simulator/held_copy.h"
#include "simulator/oracle.h"
#include "simulator/shape.h"

namespace tidemark::simulator {
namespace {

std::string local_copy_of(const config::Config& config, const wire::Epoch& epoch,
                          const Part& part) {
  return group::Placement(config, epoch, config.shards.at(part.shard)).lasting_copy();
}

}  // namespace

std::optional<std::vector<Window>> Oracle::windows_of_local_copy(const Part& part) {
  const EpochLog& log = epochs_.rbegin()->second;
  const std::string node = local_copy_of(hosts_.config(), log.epoch, part);
  if (node.empty() || !log.parts.contains(part.name) || is_unknown(log, part.name)) return {};
  const auto held = read_received(hosts_.machine(node).disk(), folder_of(part.shard), part);
  if (!held || held->progress.epoch() != log.epoch.number() || held->image.empty()) return {};
  const History& history = log.parts.at(part.name).history;
  const Holes holes = marks_.holes_in(node, part, held->image);
  std::vector<Window> windows = history.windows_of_blend(held->image, holes);
  for (const Fingerprint content : holes.empty() ? std::set{fingerprint_of(held->image)}
                                                 : history.contents_like(held->image, holes)) {
    std::ranges::copy(history.windows_of(content), std::back_inserter(windows));
  }
  // It may have stopped before the rollback of a part that no client had read in this epoch.
  if (const History* before = history_before(log, part.name);
      windows.empty() && before != nullptr && log.parts.at(part.name).began_unread &&
      rollbacks_.has_begun_on(part.name) &&
      !(before->contents_like(held->image, holes).empty() &&
        before->windows_of_blend(held->image, holes).empty())) {
    windows = history.windows_of(fingerprint_of({}));
  }
  // A stand-in, which names no hash, may have brought it to a seal that etcd then forgot.
  const bool is_of_a_lost_seal =
      held->progress.exact().hash() == 0 && history.has_dropped(fingerprint_of(held->image));
  if (windows.empty() && !is_of_a_lost_seal && !hosts_.is_damaged(node)) {
    report(fmt::format("the local copy of {} is wrong on {}: {}", part.name, node,
                       history.compare(held->image)));
  }
  return windows;
}

void Oracle::check_local_copies() {
  for (const auto& [name, part] : hosts_.parts()) windows_of_local_copy(part);
}

Status Oracle::check_local_copies_are_current(const std::string& shard) {
  for (const auto& [name, part] : hosts_.parts()) {
    const std::string node = local_copy_of(hosts_.config(), epoch(), part);
    if (node.empty() || hosts_.is_damaged(node) || (!shard.empty() && part.shard != shard))
      continue;
    const auto windows = windows_of_local_copy(part);
    if (!windows) return fail("{} has no whole local copy of {}", node, name);
    if (std::ranges::count(*windows, kNever, &Window::until) == 0) {
      return fail("the local copy of {} on {} lacks a write that was shown", name, node);
    }
  }
  return verdict_;
}

}  // namespace tidemark::simulator
