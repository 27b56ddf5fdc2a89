#include <fmt/ranges.h>

#include <ranges>

#include "cli/command.h"
#include "cli/long_run.h"
#include "cli/output.h"
#include "devices/release.h"
#include "restore/rollback.h"
#include "ship/layout.h"

namespace tidemark::cli {
namespace {

using restore::RollbackPart;
using restore::RollbackPlan;

struct RollbackOptions {
  std::vector<std::string> databases;
  std::string to;
  std::optional<std::string> at;
  std::string rate = "none";
  std::set<std::string> without_volumes;
  bool yes = false;
};

std::string time_of(const RollbackPlan& plan) {
  return inspect::format_moment(plan.target.about.point().unix_ms() * 1ms);
}

std::vector<std::string> volumes_of(const RollbackPart& part) {
  const auto names = std::views::transform(part.volumes, &config::Volume::name);
  return {names.begin(), names.end()};
}

Json as_json(const restore::RollbackOrder& order, const RollbackPlan& plan) {
  Json shards;
  std::uint64_t differing_bytes = 0;
  for (const RollbackPart& part : plan.parts) {
    differing_bytes += part.differing_bytes;
    shards[part.shard] = {{"node", part.node},
                          {"from", part.copy},
                          {"volumes", volumes_of(part)},
                          {"differing_bytes", part.differing_bytes}};
  }
  const auto interrupted = std::views::keys(plan.interrupted);
  return {{"databases", order.databases},
          {"snapshot", plan.has_made_target ? Json() : Json(plan.target.about.name())},
          {"cut", plan.target.about.point().cut().number()},
          {"time", time_of(plan)},
          {"differing_bytes", differing_bytes},
          {"shards", shards},
          {"undo", plan.undo},
          {"interrupted", std::vector(interrupted.begin(), interrupted.end())},
          {"withheld", plan.withheld}};
}

void describe(const restore::RollbackOrder& order, const RollbackPlan& plan) {
  fmt::print("Rolling back {} to {}cut {} of {}. All later writes to {} are taken back.\n",
             fmt::join(order.databases, ", "),
             plan.has_made_target ? "" : fmt::format("snapshot {}, ", plan.target.about.name()),
             plan.target.about.point().cut().number(), time_of(plan),
             order.databases.size() == 1 ? "it" : "them");
  for (const RollbackPart& part : plan.parts) {
    fmt::print("  {} on {}: {} differ, and come from {}.\n", fmt::join(volumes_of(part), ", "),
               part.node, config::format_size(part.differing_bytes), part.copy);
    for (const config::Volume& volume : part.volumes) {
      if (volume.size == 0) {
        fmt::print("  {} was added since, and becomes blank.\n", volume.name);
      } else if (volume.size < ship::size_of(part.seen.at(volume.name))) {
        fmt::print("  {} has grown since, and becomes blank beyond {}.\n", volume.name,
                   config::format_size(volume.size));
      }
    }
  }
  for (const std::string& volume : plan.kept) {
    fmt::print("  {} has served from that point on, and keeps any write that it has taken.\n",
               volume);
  }
  for (const std::string& volume : plan.left_alone) {
    fmt::print("  {} was added since the rollback began, and stays as it is.\n", volume);
  }
  fmt::print(
      "Mapped engines stop, and start again. Other clients are cut off, and the exports get new "
      "names. Other databases run on, and keep any write that depended on one that is taken "
      "back.\n");
  for (const std::string& database : order.databases) {
    if (const auto to = plan.interrupted.find(database); to != plan.interrupted.end()) {
      fmt::print("A rollback of {} to {} has not ended.\n", database, to->second.to());
    }
    if (plan.withheld.contains(database)) {
      fmt::print("{} stays withheld until `tidemark attach`.\n", database);
    }
    if (const auto undo = plan.undo.find(database); undo != plan.undo.end()) {
      fmt::print("To undo it, within {} days: tidemark rollback {} --to {}\n",
                 restore::kRollbackSnapshotLife / 24h, database, undo->second);
    } else if (!plan.interrupted.contains(database)) {
      fmt::print(
          "No snapshot can keep what {} holds now. What is overwritten is set aside in "
          "DATA_DIR/shards/SHARD/salvage, which needs that much room.\n",
          database);
    } else {
      fmt::print("No snapshot can keep what {} holds now, so THIS CANNOT BE UNDONE.\n", database);
    }
  }
  std::fflush(stdout);
}

Status roll_back(const Invocation& invocation, const RollbackOptions& options) {
  if (options.to.empty() && !options.at) return fail("give --to SNAPSHOT or --at TIME");
  const auto rate = parse_rate_or_none(options.rate);
  TRY(rate);
  const auto opened = Session::open(invocation);
  TRY(opened);
  Session& session = **opened;
  TRY(session.check_nothing_is_left_out(session.site()));
  restore::RollbackOrder order{
      session.site(), {options.databases.begin(), options.databases.end()}, options.to};
  order.without_volumes = options.without_volumes;
  if (options.at) {
    const Nanos now = session.env().clock.wall();
    const auto at = inspect::parse_point_name(*options.at, now);
    TRY(at);
    order.to = *at;
    if (options.at->ends_with(" ago")) order.age = now - std::get<Nanos>(*at);
  }

  restore::Meter meter{.rate = *rate};
  Forecast forecast;
  auto say_progress = [&] {
    if (meter.running == 0) return;
    const double share = static_cast<double>(meter.progress.passed_bytes) /
                         static_cast<double>(meter.progress.total_bytes);
    fmt::print(stderr, "{:.1f}% compared, {} moved{}\n", 100 * share,
               config::format_size(meter.progress.moved_bytes),
               forecast.time_left(share, session.env().clock.steady()));
  };
  const Ticker ticker(session.env().loop, say_progress);
  auto confirm = [&](const RollbackPlan& plan) -> Status {
    report() = as_json(order, plan);
    describe(order, plan);
    if (!options.yes) set_outcome(Outcome::kNeedsYes);
    return options.yes ? Status{} : fail("add --yes to roll back");
  };
  std::optional<devices::Release> release;
  auto stop_engines = [&](const std::set<std::string>& nodes) {
    release.emplace(session.env(), order.databases);
    return session.await<Status>([&](auto done) { release->await(nodes, done); });
  };
  admin::Desk desk(session.env(), session.config(), session.waiter(),
                   [](const std::string& line) { fmt::print(stderr, "{}.\n", line); });
  Status outcome =
      restore::roll_back(desk, order, {confirm, stop_engines, [&] { release.reset(); }}, meter);

  if (!report().empty()) {
    report().update({{"done", outcome.has_value()}, {"moved_bytes", meter.progress.moved_bytes}});
  }
  if (outcome) {
    fmt::print("Rolled back, with {} moved. `tidemark exports` lists the new names.\n",
               config::format_size(meter.progress.moved_bytes));
  }
  return outcome;
}

}  // namespace

void add_rollback_command(CLI::App& app) {
  auto options = std::make_shared<RollbackOptions>();
  CLI::App& command = add_site_command(
      app, "rollback", "Take some databases back in time, while the others run on",
      [options](const Invocation& invocation) { return roll_back(invocation, *options); });
  command.add_option("DATABASE", options->databases, "The databases that go back")->required();
  CLI::Option* to = command.add_option("--to", options->to, "The snapshot to go back to");
  command.add_option("--at", options->at, "Or else a time, or a cut, of the history")->excludes(to);
  command.add_option("--rate", options->rate, "A limit to how fast the snapshot is sent")
      ->capture_default_str();
  command.add_option("--without-volume", options->without_volumes,
                     "Go back although this volume has been removed since");
  command.add_flag("--yes", options->yes, "Carry out the plan, and do not only print it");
}

}  // namespace tidemark::cli
