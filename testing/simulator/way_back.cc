#include "simulator/way_back.h"

#include <sstream>

#include "rejoin/set_aside.h"
#include "simulator/commands.h"
#include "simulator/held_copy.h"

namespace tidemark::simulator {
namespace {

constexpr int kAttempts = 3;

// Cuts the power of all nodes but `spared`, promotes that image at `site`, and starts them again.
void promote_survivors(Mayhem& m, Chore& chore, const std::string& site,
                       const std::vector<std::string>& spared, admin::Image image) {
  Cluster& cluster = m.cluster;
  Console& console = cluster.console(site);
  std::vector<std::string> lost;
  for (const auto& [name, node] : cluster.config().nodes) {
    if (std::ranges::count(spared, name) == 0) lost.push_back(name);
  }
  for (const std::string& node : lost) cluster.machine(node).power_cut();
  for (int attempt = 0; attempt < kAttempts && !m.chores.is_calm(); ++attempt) {
    console.begin_promotion(false, {}, image);
    chore.wait_until([&] { return !console.is_busy(); });
    if (console.outcome()) break;
    chore.sleep(m.random.between(0ms, 500ms));
  }
  for (const std::string& node : lost) {
    if (cluster.machine(node).is_running()) continue;
    m.chores.is_calm() ? cluster.hosts().start(node) : m.start_later(node);
  }
}

bool has_applied_all(Cluster& cluster) {
  const auto& nodes = cluster.fresh_status(cluster.standby());
  for (const auto& [node, answer] : cluster.console(nodes.site).answers().nodes) {
    for (const auto& shard : answer.shards()) {
      if (shard.staged_bytes() != 0) return false;
    }
  }
  return true;
}

// Promotes the standby, and does `then` before the handover goes on.
void promote_and(Mayhem& m, const std::function<void(Chore&)>& then) {
  if (!m.may_hand_over()) return;
  m.handover.begin(Handover::Kind::kPromotion);
  m.is_rebuilding = true;
  m.chores.begin([&m, then](Chore& chore) {
    const Console& console = m.handover.step();
    chore.wait_until([&] { return !console.is_busy(); });
    if (console.outcome()) {
      chore.sleep(m.random.between(0ms, m.random.one_of({50ms, 1500ms})));
      if (!m.chores.is_calm()) then(chore);
    }
    m.is_rebuilding = false;
    if (!m.chores.is_calm() && !m.handover.is_done()) step_handover(m);
  });
}

}  // namespace

void promote_and_turn_back(Mayhem& m) {
  promote_and(m, [&m, site = m.cluster.source()](Chore& chore) {
    if (m.random.chance(0.7)) m.handover.step();
    chore.sleep(m.random.between(0ms, 200ms));
    if (m.chores.is_calm()) return;
    promote_survivors(m, chore, site, m.cluster.config().nodes_of(site),
                      admin::Image::kBeforeRejoin);
  });
}

void promote_and_lose_disk(Mayhem& m) {
  promote_and(m, [&m, site = m.cluster.standby()](Chore& chore) {
    if (m.cluster.config().standby_copies < 2 || m.cluster.config().nodes_of(site).size() < 2)
      return;
    if (m.random.chance(0.5)) {
      m.handover.step();  // The rejoin begins.
      chore.sleep(m.random.between(0ms, m.random.one_of({100ms, 1000ms})));
    }
    const std::string node = m.any_node(site);
    m.say(node + " is left with an empty disk");
    m.cluster.hosts().wipe(node);
    chore.sleep(m.any_duration());
    m.cluster.hosts().start(node);
    restore_source(m, chore);
  });
}

void promote_older_image(Mayhem& m) {
  if (!m.may_hand_over()) return;
  const std::string site = m.cluster.standby();
  const std::string node = m.any_node(site);
  m.cluster.machine(node).kill();
  m.is_rebuilding = true;
  m.chores.begin([&m, site, node](Chore& chore) {
    chore.sleep(m.random.between(500ms, 2s));
    if (!m.chores.is_calm()) {
      m.handover.begin(Handover::Kind::kPromotion);
      m.cluster.hosts().start(node);
      promote_survivors(m, chore, site, {node}, admin::Image::kWhole);
    }
    m.is_rebuilding = false;
    if (!m.chores.is_calm()) step_handover(m);
  });
}

Image with_set_aside(Cluster& cluster, const std::string& node, std::uint64_t served_epoch,
                     const Part& part, Image image) {
  return with_changes(cluster.machine(node).disk(),
                      rejoin::SetAside::folder_of(folder_of(part.shard), served_epoch), part,
                      std::move(image));
}

Image with_changes(const fake::Disk& disk, const std::string& folder, const Part& part,
                   Image image) {
  image.resize(zeroed_image(part).size());
  for (const config::Volume& volume : part.volumes) {
    const fake::SparseFile* list = disk.peek(fmt::format("{}/{}.extents", folder, volume.name));
    const fake::SparseFile* data = disk.peek(fmt::format("{}/{}.changes", folder, volume.name));
    if (list == nullptr || data == nullptr) continue;
    Bytes text(list->size(), '\0');
    list->read_synced(0, text);
    const VolumeId id = volume_id(volume.name);
    std::istringstream lines(text.substr(0, rejoin::parse_extents(id, text).bytes));
    env::Range range;
    for (std::string kind; lines >> range.offset >> range.length >> kind;) {
      const auto out =
          std::span(image).subspan(place_of(part, id)->offset + range.offset, range.length);
      std::ranges::fill(out, '\0');
      if (kind == "data") data->read_synced(range.offset, out);
      if (kind == "lost") store::fill_with_mark(id, range.offset, out);
    }
  }
  return image;
}

Status check_set_aside(Cluster& cluster) {
  Oracle& oracle = cluster.oracle();
  const wire::Epoch epoch = oracle.epoch();
  if (epoch.number() == 1 || epoch.is_planned()) return {};
  cluster.run_for(500ms);
  TRY(cluster.await("the rejoin's cycle to be applied", [&] { return has_applied_all(cluster); }));
  for (const auto& [name, part] : cluster.hosts().parts()) {
    const auto promoted = oracle.promoted_image(epoch, name);
    const std::string node = oracle.last_server(epoch.number() - 1, name);
    if (!promoted || !cluster.config().nodes.contains(node) || cluster.hosts().is_harmed(node)) {
      continue;
    }
    const fake::Disk& disk = cluster.machine(node).disk();
    // A copy that was moved away in mid-rejoin keeps the rest in its volumes, and must say so.
    auto says_so = [&] {
      const node::Node* host = cluster.hosts().node(node);
      if (host == nullptr) return false;
      const auto strays = host->status({}).stray_copies();
      return strays.contains(part.shard) && strays.at(part.shard).contains("yet to set aside");
    };
    const bool has_left =
        !cluster.config().has_copy_on(part.shard, cluster.config().nodes.at(node));
    const auto left_with =
        has_left && says_so() ? read_deposed(disk, folder_of(part.shard), part) : std::nullopt;
    const std::string folder =
        rejoin::SetAside::folder_of(folder_of(part.shard), epoch.number() - 1);
    auto lay = [&](Image image) { return with_changes(disk, folder, part, std::move(image)); };
    const bool may_be_mixed = oracle.rollbacks().has_begun_on(name);
    if (disk.peek(folder + "/.listed") != nullptr) {
      oracle.check_salvage(epoch, name, lay(*promoted), may_be_mixed);
    } else if (left_with) {
      // No store reads these volumes any more, so none has marked what a strike has cost them.
      const Holes struck = cluster.hosts().wounds().unreliable(node, part);
      oracle.check_salvage(epoch, name, lay(with_marks(*left_with, part, struck)), may_be_mixed);
    } else {
      oracle.check_unlisted_set_aside(epoch, part, lay);
    }
  }
  return oracle.verdict();
}

}  // namespace tidemark::simulator
