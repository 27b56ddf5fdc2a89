#include "simulator/handing_on.h"

#include <array>

#include "admin/move.h"
#include "inspect/site_snapshots.h"
#include "simulator/errand.h"
#include "simulator/healing.h"
#include "undo/protocol.h"

namespace tidemark::simulator {
namespace {

using history::proto::Point;

constexpr Shape kShape{.east_nodes = 1,
                       .west_nodes = 3,
                       .shards = 1,
                       .data_bytes = 192 * kKiB,
                       .history_window = 30min,
                       .rebuild_after = 5s};
constexpr Load kLoad{.chain_gap = 200ms, .longest_chain = 5, .bulk_bytes_per_second = 32 * kKiB};
constexpr const char* kThird = "west-2";

class Play {
 public:
  Play(const HandingOn& plot, std::uint64_t seed) : plot_(plot), cluster_(seed, kShape) {
    if (random_.chance(0.5)) std::swap(leaver_, stayer_);
  }

  Status run() {
    TRY(cluster_.start(kLoad));
    cluster_.run_for(random_.between(1s, 2s));
    TRY(make({.name = "doomed"}));
    TRY(make({.name = "plain"}));
    TRY(cluster_.catch_up());
    TRY(make({.name = "locked", .lock = 1h}));
    if (plot_.wound == HandingOn::Wound::kVolume) TRY(overwrite_a_bad_block());
    cluster_.traffic().start(kLoad);
    cluster_.run_for(random_.between(1s, 2s));
    TRY(wound_the_history());
    if (plot_.stayer_misses_some) {
      cluster_.machine(stayer_).kill();
      cluster_.run_for(1s);
      TRY(make({.name = "missed", .lock = 1h}));
      if (plot_.deletes_one && random_.chance(0.5)) TRY(delete_one());
      cluster_.run_for(1s);
    }
    const auto state = ask(leaver_, {});
    TRY(state);
    points_.assign(state->reply.state().points().begin(), state->reply.state().points().end());
    TRY(plot_.leaver_is_lost ? lose_the_leaver() : move_the_leaver());
    TRY(await_deletion(leaver_));
    TRY(check_members());
    if (!plot_.moves_back) return {};
    TRY(move_copy(cluster_, stayer_, leaver_));
    TRY(await_deletion(stayer_));
    return check_members();
  }

 private:
  const Part& part() { return cluster_.hosts().parts().at("s0"); }
  env::Env env() { return cluster_.console("west").env(); }
  fake::Disk& disk(const std::string& node) { return cluster_.machine(node).disk(); }

  Status make(const inspect::SnapshotOrder& order) {
    inspect::SiteSnapshots site(env(), cluster_.config(), "west");
    const auto made = cluster_.desk().await<Result<history::SnapshotStatus>>(
        [&](const auto& done) { site.create(order, done); });
    TRY(made);
    snapshots_[order.name] = made->about;
    return {};
  }

  Status delete_one() {
    if (snapshots_.erase("doomed") == 0) return {};
    inspect::SiteSnapshots site(env(), cluster_.config(), "west");
    TRY(cluster_.desk().await<Result<history::SnapshotList>>(
        [&](const auto& done) { site.remove("doomed", false, done); }));
    return {};
  }

  // Nobody reads it first, so the stayer saves a mark in its place.
  Status overwrite_a_bad_block() {
    const config::Volume& volume = part().volumes.back();
    const std::uint64_t offset =
        random_.below(volume.size / store::kBlockBytes) * store::kBlockBytes;
    cluster_.run_for(2s);
    disk(stayer_).flip_bit(folder_of("s0") + "/volumes/" + volume.name, offset);
    cluster_.hosts().wounds().note_rot(stayer_, volume.name, offset);
    bool is_written = false;
    cluster_.traffic()
        .client("east", "s0")
        .write({part().volumes.size() - 1, offset, store::kBlockBytes}, true,
               [&] { is_written = true; });
    return cluster_.await("a write", [&] { return is_written; });
  }

  // A layer ends with the content of a block, and an index begins with a leaf.
  Status wound_the_history() {
    const bool hits_index = plot_.wound == HandingOn::Wound::kIndex;
    if (!hits_index && plot_.wound != HandingOn::Wound::kOldContent) return {};
    const std::string prefix = folder_of("s0") + "/history/" + (hits_index ? "index-" : "") + "0";
    std::vector<std::string> files;
    TRY(cluster_.await("old content to wound", [&] {
      files = disk(stayer_).files();
      std::erase_if(files, [&](const std::string& path) {
        return !path.starts_with(prefix) ||
               (!hits_index && disk(stayer_).peek(path)->size() <= 5 * store::kBlockBytes);
      });
      return files.size() > 2;
    }));
    std::ranges::sort(files);
    files.pop_back();  // It may still be written.
    if (hits_index) files = {random_.pick(files)};
    for (const std::string& path : files) {
      disk(stayer_).flip_bit(path, hits_index ? 16 : disk(stayer_).peek(path)->size() - 1);
    }
    return {};
  }

  Status move_the_leaver() {
    cluster_.hosts().start_the_dead();
    cluster_.run_for(1s);
    if (plot_.deletes_one) TRY(delete_one());
    return move_copy(cluster_, leaver_, kThird);
  }

  Status lose_the_leaver() {
    random_.chance(0.5) ? cluster_.machine(leaver_).kill() : cluster_.machine(leaver_).power_cut();
    if (plot_.stayer_misses_some) cluster_.hosts().start(stayer_);
    cluster_.run_for(2s);
    if (plot_.deletes_one) TRY(delete_one());
    TRY(cluster_.await(
        "a rebuild", [&] { return check_protected_without(cluster_, leaver_).has_value(); }, 90s));
    // The old copy, or a member, is cut short once while the past is handed on.
    cluster_.hosts().start(leaver_);
    cluster_.run_for(random_.between(0ms, 2s));
    const std::string& victim = random_.chance(0.5) ? leaver_ : stayer_;
    cluster_.machine(victim).power_cut();
    cluster_.hosts().start(victim);
    return {};
  }

  Status await_deletion(const std::string& node) {
    auto is_gone = [&] { return disk(node).peek(folder_of("s0") + "/superblock") == nullptr; };
    if (cluster_.await("", is_gone, 90s)) return {};
    TRY(cluster_.oracle().verdict());
    const auto strays = cluster_.hosts().node(node)->status({}).stray_copies();
    return fail("{} keeps its old copy: {}", node, strays.contains("s0") ? strays.at("s0") : "");
  }

  Result<history::Answer> ask(const std::string& node, const history::proto::Request& request) {
    if (!line_ || line_->node() != node) line_.emplace(env(), "s0", node);
    return cluster_.desk().await<Result<history::Answer>>(
        [&](const auto& done) { line_->ask(request, {}, 10s, done); });
  }

  // Unlike an export, this takes nothing from the other copy.
  Status check_view(const std::string& node, const history::proto::Pin& pin, const Point& point) {
    history::proto::Request request;
    *request.mutable_pin() = pin;
    TRY(ask(node, request));
    Image image;
    for (const config::Volume& volume : part().volumes) {
      *request.mutable_read() = undo::range_of({volume_id(volume.name), 0, volume.size});
      const auto read = ask(node, request);
      TRY(read);
      image += read->body;
    }
    cluster_.oracle().check_view(point.cut(), "s0", image);
    return cluster_.oracle().verdict();
  }

  Status check_members() {
    cluster_.hosts().follow_rosters();
    const config::Config& config = cluster_.config();
    for (const std::string& node : config.copies_of(config.shards.at("s0"), "west")) {
      for (const auto& [name, about] : snapshots_) {
        history::proto::Pin pin;
        pin.set_snapshot(about.id());
        const Status whole = check_view(node, pin, about.point());
        if (!whole) return fail("snapshot {}: {}", name, whole.error().message);
      }
      for (const Point& point : points_) {
        history::proto::Pin pin;
        *pin.mutable_back_to() = point.cut();
        const Status whole = check_view(node, pin, point);
        if (!whole) return fail("the point at {}: {}", point.cut().number(), whole.error().message);
      }
      history::proto::Request list;
      list.set_lists_snapshots(true);
      const auto listed = ask(node, list);
      TRY(listed);
      for (const auto& about : listed->reply.state().snapshots()) {
        if (!about.ended_because().empty()) continue;
        if (!snapshots_.contains(about.name())) return fail("{} has {} again", node, about.name());
        if (about.is_locked() != (about.lock_ms() != 0)) return fail("{} has lost a lock", node);
      }
    }
    return {};
  }

  const HandingOn& plot_;
  Cluster cluster_;
  fake::Random& random_ = cluster_.world().random();
  std::string leaver_ = "west-0";
  std::string stayer_ = "west-1";
  std::map<std::string, history::proto::NamedSnapshot> snapshots_;  // That are owed.
  std::vector<Point> points_;                                       // The same.
  std::optional<history::Line> line_;
};

}  // namespace

Status move_copy(Cluster& cluster, const std::string& from, const std::string& to) {
  cluster.hosts().follow_rosters();
  const config::Config held = cluster.config();
  const std::string& site = held.nodes.at(to).site;
  std::string step;
  Status moved = fail("the move does not end");
  const Errand errand(cluster.world(), [&](Errand& own) {
    admin::Desk desk(
        cluster.console(site).env(), held, [&own](const auto& begin) { own.await(begin); },
        [](const std::string&) {});
    auto plan = admin::plan_move(desk, site, {.names = {"s0"}, .to = to, .from = from});
    moved = plan ? admin::carry_out(desk, *plan, {[&](const std::string& now) { step = now; }})
                 : std::unexpected(plan.error());
  });
  std::ignore = cluster.await("", [&] { return errand.is_done(); }, 2min);
  TRY(cluster.oracle().verdict());
  cluster.hosts().follow_rosters();
  return moved ? moved : fail("{}: {}", moved.error().message, step);
}

std::string HandingOn::describe() const {
  constexpr std::array kWounds{"", " bad-block", " bad-old-content", " bad-index"};
  return fmt::format("{}{}{}{}{}", leaver_is_lost ? "rebuild" : "move",
                     kWounds.at(std::to_underlying(wound)), stayer_misses_some ? " absence" : "",
                     deletes_one ? " deletion" : "", moves_back ? " and back" : "");
}

HandingOn draw_handing_on(fake::Random& random) {
  using enum HandingOn::Wound;
  HandingOn plot{.wound = random.one_of({kNone, kVolume, kOldContent, kOldContent, kIndex}),
                 .stayer_misses_some = random.chance(0.6),
                 .leaver_is_lost = random.chance(0.6),
                 .deletes_one = random.chance(0.6),
                 .moves_back = random.chance(0.3)};
  // A rebuild waits for a snapshot that the stayer lists and cannot give.
  if (plot.wound == kIndex) plot.leaver_is_lost = false;
  return plot;
}

Status play(const HandingOn& plot, std::uint64_t seed) {
  const Status played = Play(plot, seed).run();
  return played ? played : fail("{}: {}", plot.describe(), played.error().message);
}

}  // namespace tidemark::simulator
