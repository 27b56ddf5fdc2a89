#include "simulator/auditor.h"

#include <array>

#include "undo/protocol.h"

namespace tidemark::simulator {

void Auditor::begin_drill(Nanos age) {
  const env::Env env = cluster_.console(cluster_.standby()).env();
  lifetime_.renew();
  started_ = {};
  drill_parts_ = &cluster_.hosts().parts();
  drill_ = std::make_unique<inspect::SiteDrill>(env, cluster_.config(), cluster_.standby());
  drill_->start(age > 0ns ? std::optional(env.clock.wall() - age) : std::nullopt,
                [this](const Result<inspect::DrillStatus>& started) {
                  started_ = started.value_or(inspect::DrillStatus{});
                  read_drill();
                });
}

void Auditor::read_drill() {
  if (started_.node_of.empty()) return;
  for (const auto& [name, part] : *drill_parts_) {
    if (!inspect::has_shard(started_.point, part.shard) && !started_.node_of.contains(part.shard)) {
      cluster_.oracle().check_may_lack(started_.point.cut(), part);
      continue;
    }
    read({part, started_.node_of.at(part.shard), started_.point.cut(),
          started_.export_name(part.shard, "")});
  }
}

void Auditor::begin_snapshot(Nanos age) {
  const bool has_only_second_copies =
      std::ranges::any_of(cluster_.config().nodes_of(cluster_.source()), [&](const auto& name) {
        const node::Node* node = cluster_.hosts().node(name);
        return node != nullptr && wire::feeds_second_copies(node->record(), cluster_.source());
      });
  const std::string site = has_only_second_copies ? cluster_.source() : cluster_.standby();
  const env::Env env = cluster_.console(site).env();
  const Parts* parts = &cluster_.hosts().parts();
  inspect::SnapshotOrder order{.name = std::to_string(++snapshots_begun_)};
  if (age > 0ns && cluster_.config().history.window != 0ns) order.at = env.clock.wall() - age;
  if (snapshots_begun_ % 2 == 1) order.keep = 1min;  // A wall clock's step passes that.
  order.is_expendable = snapshots_begun_ % 3 == 0;
  if (snapshots_begun_ % 3 == 2) order.databases = {parts->begin()->second.volumes[0].database};
  site_snapshots_ = std::make_unique<inspect::SiteSnapshots>(env, cluster_.config(), site);
  const Nanos now = cluster_.world().now();
  site_snapshots_->create(order, [this, parts, now](const Result<history::SnapshotStatus>& made) {
    if (made) {
      snapshots_.push_back({*made, parts});
      watch_.note_made(*made, *parts, now);
    }
    if (snapshots_.size() < 3) return;
    const std::string& name = snapshots_.end()[-2].status.about.name();
    watch_.expect_deletion(name);
    site_snapshots_->remove(name, false, [](const auto&) {});
  });
}

void Auditor::read_snapshots() {
  for (const auto& [status, parts] : snapshots_) {
    for (const auto& [name, part] : *parts) {
      if (!status.nodes_of.contains(part.shard)) continue;
      for (const std::string& node : status.nodes_of.at(part.shard)) {
        read({part, node, status.about.point().cut(), undo::snapshot_export_name(status.about, ""),
              status.about});
      }
    }
  }
}

void Auditor::read(const Reading& reading, std::size_t volume, Image so_far) {
  const Part& part = reading.part;
  node::Node* host = cluster_.hosts().node(reading.node);
  if (host == nullptr) return;
  if (volume == part.volumes.size()) {
    return cluster_.oracle().check_view(reading.cut, part.name, so_far);
  }
  const auto view = host->open(reading.prefix + part.volumes[volume].name);
  if (!view) return;
  (*view)->read(0, static_cast<std::uint32_t>((*view)->size()),
                lifetime_.guard(
                    [=, this, open = *view, so_far = std::move(so_far)](const Result<Bytes>& data) {
                      if (!data) return;
                      if (reading.snapshot) {
                        bitmaps_.on_read(reading.node, *reading.snapshot,
                                         reading.part.volumes[volume].name, *data);
                      }
                      read(reading, volume + 1, so_far + *data);
                    }));
}

void Auditor::check(const inspect::Finding& found) {
  const bool is_removed = std::ranges::none_of(cluster_.hosts().parts(), [&](const auto& entry) {
    return entry.second.is_among(std::array{found.volume});
  });
  if (is_removed) return;
  for (const std::string& node : found.unreadable) {
    const bool has_reason =
        cluster_.hosts().is_damaged(node) ||
        cluster_.hosts().wounds().may_have_cost(found.volume, {found.offset, found.length}) ||
        cluster_.machine(node).disk().counters().failed_reads > failed_reads_.at(node);
    if (has_reason) continue;
    cluster_.oracle().report(
        fmt::format("verify says that {} cannot read {} at {}, on a sound disk", node, found.volume,
                    found.offset));
  }
  auto gave_checksum = [&](const std::string& node) {
    return std::ranges::count(found.unreadable, node) == 0;
  };
  if (gave_checksum(found.source) && std::ranges::any_of(found.copies, gave_checksum)) {
    cluster_.oracle().report(
        fmt::format("verify finds {} different at {}", found.volume, found.offset));
  }
}

void Auditor::begin_verify() {
  for (const auto& [name, node] : cluster_.config().nodes) {
    failed_reads_[name] = cluster_.machine(name).disk().counters().failed_reads;
  }
  auto on_finding = [this](const inspect::Finding& found) { check(found); };
  verification_ = std::make_unique<inspect::Verification>(
      cluster_.console(cluster_.standby()).env(), cluster_.config(), std::set<std::string>{},
      inspect::CheckOptions{},
      inspect::Verification::Events{on_finding, [](const inspect::Outcome&) {}});
}

}  // namespace tidemark::simulator
