#include "cli/drill_command.h"

#include <fmt/ranges.h>

#include "admin/consent.h"
#include "cli/output.h"
#include "config/quantity.h"
#include "inspect/moment.h"
#include "inspect/removed_volumes.h"
#include "inspect/site_drill.h"
#include "inspect/site_snapshots.h"
#include "wire/record.h"

namespace tidemark::cli {
namespace {

using inspect::DrillStatus;
using inspect::SiteDrill;

struct DrillOptions {
  std::optional<std::string> at;
  std::optional<std::string> snapshot;
  bool yes = false;
};

std::string describe(const history::proto::Point& point) {
  return fmt::format("cut {}, of {}", point.cut().number(),
                     inspect::format_moment(point.unix_ms() * 1ms));
}

Json json_of(const history::proto::Point& point) {
  return {{"cut", point.cut().number()}, {"time", inspect::format_moment(point.unix_ms() * 1ms)}};
}

// `promote --at` would take that time for an earlier point.
std::string describe(const config::Config& config, const DrillStatus& drill) {
  if (drill.is_listed || config.history.window == 0ns) return describe(drill.point);
  return fmt::format("cut {}, which is not taken from the history", drill.point.cut().number());
}

void mention_partial_point(const std::vector<history::proto::Point>& partial,
                           const history::proto::Point& taken, const inspect::PointName& at) {
  const Nanos* time = std::get_if<Nanos>(&at);
  if (time == nullptr) return;
  const std::string mention = inspect::mention_partial_point(partial, taken, *time);
  if (!mention.empty()) fmt::print(stderr, "{}\n", mention);
}

void mention_what_is_gone(const history::SnapshotStatus& snapshot) {
  for (const auto& [shard, reason] : snapshot.lacking_shards) {
    fmt::print(stderr, "The drill lacks the volumes of shard {}: {}.\n", shard, reason);
  }
  if (snapshot.removed_volumes.empty()) return;
  fmt::print(stderr, "The drill lacks these volumes, which were removed since: {}.\n",
             fmt::join(snapshot.removed_volumes, ", "));
}

// A promotion that went back may be repeated, to finish it, but it cannot go anywhere else.
Status check_same_point(const wire::Epoch& epoch, const inspect::PointName& at) {
  const Nanos* time = std::get_if<Nanos>(&at);
  const bool is_same = time != nullptr
                           ? epoch.back_to_from_unix_ms() <= *time / 1ms &&
                                 *time / 1ms <= epoch.back_to_until_unix_ms()
                           : at == inspect::PointName{inspect::CutNumber{epoch.back_to().number()}};
  if (is_same) return {};
  return fail(
      "nothing was changed: site {0} was already promoted at cut {1}, "
      "so it cannot go back to {2}. If that promotion has not ended, finish it with --at {1}",
      epoch.source_site(), epoch.back_to().number(), inspect::format_point_name(at));
}

DrillStatus inspect(Session& session, SiteDrill& drill) {
  const auto status = session.await<DrillStatus>([&](auto done) { drill.inspect(done); });
  for (const std::string& problem : status.problems) fmt::print(stderr, "{}\n", problem);
  report() = {{"running", !status.node_of.empty()},
              {"written_bytes", status.written_bytes},
              {"problems", status.problems}};
  return status;
}

void print_exports(const Session& session, const DrillStatus& drill) {
  const config::Config& config = session.config();
  std::set<std::string> removed;
  for (const auto& gone : inspect::removed_since(config, session.edition(), drill.point)) {
    fmt::print(stderr, "The drill is not whole: {}.\n", inspect::describe_removal(gone));
    removed.insert(gone.first);
  }
  report()["removed_volumes"] = removed;
  report()["point"] = json_of(drill.point);
  Json& all = report()["exports"] = Json::array();
  for (const auto& [shard, node] : drill.node_of) {
    for (const config::Volume& volume : config.shards.at(shard).volumes) {
      if (drill.lacking_volumes.contains(volume.name)) continue;
      if (drill.later_volumes.contains(volume.name)) {
        fmt::print(stderr, "The drill lacks volume {}, which its cut does not hold whole.\n",
                   volume.name);
        continue;
      }
      const auto name = drill.export_name(shard, volume.name);
      const std::string uri = uri_of(config, config.nodes.at(node), name);
      if (!speaks_json()) fmt::print("{} {}\n", volume.name, uri);
      all.push_back({{"export", name},
                     {"uri", uri},
                     {"volume", volume.name},
                     {"database", volume.database},
                     {"shard", shard},
                     {"node", node},
                     {"host", config.nodes.at(node).address.host}});
    }
  }
}

Status list(Session& session, SiteDrill& drill, const DrillOptions& /*options*/) {
  const DrillStatus status = inspect(session, drill);
  if (status.node_of.empty()) return fail("no drill is running where nodes answer");
  print_exports(session, status);
  return status.is_whole ? Status{} : fail("the drill does not run on every shard of its cut");
}

Status start(Session& session, SiteDrill& drill, const DrillOptions& options) {
  std::optional<inspect::PointName> at;
  if (options.at) {
    const auto parsed = inspect::parse_point_name(*options.at, session.env().clock.wall());
    TRY(parsed);
    at = *parsed;
    fmt::print(stderr, "Reading the history back to {}...\n", inspect::format_point_name(*at));
  }
  const auto in_use = session.look_at(session.site()).fitness.exports_in_use;
  if (!options.yes && !in_use.empty()) {
    drill.forbid_replacing(
        {"nothing was changed: another drill is running, and has clients. Stop them, or add --yes" +
             status::list_exports(in_use),
         admin::kNeedsYes});
  }
  if (options.yes) drill.do_without_etcd();
  std::optional<history::SnapshotStatus> original;
  if (options.snapshot) {
    inspect::SiteSnapshots site(session.env(), session.config(), session.site());
    const auto found = session.await<history::SnapshotList>([&](auto done) { site.list(done); })
                           .find(*options.snapshot);
    TRY(found);
    original = *found;
  }
  const auto status = session.await<Result<DrillStatus>>(
      [&](auto done) { original ? drill.start_from(*original, done) : drill.start(at, done); });
  if (!status && status.error().code == EOWNERDEAD)
    return admin::needs_yes("{}", status.error().message);
  TRY(status);
  print_exports(session, *status);
  fmt::print(stderr, "A drill is running at {}. What is written to it will be thrown away.\n",
             describe(session.config(), *status));
  for (const auto& [name, shard] : session.config().shards) {
    if (status->node_of.contains(name) || original) continue;
    const auto volumes = status::volumes_of(session.config(), {name});
    fmt::print(stderr, "That cut lacks shard {}, and so all or part of these databases: {}.\n",
               name, fmt::join(status::databases_with(session.config(), volumes), ", "));
  }
  if (!status->lacking_volumes.empty() && !original) {
    fmt::print(stderr, "The history no longer has that cut of these databases: {}.\n",
               fmt::join(status::databases_with(session.config(), status->lacking_volumes), ", "));
  }
  if (original) mention_what_is_gone(*original);
  if (at) mention_partial_point(status->partial_points, status->point, *at);
  return {};
}

Status stop(Session& session, SiteDrill& drill, const DrillOptions& options) {
  const DrillStatus status = inspect(session, drill);
  if (status.written_bytes != 0) {
    fmt::print("Stopping the drill discards the {} that were written to it.\n",
               config::format_size(status.written_bytes));
  }
  for (const std::string& node : status.silent_runners) {
    fmt::print("Stopping the drill gives up whatever was written to it on {}.\n", node);
  }
  if ((status.written_bytes != 0 || !status.silent_runners.empty()) && !options.yes) {
    return admin::needs_yes("nothing was changed: add --yes to stop the drill");
  }
  TRY(session.await<Status>([&](auto done) { drill.stop(options.yes, done); }));
  if (status.silent_copies != 0) {
    return fail("{} copies did not answer, and may still run a drill: run this again later",
                status.silent_copies);
  }
  report()["running"] = false;
  fmt::print("{}\n", status.node_of.empty() ? "No drill is running." : "The drill has stopped.");
  return {};
}

Status show(Session& session, SiteDrill& drill, const DrillOptions& /*options*/) {
  const DrillStatus status = inspect(session, drill);
  report().update({{"point", status.node_of.empty() ? Json() : json_of(status.point)},
                   {"used_bytes", status.used_bytes},
                   {"history_bytes", status.history_bytes},
                   {"points", Json::array()},
                   {"partial_points", Json::array()}});
  if (!status.node_of.empty()) {
    fmt::print("A drill is running at {}, on {} of {} shards: {} written, {} of disk used.\n",
               describe(session.config(), status), status.node_of.size(),
               session.config().shards.size(), config::format_size(status.written_bytes),
               config::format_size(status.used_bytes));
  } else {
    fmt::print("No drill is running{}.\n", status.silent_copies == 0 ? "" : " where nodes answer");
  }
  fmt::print("The history takes {}, and every shard can go back to {} points.\n",
             config::format_size(status.history_bytes), status.points.size());
  for (const auto& point : status.points) {
    report()["points"].push_back(json_of(point));
    fmt::print("{} cut {}\n", inspect::format_moment(point.unix_ms() * 1ms), point.cut().number());
  }
  for (const auto& point : status.partial_points) {
    std::vector<std::string> lacking;
    for (const auto& [name, shard] : session.config().shards) {
      if (!inspect::has_shard(point, name)) lacking.push_back(name);
    }
    std::ranges::copy(
        status::databases_with(session.config(), {point.evicted().begin(), point.evicted().end()}),
        std::back_inserter(lacking));
    report()["partial_points"].emplace_back(json_of(point))["without"] = lacking;
    fmt::print("Only for a drill: {}, without {}\n", describe(point), status::name_a_few(lacking));
  }
  return {};
}

}  // namespace

Result<inspect::Reservation> reserve_point(Session& session, SiteDrill& drill,
                                           const std::string& at, bool is_pledge,
                                           const std::function<Status()>& check_promotable) {
  const auto name = inspect::parse_point_name(at, session.env().clock.wall());
  TRY(name);
  const wire::SiteRecord record = session.desk().ask(session.site()).highest;
  if (wire::role_of(record, session.site()) == wire::Role::kSource) {
    if (!record.epoch().has_back_to()) {
      return fail("site {} is already the source, and only a standby can go back", session.site());
    }
    TRY(check_same_point(record.epoch(), *name));
    fmt::print("Site {} was already promoted, at cut {}.\n", session.site(),
               record.epoch().back_to().number());
    return inspect::Reservation{};
  }
  if (is_pledge) TRY(check_promotable());
  fmt::print(stderr, "Checking the history back to {}...\n", inspect::format_point_name(*name));
  const auto past = session.await<Result<inspect::Reservation>>(
      [&](auto done) { drill.reserve(*name, is_pledge, done); });
  TRY(past);
  report()["back_to"] = json_of(past->point);
  fmt::print(
      "Site {} goes back to {}.\nPromoting it there discards every point, snapshot and write "
      "since: "
      "those of the last {}.\nSite {} will be fenced, and refuse writes.\n",
      session.site(), describe(past->point),
      config::format_duration(session.env().clock.wall() - past->point.unix_ms() * 1ms),
      record.epoch().source_site());
  std::fflush(stdout);
  mention_partial_point(past->partial_points, past->point, *name);
  return past;
}

void add_drill_commands(CLI::App& app) {
  auto options = std::make_shared<DrillOptions>();
  CLI::App& group = *app.add_subcommand("drill", "Rehearse on throw-away exports at the standby");
  group.require_subcommand(1);
  auto add = [&](const std::string& name, const std::string& description, auto act) -> CLI::App& {
    return add_site_command(group, name, description, [=](const Invocation& invocation) -> Status {
      const auto session = Session::open(invocation);
      TRY(session);
      SiteDrill drill((*session)->env(), (*session)->config(), invocation.site);
      return act(**session, drill, *options);
    });
  };
  CLI::App& starting = add(
      "start", "Export the committed cut, writable, and list each volume with its NBD URI", start);
  starting.add_flag(
      "--yes", options->yes,
      "Replace another drill even if it has clients, and start though a silent node may have one");
  CLI::Option* at = starting.add_option("--at", options->at, kAtHelp);
  starting.add_option("--snapshot", options->snapshot, "Clone this snapshot")->excludes(at);
  add("exports", "List the running drill's volumes, whatever its cut", list);
  add("stop", "End the drill", stop)
      .add_flag("--yes", options->yes, "Discard what was written to it");
  add("status", "Show the drill, and the times that the site can go back to", show);
}

}  // namespace tidemark::cli
