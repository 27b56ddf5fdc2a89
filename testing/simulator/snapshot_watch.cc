#include "simulator/snapshot_watch.h"

#include <ranges>

namespace tidemark::simulator {
namespace {
constexpr Nanos kInterval = 500ms;
constexpr Nanos kClockError = 10s;  // What drift and jumps may add to a boot clock.
}  // namespace

void SnapshotWatch::note_made(const history::SnapshotStatus& status, const Parts& parts,
                              Nanos ordered_at) {
  for (const auto& [shard, nodes] : status.nodes_of) {
    for (const std::string& node : nodes)
      owed_.push_back({status.about, shard, node, &parts, ordered_at});
  }
  ask();
}

void SnapshotWatch::expect_deletion(const std::string& name) {
  std::erase_if(owed_, [&](const Owed& owed) { return owed.about.name() == name; });
}

bool SnapshotWatch::was_undone(const Owed& owed) const {
  const history::proto::Point& point = owed.about.point();
  const Oracle& oracle = cluster_.oracle();
  auto is_earlier = [&](const wire::CutName& cut) { return cut.number() < point.cut().number(); };
  for (std::uint64_t number = point.epoch() + 1; number <= oracle.epoch().number(); ++number) {
    const wire::Epoch& epoch = oracle.epoch(number);
    if (epoch.source_site() != cluster_.machine(owed.node).site()) continue;
    // Only the cuts of one epoch are ordered by their numbers.
    const bool is_next = number == point.epoch() + 1;
    if (epoch.has_back_to() && (!is_next || is_earlier(epoch.back_to()))) return true;
    if (is_next && (is_earlier(epoch.parent_cut()) ||
                    std::ranges::any_of(epoch.partings(), is_earlier, &wire::Parting::cut))) {
      return true;
    }
  }
  return false;
}

bool SnapshotWatch::may_have_ended(const Owed& owed) const {
  const Hosts& hosts = cluster_.hosts();
  const config::Config& config = cluster_.config();
  if (hosts.is_damaged(owed.node) || hosts.swapped_at(owed.node) >= owed.since ||
      hosts.disk_failed_at(owed.node) >= owed.since || was_undone(owed)) {
    return true;
  }
  if (hosts.disk_filled_at(owed.node) >= owed.since && owed.about.is_expendable()) return true;
  const Nanos keep = owed.about.keep_ms() * 1ms;
  if (keep != 0ns && cluster_.world().now() - owed.since >= keep - kClockError) return true;
  for (const Part& part : std::views::values(*owed.parts)) {
    if (part.shard != owed.shard) continue;
    if (!hosts.parts().contains(part.name) || !hosts.wounds().unverifiable(owed.node, part).empty())
      return true;
  }
  const std::string& site = cluster_.machine(owed.node).site();
  return std::ranges::count(config.copies_of(config.shards.at(owed.shard), site), owed.node) == 0;
}

void SnapshotWatch::ask() {
  asking_.renew();
  lines_.clear();
  std::erase_if(owed_, [this](const Owed& owed) { return may_have_ended(owed); });
  std::set<std::pair<std::string, std::string>> copies;
  for (const Owed& owed : owed_) copies.emplace(owed.shard, owed.node);
  history::proto::Request request;
  request.set_lists_snapshots(true);
  for (const auto& [shard, node] : copies) {
    history::Line& line =
        lines_.emplace_back(cluster_.console(cluster_.machine(node).site()).env(), shard, node);
    line.ask(request, {}, kInterval, [this, &line](const Result<history::Answer>& answer) {
      if (answer) judge(line, answer->reply.state());
    });
  }
  if (!owed_.empty()) cluster_.world().after(kInterval, asking_.guard([this] { ask(); }));
}

void SnapshotWatch::judge(const history::Line& line, const history::proto::State& state) {
  for (Owed& owed : owed_) {
    if (owed.shard != line.shard() || owed.node != line.node()) continue;
    for (const history::proto::NamedSnapshot& told : state.snapshots()) {
      if (told.id() != owed.about.id()) continue;
      if (told.ended_because().empty() && !told.keeps_only_changes()) {
        owed.shown_at = cluster_.world().now();
      } else if (!may_have_ended(owed)) {
        cluster_.oracle().report(fmt::format("{} has ended snapshot {} of {}: {}", owed.node,
                                             told.name(), owed.shard, told.ended_because()));
      }
    }
  }
}

Status SnapshotWatch::await_all() {
  const Nanos began = cluster_.world().now();
  auto is_missed = [&](const Owed& owed) { return owed.shown_at < began; };
  ask();
  if (cluster_.await("", [&] { return std::ranges::none_of(owed_, is_missed); }, 10s)) return {};
  TRY(cluster_.oracle().verdict());
  const Owed& owed = *std::ranges::find_if(owed_, is_missed);
  return fail("{} no longer lists snapshot {} of {}", owed.node, owed.about.name(), owed.shard);
}

}  // namespace tidemark::simulator
