#include "cli/restore_command.h"

#include <fmt/ranges.h>

#include "admin/consent.h"
#include "cli/command.h"
#include "cli/long_run.h"
#include "cli/output.h"
#include "config/quantity.h"
#include "rejoin/carry_back.h"
#include "restore/old_hosts.h"
#include "restore/restoration.h"

namespace tidemark::cli {
namespace {

std::string describe_image(const restore::ShardPlan& shard, Nanos now) {
  if (shard.is_from_before_rejoin) {
    return "what that node held when its site was deposed, with any writes that the failover lost";
  }
  if (shard.point.cut().number() == 0) return "the image that was promoted";
  const auto age = config::format_duration(std::max(now - shard.point.unix_ms() * 1ms, 0ns));
  // A copy that cannot date its cut gives it the latest time that it can have.
  return fmt::format("cut {}, {}", shard.point.cut().number(),
                     shard.last_lag ? "of about " + age + " ago" : "whose age is not known");
}

void describe(const restore::ShardPlan& shard, Nanos now) {
  if (!shard.is_lost) {
    for (const config::Volume& volume : shard.volumes) {
      const auto parted = shard.parted_at.find(volume.name);
      fmt::print(
          "Volume {} on {} goes back with its database, and its clients are cut off. It loses what "
          "was written to it after cut {}.\n",
          volume.name, shard.node,
          parted != shard.parted_at.end() ? parted->second : shard.point.cut().number());
    }
  } else if (!shard.has_image() && !shard.from_local_copy.empty()) {
    fmt::print("The standby has no image of shard {}, so {} rebuilds it from its local copy.\n",
               shard.shard, shard.node);
  } else if (!shard.has_image()) {
    fmt::print(
        "The standby has no image of shard {}. It goes on with whatever the disk of {} holds now, "
        "which replaces anything that the standby has of it. All else is gone for good{}.\n",
        shard.shard, shard.node,
        shard.blank.empty() ? "" : ", except what a `rejoin` carries back from the deposed site");
  } else if (shard.is_from_before_promotion) {
    fmt::print(
        "Shard {0} on {1} is rebuilt from {2}. It goes back to the last image that {2} had before "
        "the promotion. Its age is not known, and it may lack writes that {1} showed, even as "
        "VOLUME@stale. Check it anew before you attach it.\n",
        shard.shard, shard.node, shard.copy);
  } else if (shard.loses_because.empty()) {
    fmt::print("Shard {} on {} is rebuilt from {}. None of its writes{} is lost.\n", shard.shard,
               shard.node, shard.copy,
               shard.withheld.empty() ? "" : " to the volumes that are not withheld");
  } else {
    fmt::print("Shard {} on {} is rebuilt from {}. It goes back to {}, since {}.\n", shard.shard,
               shard.node, shard.copy, describe_image(shard, now), shard.loses_because);
    if (shard.last_lag) {
      fmt::print(
          "That loses at most the last {} of writes before {} last heard from it, and every write "
          "that it answered after that, as in an outage of the link.\n",
          config::format_duration(*shard.last_lag), shard.copy);
    }
  }
  for (const config::Volume& volume : shard.volumes) {
    const auto parted = shard.parted_at.find(volume.name);
    if (!shard.is_lost || parted == shard.parted_at.end() || parted->second == 0 ||
        parted->second >= shard.point.cut().number()) {
      continue;
    }
    fmt::print("Volume {} goes further back, to cut {}: the last with all of its database.\n",
               volume.name, parted->second);
  }
  if (!shard.from_local_copy.empty()) {
    fmt::print("These come from the local copy on {}, which {}: {}.\n", shard.local_copy,
               shard.local_copy_has_all
                   ? "has every write that was answered"
                   : "may lack the last writes, and all since it was last current",
               fmt::join(shard.from_local_copy, ", "));
  }
  if (!shard.half_copied.empty()) {
    fmt::print(
        "But it has no whole image of {}. If a first copy was under way, what that had not reached "
        "may be lost, and read as zeroes. If it was catching up, that part is older than the "
        "rest.\n",
        fmt::join(shard.half_copied, ", "));
  }
  for (const auto& [node, written] : shard.drills_at_risk) {
    fmt::print(
        "This may end the drill of shard {} on {}, with the {} written to it, as the standby's "
        "image lacks a change of the volumes.\n",
        shard.shard, node, config::format_size(written));
  }
  if (shard.withheld.empty()) return;
  fmt::print(
      "The standby has no whole image of the database of these volumes, so they are withheld "
      "until `tidemark attach`: {}.\n",
      fmt::join(shard.withheld, ", "));
  for (const auto& [volume, is_whole] : shard.carried) {
    if (is_whole) continue;
    fmt::print(
        "Volume {} lacks some of a carry-back, so its database may be part old and part new. Run "
        "`tidemark rejoin` at the other site again: `attach` refuses until then.\n",
        volume);
  }
  if (shard.kept.empty()) return;
  fmt::print("These keep what their own files hold, which may lack the last writes: {}.\n",
             fmt::join(shard.kept, ", "));
}

void say_what_stays(const config::Config& config, const restore::Plan& plan) {
  auto loses_writes = [](const auto& shard) { return !shard.loses_because.empty(); };
  if (std::ranges::none_of(plan.shards, loses_writes)) return;
  std::set<std::string> staying;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (!plan.databases.contains(volume.database)) staying.insert(volume.database);
    }
  }
  for (const restore::ShardPlan& shard : plan.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (shard.withheld.contains(volume.name)) staying.erase(volume.database);
    }
  }
  if (staying.empty()) return;
  fmt::print(
      "These databases do not go back, and keep any write that depended on a lost one: {}. To have "
      "all at one moment, promote the standby's whole image instead.\n",
      status::name_a_few({staying.begin(), staying.end()}));
}

void describe(const config::Config& config, const restore::Plan& plan, Nanos now) {
  for (const restore::ShardPlan& shard : plan.shards) describe(shard, now);
  for (const restore::Abandoned& left : plan.abandoned) {
    fmt::print(
        "An interrupted restore or carry-back began on these volumes on {}, and the standby has no "
        "matching image to finish them from. They are withheld until `tidemark attach`: {}. A "
        "carry-back leaves them their older image.\n",
        left.node, fmt::join(left.volumes, ", "));
  }
  if (!plan.databases.empty()) {
    fmt::print(
        "These databases go back: {}.\nWhat was written to them since the cut is then gone for "
        "good. Stop their engines first.\n",
        fmt::join(plan.databases, ", "));
  }
  say_what_stays(config, plan);
  for (const restore::OldHost& old : plan.old_hosts) {
    if (!old.must_be_off()) continue;
    fmt::print(
        "{} must be off: it could still answer for shard {}, and those writes would be lost.\n",
        old.host.empty() ? "Any other machine that has run " + old.node : "The host at " + old.host,
        old.shard);
  }
  std::fflush(stdout);
}

Json json_of(const restore::Plan& plan) {
  Json shards = Json::array();
  std::set<std::string> withheld;
  for (const restore::ShardPlan& shard : plan.shards) {
    withheld.insert(shard.withheld.begin(), shard.withheld.end());
    shards.push_back({{"shard", shard.shard},
                      {"node", shard.node},
                      {"lost", shard.is_lost},
                      {"from", or_null(shard.has_image() ? shard.copy : shard.local_copy)},
                      {"cut", shard.point.cut().number()},
                      {"loses_writes_because", or_null(shard.loses_because)}});
  }
  for (const restore::Abandoned& left : plan.abandoned) {
    withheld.insert(left.volumes.begin(), left.volumes.end());
  }
  return {{"shards", shards},
          {"loses_writes", plan.loses_writes()},
          {"databases_going_back", plan.databases},
          {"withheld_volumes", withheld},
          {"moved_bytes", 0}};
}

bool may_go_on(const restore::Plan& plan, const RestoreOptions& options) {
  if (options.yes || !(plan.loses_writes() || plan.may_end_a_written_drill())) return true;
  return !options.may_lose_on.empty() && std::ranges::all_of(plan.shards, [&](const auto& shard) {
    return !shard.is_lost || options.may_lose_on.contains(shard.node);
  });
}

Status finish_carry_backs(Session& session) {
  const auto finished = rejoin::finish_carry_backs(
      session.env(), session.waiter(), session.config(), session.look_at(session.site()));
  TRY(finished);
  for (const auto& [database, losses] : *finished) {
    fmt::print("Database {} is now carried back, and waits for `tidemark attach`.\n{}", database,
               rejoin::describe(losses));
  }
  return {};
}

// A site that has come back from a backup runs on the config of that time. What a restore left out
// would return blank with the next reload, and replace the standby's. False if that is silent.
Result<bool> check_knows_the_standbys_volumes(Session& session) {
  const std::string other = session.config().other_site(session.site());
  const auto known = session.check_nothing_is_left_out(other, /*may_be_removed=*/true);
  if (known) return known;
  if (session.look_at(other).role == wire::Role::kDeposed) return true;
  return fail("nothing was changed: {}", known.error().message);
}

}  // namespace

Status restore_shards(Session& session, const RestoreOptions& options) {
  const auto rate = parse_rate_or_none(options.rate);
  TRY(rate);
  auto is_checked = check_knows_the_standbys_volumes(session);
  TRY(is_checked);

  bool needs_check = false;
  bool has_begun = false;
  bool withholds = false;
  std::optional<restore::Restoration> restoration;
  std::optional<Ticker> ticker;
  Forecast forecast;
  auto say_progress = [&] {
    const restore::Progress& progress = restoration->progress();
    if (progress.total_bytes == 0) return;
    const double share =
        static_cast<double>(progress.passed_bytes) / static_cast<double>(progress.total_bytes);
    fmt::print(stderr, "{:.1f}% compared, {} moved{}\n", 100 * share,
               config::format_size(progress.moved_bytes),
               forecast.time_left(share, session.env().clock.steady()));
  };
  auto confirm = [&](const restore::Plan& plan) -> Status {
    needs_check =
        !*is_checked && !has_begun && std::ranges::any_of(plan.shards, [](const auto& shard) {
          return shard.has_image() && !shard.is_second_copy;
        });
    if (needs_check) {
      return fail(
          "nothing was changed: the standby has not said which volumes it has: run this again");
    }
    report()["restore"] = json_of(plan);
    describe(session.config(), plan, session.env().clock.wall());
    TRY(restore::check_old_hosts(plan, options.without_old_hosts));
    if (!may_go_on(plan, options))
      return admin::needs_yes("nothing was changed: add --yes to restore");
    has_begun = true;
    withholds = plan.withholds();
    if (!plan.shards.empty()) ticker.emplace(session.env().loop, say_progress);
    return {};
  };
  const bool may_lose = options.yes || !options.may_lose_on.empty();
  auto run = [&] {
    return session.await<Status>([&](auto done) {
      restoration.emplace(session.env(), session.config(), session.site(), *rate,
                          restore::Restoration::Events{confirm, done, may_lose},
                          options.without_standby);
    });
  };
  Status outcome = run();
  if (needs_check) {  // The standby has come up meanwhile.
    is_checked = check_knows_the_standbys_volumes(session);
    TRY(is_checked);
    outcome = run();
  }

  if (!has_begun) {
    if (outcome) fmt::print("Every shard serves: there is nothing to restore.\n");
    return outcome;
  }
  report()["restore"]["moved_bytes"] = restoration->progress().moved_bytes;
  if (!outcome) {
    return fail("{}. Run the command again: it keeps what it has moved", outcome.error().message);
  }
  fmt::print("Restored, with {} moved. The volumes {}take writes again.\n",
             config::format_size(restoration->progress().moved_bytes),
             withholds ? "that are not withheld " : "");
  return {};
}

void add_restore_command(CLI::App& app) {
  auto options = std::make_shared<RestoreOptions>();
  CLI::App& command =
      add_site_command(app, "restore", "Rebuild the source's lost disks from the standby's copy",
                       [options](const Invocation& invocation) -> Status {
                         const auto session = Session::open(invocation);
                         TRY(session);
                         report()["restore"] = json_of({});
                         // A carry-back may have to wait for a shard that is lost.
                         const Status carried = finish_carry_backs(**session);
                         TRY(restore_shards(**session, *options));
                         return carried ? carried : finish_carry_backs(**session);
                       });
  command.add_option("--rate", options->rate, "A limit to how fast the standby is read")
      ->capture_default_str();
  command.add_flag("--without-standby", options->without_standby,
                   "The other site is gone for good: use this site's second copies, however old");
  command
      .add_option("--without-old-host", options->without_old_hosts,
                  "The machine on which this node ran before it was replaced is off")
      ->type_name("NODE");
  command.add_flag("--yes", options->yes, "Go on even if databases must go back in time");
}

}  // namespace tidemark::cli
