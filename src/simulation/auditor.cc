#include "simulation/auditor.h"

#include "history/protocol.h"

namespace tidemark::simulation {

void Auditor::begin_drill(Nanos age) {
  const env::Env env = cluster_.console(cluster_.target()).env();
  lifetime_.renew();
  started_ = {};
  drill_epoch_ = cluster_.oracle().epoch().number();
  drill_ = std::make_unique<history::SiteDrill>(env, cluster_.config(), cluster_.target());
  drill_->start(age > 0ns ? std::optional(env.clock.wall() - age) : std::nullopt,
                [this](const Result<history::DrillStatus>& started) {
                  started_ = started.value_or(history::DrillStatus{});
                  read_drill();
                });
}

void Auditor::read_drill() {
  for (const auto& [shard, node] : started_.node_of) {
    read(cluster_.config().shards.at(shard), node, started_.point.cut(), 0, {});
  }
}

void Auditor::read(const config::Shard& shard, const std::string& node, const wire::CutName& cut,
                   std::size_t volume, Image so_far) {
  node::Node* host = cluster_.hosts().node(node);
  if (host == nullptr || cluster_.oracle().epoch().number() != drill_epoch_) return;
  if (volume == shard.volumes.size()) return cluster_.oracle().check_view(cut, shard.name, so_far);
  const auto view =
      host->open(history::drill_export_name(cut.number(), shard.volumes[volume].name));
  if (!view) return;
  (*view)->read(
      0, static_cast<std::uint32_t>(shard.volumes[volume].size),
      lifetime_.guard([=, this, &shard, so_far = std::move(so_far)](const Result<Bytes>& data) {
        if (data) read(shard, node, cut, volume + 1, so_far + *data);
      }));
}

void Auditor::check(const history::Finding& found) {
  for (const std::string& node : found.unreadable) {
    const bool has_reason =
        cluster_.hosts().is_damaged(node) ||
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
      cluster_.console(cluster_.target()).env(), cluster_.config(), std::set<std::string>{},
      history::CheckOptions{},
      history::Verification::Events{on_finding, [](const history::Outcome&) {}});
}

}  // namespace tidemark::simulation
