#include "simulator/auditor.h"

#include <array>

#include "history/protocol.h"

namespace tidemark::simulator {

void Auditor::begin_drill(Nanos age) {
  const env::Env env = cluster_.console(cluster_.standby()).env();
  lifetime_.renew();
  started_ = {};
  drill_epoch_ = cluster_.oracle().epoch().number();
  drill_parts_ = &cluster_.hosts().parts();
  drill_ = std::make_unique<history::SiteDrill>(env, cluster_.config(), cluster_.standby());
  drill_->start(age > 0ns ? std::optional(env.clock.wall() - age) : std::nullopt,
                [this](const Result<history::DrillStatus>& started) {
                  started_ = started.value_or(history::DrillStatus{});
                  read_drill();
                });
}

void Auditor::read_drill() {
  if (started_.node_of.empty()) return;
  for (const auto& [name, part] : *drill_parts_) {
    if (!history::has_shard(started_.point, part.shard)) continue;
    read(part, started_.node_of.at(part.shard), started_.point.cut(), 0, {});
  }
}

void Auditor::read(const Part& part, const std::string& node, const wire::CutName& cut,
                   std::size_t volume, Image so_far) {
  node::Node* host = cluster_.hosts().node(node);
  if (host == nullptr || cluster_.oracle().epoch().number() != drill_epoch_) return;
  if (volume == part.volumes.size()) return cluster_.oracle().check_view(cut, part.name, so_far);
  if (!started_.id_of.contains(part.shard)) return;  // A later start has failed.
  const auto view = host->open(history::drill_export_name(
      cut.number(), started_.id_of.at(part.shard), part.volumes[volume].name));
  if (!view) return;
  (*view)->read(
      0, static_cast<std::uint32_t>((*view)->size()),
      lifetime_.guard([=, this, &part, so_far = std::move(so_far)](const Result<Bytes>& data) {
        if (data) read(part, node, cut, volume + 1, so_far + *data);
      }));
}

void Auditor::check(const history::Finding& found) {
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
  auto on_finding = [this](const history::Finding& found) { check(found); };
  verification_ = std::make_unique<history::Verification>(
      cluster_.console(cluster_.standby()).env(), cluster_.config(), std::set<std::string>{},
      history::CheckOptions{},
      history::Verification::Events{on_finding, [](const history::Outcome&) {}});
}

}  // namespace tidemark::simulator
