#include "history/tests/rig.h"

#include "undo/protocol.h"

namespace tidemark::history {

config::Config with_history(Nanos window) {
  config::Config config = simulator::config_of({});
  config.history.window = window;
  config.history.interval = 500ms;
  return config;
}

config::Config staging_config() {
  config::Config config = simulator::config_of({.shards = 2, .data_bytes = 3 * kMiB});
  config.history = with_history().history;
  config.bandwidth_cap = 1'000'000;
  return config;
}

Status Rig::begin_staging() {
  run_for(2s);
  traffic().burst(traffic().client("east", "s0"), 6 * kMiB);
  return await("staging",
               [this] { return hosts().node("west-0")->status({}).shards(0).staged_bytes() != 0; });
}

inspect::DrillStatus Rig::inspect() {
  inspect::SiteDrill drill(env(), config(), "west");
  return wait_for<inspect::DrillStatus>([&](auto done) { drill.inspect(done); });
}

Result<inspect::DrillStatus> Rig::start_drill(const proto::Point* past) {
  return past != nullptr ? start_drill_at(past->unix_ms() * 1ms) : start_drill_at(std::nullopt);
}

Result<inspect::DrillStatus> Rig::start_drill_at(std::optional<inspect::PointName> at) {
  inspect::SiteDrill drill(env(), config(), "west");
  return wait_for<Result<inspect::DrillStatus>>([&](auto done) { drill.start(at, done); });
}

status::Outlook Rig::outlook() {
  status::Observation seen;
  seen.here.answers = std::make_shared<status::Answers>(desk().ask("west"));
  return assess(config(), "west", std::move(seen));
}

Status Rig::stop_drill() {
  inspect::SiteDrill drill(env(), config(), "west");
  wait_for<inspect::DrillStatus>([&](auto done) { drill.inspect(done); });
  return wait_for<Status>([&](auto done) { drill.stop(true, done); });
}

Result<std::shared_ptr<nbd::Export>> Rig::open(const inspect::DrillStatus& drill,
                                               const std::string& shard,
                                               const std::string& volume) {
  node::Node* node = hosts().node(drill.node_of.at(shard));
  if (node == nullptr) return fail("the node is down");
  return node->open(drill.export_name(shard, volume));
}

Result<Images> Rig::read(const inspect::DrillStatus& drill) {
  Images images;
  for (const auto& [name, shard] : config().shards) {
    for (const config::Volume& volume : shard.volumes) {
      const auto opened = open(drill, name, volume.name);
      TRY(opened);
      const auto content = wait_for<Result<Bytes>>(
          [&](auto done) { (*opened)->read(0, static_cast<std::uint32_t>(volume.size), done); });
      TRY(content);
      images[name] += *content;
    }
  }
  return images;
}

Status Rig::check(const inspect::DrillStatus& drill) {
  const auto images = read(drill);
  TRY(images);
  for (const auto& [shard, image] : *images) oracle().check_view(drill.point.cut(), shard, image);
  return oracle().verdict();
}

Result<std::size_t> Rig::check_every_point() {
  const std::vector<proto::Point> points = inspect().points;
  for (const proto::Point& point : points) {
    const auto drill = start_drill(&point);
    TRY(drill);
    TRY(check(*drill));
  }
  return points.size();
}

Result<proto::Point> Rig::reserve(const proto::Point& point) {
  inspect::SiteDrill drill(env(), config(), "west");
  const auto reserved = wait_for<Result<inspect::Reservation>>(
      [&](auto done) { drill.reserve(point.unix_ms() * 1ms, true, done); });
  TRY(reserved);
  return reserved->point;
}

Result<wire::Epoch> Rig::promote_at(const wire::CutName& cut) {
  std::optional<admin::Promotion> promotion;
  return wait_for<Result<wire::Epoch>>([&](auto done) {
    promotion.emplace(env(), config(), admin::PromotionOptions{.site = "west", .back_to = cut},
                      admin::Promotion::Events{[](const auto&) { return true; }, done});
  });
}

Result<SnapshotStatus> Rig::create(inspect::SnapshotOrder order, const std::string& site) {
  inspect::SiteSnapshots all(console(site).env(), config(), site);
  return wait_for<Result<SnapshotStatus>>([&](auto done) { all.create(std::move(order), done); });
}

SnapshotList Rig::snapshots() {
  inspect::SiteSnapshots all(env(), config(), "west");
  return wait_for<SnapshotList>([&](auto done) { all.list(done); });
}

Status Rig::remove(const std::string& name, bool keeps_changes) {
  inspect::SiteSnapshots all(env(), config(), "west");
  TRY(wait_for<Result<SnapshotList>>([&](auto done) { all.remove(name, keeps_changes, done); }));
  return {};
}

Result<Bytes> Rig::read(const SnapshotStatus& snapshot, const std::string& node,
                        const std::string& volume) {
  const auto opened = hosts().node(node)->open(undo::snapshot_export_name(snapshot.about, volume));
  TRY(opened);
  return wait_for<Result<Bytes>>(
      [&](auto done) { (*opened)->read(0, static_cast<std::uint32_t>((*opened)->size()), done); });
}

Status Rig::check_snapshot(const std::string& name) {
  const auto snapshot = snapshots().find(name);
  TRY(snapshot);
  TRY(snapshot->check_readable(config()));
  for (const auto& [part_name, part] : hosts().parts()) {
    if (std::ranges::count(snapshot->about.databases(), part.volumes[0].database) == 0) continue;
    for (const std::string& node : snapshot->nodes_of.at(part.shard)) {
      simulator::Image image;
      for (const config::Volume& volume : part.volumes) {
        const auto content = read(*snapshot, node, volume.name);
        TRY(content);
        image += *content;
      }
      oracle().check_view(snapshot->about.point().cut(), part_name, image);
    }
  }
  return oracle().verdict();
}

inspect::Outcome Rig::verify(inspect::CheckOptions options,
                             std::vector<inspect::Finding>& findings) {
  findings.clear();
  std::optional<inspect::Verification> verification;
  return wait_for<inspect::Outcome>([&](auto done) {
    verification.emplace(
        env(), config(), std::set<std::string>{}, options,
        inspect::Verification::Events{
            [&](const inspect::Finding& found) { findings.push_back(found); }, done});
  });
}

void Rig::crash(const std::string& node) {
  fake::Random& random = world().random();
  machine(node).disk().crash_after(
      random.below(200), random.chance(0.7) ? fake::Crash::kPowerCut : fake::Crash::kKill);
  world().run_until([&] { return !machine(node).is_running(); }, 5s);
  machine(node).disk().disarm();
  run_up_to(1500ms);
  hosts().start(node);
}

}  // namespace tidemark::history
