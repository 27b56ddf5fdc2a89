
#include "admin/drain_marks.h"
#include "admin/move.h"
#include "cli/command.h"
#include "cli/output.h"
#include "config/quantity.h"
#include "devices/release.h"
#include "group/placement.h"

namespace tidemark::cli {
namespace {

struct Options {
  admin::MoveWish wish;
  std::vector<std::string> drained;
  bool yes = false;
  bool undoes = false;
};

std::string describe(const admin::Move& move) {
  if (move.from == move.to) return fmt::format("Shard {} is on {} already", move.shard, move.to);
  return fmt::format("Shard {} moves from {} to {}, with {}", move.shard, move.from, move.to,
                     fmt::join(move.databases, ", "));
}

std::string describe(const config::Config& config, const admin::CopyMove& move, bool cancels) {
  const config::Shard& shard = config.shards.at(move.shard);
  if (cancels) return fmt::format("The copy of shard {} stays on {}", move.shard, move.from);
  std::uint64_t bytes = 0;
  for (const config::Volume& volume : shard.volumes) bytes += volume.size;
  return fmt::format("The copy of shard {} on {} moves to {}, where it may take {}, with {}",
                     move.shard, move.from, move.to, config::format_size(bytes),
                     fmt::join(admin::databases_of(shard), ", "));
}

void report_moves(const config::Config& config, const admin::MovePlan& plan,
                  const Status& outcome) {
  Json& moves = report() = Json::array();
  for (const admin::Move& move : plan.moves) {
    moves.push_back({{"shard", move.shard},
                     {"from", move.from},
                     {"to", move.to},
                     {"databases", move.databases},
                     {"done", move.is_done}});
    if (!outcome && !move.is_done) moves.back()["error"] = outcome.error().message;
  }
  for (const auto* copies : {&plan.copies, &plan.later_copies}) {
    for (const admin::CopyMove& move : *copies) {
      moves.push_back({{"shard", move.shard},
                       {"from", move.from},
                       {"to", move.to},
                       {"databases", admin::databases_of(config.shards.at(move.shard))},
                       {"done", move.is_done},
                       {"copy", true}});
      if (!outcome && !move.is_done) moves.back()["error"] = outcome.error().message;
    }
  }
}

Status follow_plan(Session& session, admin::MovePlan& plan, const Options& options) {
  auto say = [](const std::string& step) {
    fmt::print("{}.\n", step);
    std::fflush(stdout);
  };
  for (const auto& copy : plan.copies) say(describe(session.config(), copy, plan.cancels));
  for (const admin::Move& move : plan.moves) say(describe(move));
  for (const auto& copy : plan.later_copies) say(describe(session.config(), copy, false));
  const bool moves_any =
      std::ranges::any_of(plan.moves, [](const admin::Move& move) { return move.from != move.to; });
  const bool copies_any = !plan.copies.empty() || !plan.later_copies.empty();
  if (moves_any && !options.yes) {
    say("Mapped databases stop, and start there. Other clients lose every volume of these "
        "databases, and must attach anew");
  }
  if ((moves_any || copies_any) && !options.yes) {
    return fail("nothing was changed: add --yes to {} them", plan.cancels ? "keep" : "move");
  }
  std::optional<devices::Release> release;
  auto stop_engines = [&](const auto& databases, const auto& nodes) {
    release.emplace(session.env(), databases);
    return session.await<Status>([&](auto done) { release->await(nodes, done); });
  };
  TRY(admin::carry_out(session.desk(), plan, {say, stop_engines, [&] { release.reset(); }}));
  if (copies_any && !plan.cancels) {
    say("The new copies are current. Each old one is deleted once nothing can need it");
  }
  if (moves_any) {
    say("They take writes there, and no acknowledged write was lost. `tidemark exports` lists "
        "their "
        "new names");
  }
  if (!moves_any && !copies_any) say("There is nothing to move");
  return {};
}

// The file must name another home for each shard whose home is to be removed.
void advise_on_homes(Session& session, const std::vector<std::string>& drained) {
  const std::string& site = session.site();
  const wire::Epoch epoch = session.look_at(site).epoch;
  fmt::print("To remove {}: stop it, take it out of the file, and run `tidemark reload`.\n",
             drained.size() == 1 ? drained.front() : "one of them");
  for (const auto& [name, shard] : session.config().shards) {
    if (std::ranges::count(drained, shard.home.at(site)) == 0) continue;
    const std::string& home = epoch.source_site() == site
                                  ? group::Placement(session.config(), epoch, shard).owner()
                                  : config::home_of(shard, site);
    fmt::print("In that file, make {} the home of {} in {}.\n", home, name, site);
  }
}

Status move_shards(const Invocation& invocation, const Options& options) {
  const auto opened = Session::open(invocation);
  TRY(opened);
  Session& session = **opened;
  const std::vector<std::string>& drained = options.drained;
  auto mark = [&] {
    return admin::mark_drained(session.desk(), invocation.site, {drained.begin(), drained.end()},
                               !options.undoes);
  };
  if (options.undoes) {
    TRY(mark());
    report() = Json::array();
    fmt::print("{} may take copies again. None moves back by itself: use `tidemark move`.\n",
               fmt::join(drained, ", "));
    return {};
  }
  auto plan = drained.empty() ? admin::plan_move(session.desk(), invocation.site, options.wish)
                              : admin::plan_drain(session.desk(), invocation.site,
                                                  {drained.begin(), drained.end()});
  if (!plan) return fail("nothing was moved: {}", plan.error().message);
  if (!drained.empty() && options.yes) {
    TRY(mark());
    fmt::print("{} will take no new copies, until `tidemark drain --undo`.\n",
               fmt::join(drained, ", "));
  }
  Status outcome = follow_plan(session, *plan, options);
  report_moves(session.config(), *plan, outcome);
  if (!outcome || drained.empty()) return outcome;
  const auto later = Session::open(invocation);
  if (later) advise_on_homes(**later, drained);
  return {};
}

void add_drain_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command = add_site_command(
      app, "drain", "Move every shard and copy off some nodes",
      [options](const Invocation& invocation) { return move_shards(invocation, *options); });
  command.add_option("node", options->drained, "It need not run")->required();
  command.add_flag("--undo", options->undoes, "Let them take copies again");
  command.add_flag("--yes", options->yes, "Do it. Without this, only show the plan");
}

}  // namespace

void add_move_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command = add_site_command(
      app, "move", "Move some shards, or copies of them, to other nodes of the site",
      [options](const Invocation& invocation) { return move_shards(invocation, *options); });
  command
      .add_option("shard", options->wish.names, "Or a database, or a node for all that it serves")
      ->required();
  auto* to = command.add_option("--to", options->wish.to, "The node. Default: the local copy's");
  command
      .add_flag("--home", options->wish.is_homeward, "Back home. A node gets its own shards back")
      ->excludes(to);
  command
      .add_option("--from", options->wish.from, "The node whose copy goes, if that serves nothing")
      ->needs(to);
  command.add_flag("--cancel", options->wish.cancels, "Stop making their new copies")->excludes(to);
  command.add_flag("--yes", options->yes, "Do it. Without this, only show the plan");
  add_drain_command(app);
}

}  // namespace tidemark::cli
