
#include "admin/move.h"
#include "cli/command.h"
#include "cli/output.h"
#include "devices/release.h"

namespace tidemark::cli {
namespace {

struct Options {
  admin::MoveWish wish;
  bool yes = false;
};

std::string describe(const admin::Move& move) {
  if (move.from == move.to) return fmt::format("Shard {} is on {} already", move.shard, move.to);
  return fmt::format("Shard {} moves from {} to {}, with {}", move.shard, move.from, move.to,
                     fmt::join(move.databases, ", "));
}

void report_moves(const admin::MovePlan& plan, const Status& outcome) {
  Json& moves = report() = Json::array();
  for (const admin::Move& move : plan.moves) {
    moves.push_back({{"shard", move.shard},
                     {"from", move.from},
                     {"to", move.to},
                     {"databases", move.databases},
                     {"done", move.is_done}});
    if (!outcome && !move.is_done) moves.back()["error"] = outcome.error().message;
  }
}

Status follow_plan(Session& session, admin::MovePlan& plan, const Options& options) {
  auto say = [](const std::string& step) {
    fmt::print("{}.\n", step);
    std::fflush(stdout);
  };
  for (const admin::Move& move : plan.moves) say(describe(move));
  const bool moves_any =
      std::ranges::any_of(plan.moves, [](const admin::Move& move) { return move.from != move.to; });
  if (moves_any && !options.yes) {
    say("Mapped databases stop, and start there. Other clients lose every volume of these "
        "databases, and must attach anew");
    return fail("nothing was changed: add --yes to move them");
  }
  std::optional<devices::Release> release;
  auto stop_engines = [&](const auto& databases, const auto& nodes) {
    release.emplace(session.env(), databases);
    return session.await<Status>([&](auto done) { release->await(nodes, done); });
  };
  TRY(admin::carry_out(session.desk(), plan, {say, stop_engines}));
  say(moves_any ? "They take writes there, and no acknowledged write was lost. `tidemark exports` "
                  "lists their new names"
                : "There is nothing to move");
  return {};
}

Status move_shards(const Invocation& invocation, const Options& options) {
  const auto opened = Session::open(invocation);
  TRY(opened);
  auto plan = admin::plan_move((*opened)->desk(), invocation.site, options.wish);
  if (!plan) return fail("nothing was moved: {}", plan.error().message);
  Status outcome = follow_plan(**opened, *plan, options);
  report_moves(*plan, outcome);
  return outcome;
}

}  // namespace

void add_move_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command = add_site_command(
      app, "move", "Have their local copies serve some shards, as planned",
      [options](const Invocation& invocation) { return move_shards(invocation, *options); });
  command
      .add_option("shard", options->wish.names, "Or a database, or a node for all that it serves")
      ->required();
  auto* to = command.add_option("--to", options->wish.to, "The node. Default: the local copy's");
  command
      .add_flag("--home", options->wish.is_homeward, "Back home. A node gets its own shards back")
      ->excludes(to);
  command.add_flag("--yes", options->yes, "Do it. Without this, only show the plan");
}

}  // namespace tidemark::cli
