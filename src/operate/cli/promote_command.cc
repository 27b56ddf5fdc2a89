#include <absl/cleanup/cleanup.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <ranges>

#include "admin/promotion.h"
#include "admin/removed_since.h"
#include "cli/command.h"
#include "cli/drill_command.h"
#include "cli/output.h"
#include "cli/restore_command.h"
#include "config/quantity.h"
#include "group/placement.h"
#include "inspect/removed_volumes.h"

namespace tidemark::cli {
namespace {

struct PromoteOptions {
  bool yes = false;
  bool without_etcd = false;
  bool without_history = false;
  bool without_standby = false;
  std::set<std::string> without_nodes;
  std::optional<std::string> at;
  admin::Image image = admin::Image::kCommitted;
};

void say_what_a_fork_loses(const status::SiteStatus& status, Nanos now) {
  const std::time_t forked_at =
      std::clamp<std::time_t>(status.epoch.promoted_at_unix_s(), 0, UINT32_MAX);
  fmt::print(
      "Site {0} goes back to what it held when it was deposed. That loses all that {1} "
      "acknowledged since it was promoted at {2:%FT%TZ}: a lag of about {3}.\n",
      status.site, status.epoch.source_site(), fmt::gmtime(forked_at),
      config::format_duration(std::max<Nanos>(now - forked_at * 1s, 0ns)));
}

void say_what_is_fenced(const std::string& site, const status::Answers& answers) {
  if (wire::role_of(answers.highest, site) == wire::Role::kStandby && !answers.nodes.empty()) {
    return fmt::print("Site {} is its standby.\n", site);
  }
  if (answers.silent.empty()) return fmt::print("Site {} is fenced.\n", site);
  const auto silent = std::views::keys(answers.silent);
  fmt::print(
      "These nodes of {} do not answer: {}. One that still runs takes writes until it hears of the "
      "promotion, so stop its engines if you can.\n",
      site, status::name_a_few({silent.begin(), silent.end()}));
}

void say_what_waits(const config::Config& config, const wire::Epoch& epoch,
                    const std::vector<std::string>& absent) {
  for (const std::string& shard : absent) {
    fmt::print(
        "Shard {} waits for {}, which may have its last image. If that node's disk is gone, start "
        "it on an empty one and run `tidemark restore`.\n",
        shard, group::Placement(config, epoch, config.shards.at(shard)).owner());
  }
}

void say_what_is_set_aside(const config::Config& config, const wire::Epoch& epoch,
                           const std::set<std::string>& whole) {
  if (epoch.has_back_to() || (!epoch.has_newest_cut() && epoch.partings().empty())) return;
  for (const wire::Parting& parting : epoch.partings()) {
    std::map<bool, std::set<std::string>> volumes;  // By whether they are whole.
    for (const auto& [name, shard] : config.shards) {
      for (const config::Volume& volume : shard.volumes) {
        if (!wire::lists(parting, volume_id(volume.name))) continue;
        volumes[whole.contains(volume.name)].insert(volume.name);
      }
    }
    for (const auto& [is_whole, names] : volumes) {
      fmt::print("These withheld databases span hosts, and {} cut {}: {}.\n",
                 is_whole ? "are whole at" : "may be incomplete, but go back to",
                 parting.cut().number(), fmt::join(status::databases_with(config, names), ", "));
    }
  }
  fmt::print(
      "What this site had of later cuts is in each shard's folder salvage/epoch-{}-newest.\n",
      epoch.number() - 1);
}

void say_what_is_lost(const status::SiteStatus& status) {
  const std::string& source = status.epoch.source_site();
  fmt::print("Site {} holds cut {} of every {}volume.\n", status.site, status.committed_cut,
             status.coverage.unprotected_volumes.empty() ? "" : "protected ");
  if (status.lag) {
    fmt::print("Promoting it loses at most the writes that {} acknowledged in the last {}.\n",
               source, config::format_duration(*status.lag));
  } else {
    fmt::print(
        "Promoting it loses all that {} acknowledged after that cut, whose age is unknown.\n",
        source);
  }
  if (!status.is_promotable && status.fitness.obstacle.empty()) {
    fmt::print(
        "No node has heard from etcd since it started, so a later cut may have been committed.\n");
  }
  if (status.is_connected) {
    fmt::print("Site {} is still connected. It will be fenced, and refuse writes.\n", source);
  }
}

void report_plan(const status::SiteStatus& status, const admin::PromotionOptions& wanted,
                 const std::vector<std::string>& lacking) {
  const std::uint64_t earlier_cut = wanted.back_to.number();
  // The standby's lag says nothing of what either of those loses.
  const bool goes_back = earlier_cut != 0 || wanted.image == admin::Image::kBeforeRejoin;
  std::set withheld(lacking.begin(), lacking.end());
  withheld.insert(status.coverage.withheld_volumes.begin(), status.coverage.withheld_volumes.end());
  report().update({{"cut", earlier_cut != 0 ? earlier_cut : status.committed_cut},
                   {"loses_at_most_seconds", goes_back ? Json() : or_null(status.lag)},
                   {"withheld_volumes", withheld},
                   {"source_connected", status.is_connected}});
}

void report_result(const config::Config& config, const wire::Epoch& epoch,
                   const admin::Promotion& promotion) {
  auto withheld = report().value("withheld_volumes", std::set<std::string>{});
  std::ranges::copy(status::withheld_by(config, epoch), std::inserter(withheld, withheld.end()));
  const auto unfenced = std::views::keys(promotion.fenced().silent);
  report().update({{"epoch", epoch.number()},
                   {"cut", (epoch.has_back_to() ? epoch.back_to() : epoch.parent_cut()).number()},
                   {"withheld_volumes", withheld},
                   {"absent_shards", promotion.absent_shards()},
                   {"unfenced_nodes", std::vector(unfenced.begin(), unfenced.end())}});
}

// Fails for what would refuse a promotion of the standby at any point. Changes nothing.
Status rehearse(Session& session, const PromoteOptions& options) {
  bool is_possible = false;
  auto decline = [&](const status::SiteStatus&) {
    is_possible = true;
    return false;
  };
  std::optional<admin::Promotion> promotion;
  const auto outcome = session.await<Result<wire::Epoch>>([&](auto done) {
    promotion.emplace(session.env(), session.config(),
                      admin::PromotionOptions{.site = session.site(),
                                              .image = admin::Image::kWhole,
                                              .without_etcd = options.without_etcd},
                      admin::Promotion::Events{decline, done});
  });
  if (!is_possible) TRY(outcome);
  return {};
}

// What is left of a database is no whole image of it.
Status add_diminished_databases(Session& session, inspect::Reservation& past) {
  const auto edition = admin::latest_edition(session.desk(), session.site());
  TRY(edition);
  for (const auto& [gone, database] :
       inspect::removed_since(session.config(), *edition, past.point)) {
    fmt::print("Database {} then had volume {}, which has been removed since.\n", database, gone);
    for (const auto& [name, shard] : session.config().shards) {
      for (const config::Volume& volume : shard.volumes) {
        if (volume.database == database) past.lacking_volumes.insert(volume.name);
      }
    }
  }
  return {};
}

Status promote(const Invocation& invocation, const PromoteOptions& options) {
  const auto opened = Session::open(invocation);
  TRY(opened);
  Session& session = **opened;
  for (const std::string& node : options.without_nodes) {
    if (std::ranges::count(session.config().nodes_of(invocation.site), node) == 0) {
      return fail("site {} has no node \"{}\"", invocation.site, node);
    }
  }
  inspect::SiteDrill copies(session.env(), session.config(), session.site());
  bool may_take_effect = false;
  const absl::Cleanup end_needless_pledge = [&] {
    if (!options.at || !options.yes || may_take_effect) return;
    session.waiter()([&](const std::function<void()>& done) { copies.end_pledge(done); });
  };
  auto past = options.at ? reserve_point(session, copies, *options.at, options.yes,
                                         [&] { return rehearse(session, options); })
                         : inspect::Reservation{};
  TRY(past);
  if (past->point.has_cut()) TRY(add_diminished_databases(session, *past));
  const admin::PromotionOptions wanted{.site = invocation.site,
                                       .by = invocation.person(),
                                       .image = options.image,
                                       .without_etcd = options.without_etcd,
                                       .without_nodes = options.without_nodes,
                                       .back_to = past->point.cut(),
                                       .back_to_unix_ms = past->named_by_unix_ms,
                                       .lacking_shards = past->lacking_shards,
                                       .lacking_volumes = past->lacking_volumes,
                                       .unknown_volumes = session.volumes_only_in_the_file(),
                                       .without_history = options.without_history && options.yes,
                                       .takes_one_nodes_word = options.yes};
  std::vector<std::string> lacking;
  auto confirm = [&](const status::SiteStatus& status) {
    if (status.role == wire::Role::kSource) {
      fmt::print("Site {} is promoted, and starting. This does what `tidemark confirm` does.\n",
                 status.site);
      return options.yes;
    }
    if (options.image == admin::Image::kBeforeRejoin) {
      say_what_a_fork_loses(status, session.env().clock.wall());
    } else if (!options.at) {
      say_what_is_lost(status);
      if (session.config().history.window != 0ns) {
        fmt::print("To go back in the site's history, use --at.\n");
      }
    }
    if (status.newest && status.newest->cut > status.committed_cut) {
      fmt::print("That is the whole image. The newest, cut {}, would withhold {}: see --image.\n",
                 status.newest->cut, status::name_a_few(status.newest->left_behind));
    }
    lacking = admin::withheld_by(session.config(), status, wanted);
    report_plan(status, wanted, lacking);
    if (!lacking.empty()) {
      fmt::print("These volumes are not part of that cut, and will be withheld: {}.\n",
                 fmt::join(lacking, ", "));
    }
    if (const auto& still = status.coverage.withheld_volumes; !still.empty()) {
      fmt::print("These volumes are withheld already, and stay so until `tidemark attach`: {}.\n",
                 fmt::join(still, ", "));
    }
    std::fflush(stdout);
    return options.yes;
  };
  std::optional<admin::Promotion> promotion;
  auto run = [&] {
    return session.await<Result<wire::Epoch>>([&](auto done) {
      promotion.emplace(session.env(), session.config(), wanted,
                        admin::Promotion::Events{confirm, done});
    });
  };
  auto epoch = run();
  may_take_effect = promotion->has_put_to_vote() || promotion->has_entered();
  if (!epoch && promotion->has_entered() && options.yes) {
    const Status restored = restore_shards(session, {.without_standby = options.without_standby,
                                                     .may_lose_on = options.without_nodes});
    if (!restored)
      return fail("{}\nA restore cannot mend that: {}", epoch.error().message,
                  restored.error().message);
    epoch = run();
  }
  TRY(epoch);
  report_result(session.config(), *epoch, *promotion);
  fmt::print("Site {} is the source of epoch {}, and its exports take writes.\n", invocation.site,
             epoch->number());
  if (epoch->has_back_to()) fmt::print("It went back to cut {}.\n", epoch->back_to().number());
  if (const auto withheld = status::withheld_by(session.config(), *epoch);
      !std::ranges::includes(lacking, withheld)) {
    fmt::print("These volumes are withheld: {}.\n", fmt::join(withheld, ", "));
  }
  say_what_waits(session.config(), *epoch, promotion->absent_shards());
  say_what_is_set_aside(session.config(), *epoch, promotion->whole_volumes());
  say_what_is_fenced(session.config().other_site(invocation.site), promotion->fenced());
  return {};
}

}  // namespace

void add_promote_command(CLI::App& app) {
  auto options = std::make_shared<PromoteOptions>();
  CLI::App& command = add_site_command(
      app, "promote", "Make the standby the source, at its committed cut",
      [options](const Invocation& invocation) { return promote(invocation, *options); });
  command.add_flag("--yes", options->yes, "Do it. Without this, only say what would be lost");
  CLI::Option* at = command.add_option("--at", options->at, kAtHelp);
  auto take_image = [options](const std::string& name) {
    options->image = name == "whole"    ? admin::Image::kWhole
                     : name == "newest" ? admin::Image::kNewest
                                        : admin::Image::kBeforeRejoin;
  };
  command
      .add_option_function<std::string>(
          "--image", take_image,
          "The last image of every database; the newest, without those left behind; or what the "
          "site held before it was deposed")
      ->check(CLI::IsMember({"whole", "newest", "before-rejoin"}))
      ->excludes(at);
  command.add_flag("--without-etcd", options->without_etcd,
                   "The site's etcd is gone for good: decide among the nodes");
  command.add_flag("--without-history", options->without_history,
                   "After --at: withhold, as they are, the shards whose history has been lost");
  command.add_option("--without-node", options->without_nodes,
                     "This node or its disk is gone for good, with the writes that only it had");
  command.add_flag("--without-standby", options->without_standby,
                   "With --without-node: as for `tidemark restore`");
}

}  // namespace tidemark::cli
