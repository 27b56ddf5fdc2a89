#include <fmt/ranges.h>

#include "access/lock_guard.h"
#include "cli/decree.h"
#include "cli/drill_command.h"
#include "cli/output.h"
#include "config/quantity.h"
#include "inspect/removed_volumes.h"
#include "inspect/site_snapshots.h"
#include "pki/named_key.h"
#include "undo/protocol.h"

namespace tidemark::cli {
namespace {

using history::SnapshotList;
using history::SnapshotStatus;
using inspect::SiteSnapshots;

constexpr Nanos kLongestKeep = 36'500 * 24h;

struct SnapshotOptions {
  std::string name;
  std::set<std::string> databases;
  std::optional<std::string> at;
  std::optional<std::string> keep;
  std::optional<std::string> lock;
  std::optional<std::string> since;
  bool keeps_changes = false;
  bool may_be_partial = false;
  bool is_expendable = false;
  pki::Subject key;  // The command's own.
};

std::string date_of(std::int64_t unix_ms) { return inspect::format_moment(unix_ms * 1ms); }

std::string end_of(const SnapshotStatus& status) {
  return date_of(status.about.created_unix_ms() + status.about.keep_ms());
}

std::string end_of_lock(const SnapshotStatus& status) {
  return date_of(status.about.created_unix_ms() + status.about.lock_ms());
}

// Of these databases, or of all that it was made of.
Status check_whole(const Session& session, const SnapshotStatus& status,
                   const std::set<std::string>& databases = {}) {
  TRY(status.check_readable(session.config(), databases));
  for (const auto& gone :
       inspect::removed_since(session.config(), session.edition(), status.about.point())) {
    if (std::ranges::count(status.about.databases(), gone.second) == 0) continue;
    if (!databases.empty() && !databases.contains(gone.second)) continue;
    return fail("snapshot {} is not whole: {}", status.about.name(),
                inspect::describe_removal(gone));
  }
  return {};
}

std::vector<std::string> problems_of(const Session& session, SnapshotStatus status) {
  std::vector<std::string> problems;
  status.about.clear_keeps_only_changes();
  if (const Status whole = check_whole(session, status); !whole) {
    problems.push_back(whole.error().message);
  }
  if (status.about.is_unconfirmed() && !status.about.is_being_made()) {
    problems.push_back(fmt::format("the command that made snapshot {} was interrupted: repeat it",
                                   status.about.name()));
  }
  if (!status.shards_on_one_copy.empty()) {
    problems.push_back(fmt::format("snapshot {} is on only one copy of {}", status.about.name(),
                                   status::name_a_few(status.shards_on_one_copy)));
  }
  return problems;
}

Json json_of(const Session& session, const SnapshotStatus& status) {
  const history::proto::NamedSnapshot& about = status.about;
  return {{"name", about.name()},
          {"time", date_of(about.point().unix_ms())},
          {"epoch", about.point().epoch()},
          {"cut", about.point().cut().number()},
          {"created", date_of(about.created_unix_ms())},
          {"made_by", or_null(about.made_by())},
          {"expires", about.keep_ms() == 0 ? Json() : Json(end_of(status))},
          {"locked_until", about.is_locked() ? Json(end_of_lock(status)) : Json()},
          {"databases", std::vector(about.databases().begin(), about.databases().end())},
          {"used_bytes", status.bytes},
          {"readable", check_whole(session, status).has_value()},
          {"only_changes", about.keeps_only_changes()},
          {"expendable", about.is_expendable()},
          {"problems", problems_of(session, status)}};
}

void print_line(const Session& session, const SnapshotStatus& status) {
  const history::proto::NamedSnapshot& about = status.about;
  fmt::print("{} {} cut {}, {}{}, kept until {}, {}of {}\n", about.name(),
             date_of(about.point().unix_ms()), about.point().cut().number(),
             about.keeps_only_changes() ? "only its changes, " : "",
             config::format_size(status.bytes), about.keep_ms() == 0 ? "deleted" : end_of(status),
             about.is_locked() ? fmt::format("locked until {}, ", end_of_lock(status)) : "",
             status::name_a_few({about.databases().begin(), about.databases().end()}));
  for (const std::string& problem : problems_of(session, status))
    fmt::print(stderr, "{}\n", problem);
}

Result<Nanos> parse_lock(const Session& session, const SnapshotOptions& options, Nanos keep) {
  if (!options.lock) return 0ns;
  const auto lock = config::parse_duration(*options.lock);
  if (!lock) return fail("--lock: {}", lock.error().message);
  if (const Nanos most = session.config().history.longest_lock; *lock < 1s || *lock > most) {
    return fail("--lock takes from 1s to history.longest_lock, which is {}",
                config::format_duration(most));
  }
  if (keep != 0ns && keep < *lock) return fail("--keep is shorter than --lock");
  if (options.key.role == pki::Role::kBackup)
    return fail("only an operator's key may lock a snapshot");
  return *lock;
}

Status tell_of_lock(Session& session, const SnapshotOptions& options, const SnapshotStatus& made) {
  access::proto::Decree decree;
  decree.set_kind(access::proto::Decree::LOCK);
  decree.set_unix_ms(made.about.created_unix_ms() + made.about.lock_ms());
  for (const std::string& database : options.databases.empty()
                                         ? std::set<std::string>{access::kEveryDatabase}
                                         : options.databases) {
    decree.set_name(database);
    if (const auto told = proclaim(session, decree); !told) {
      return fail(
          "it is locked, but a reload that does not reach this site could remove its "
          "volumes: {}",
          told.error().message);
    }
  }
  return {};
}

Status create(Session& session, SiteSnapshots& site, const SnapshotOptions& options) {
  inspect::SnapshotOrder order{.name = options.name,
                               .databases = options.databases,
                               .needs_a_free_name = true,
                               .may_be_partial = options.may_be_partial,
                               .is_expendable = options.is_expendable};
  if (options.key.role == pki::Role::kBackup) order.backup_key = options.key.name;
  if (options.at) {
    const auto at = inspect::parse_point_name(*options.at, session.env().clock.wall());
    TRY(at);
    order.at = *at;
  }
  if (options.keep) {
    const auto keep = config::parse_duration(*options.keep);
    if (!keep) return fail("--keep: {}", keep.error().message);
    if (*keep < 1s || *keep > kLongestKeep) return fail("--keep takes from 1s to 36500d");
    order.keep = *keep;
  }
  const auto lock = parse_lock(session, options, order.keep);
  TRY(lock);
  order.lock = *lock;
  auto made = session.await<Result<SnapshotStatus>>([&](auto done) { site.create(order, done); });
  TRY(made);
  made->about.set_is_locked(options.lock.has_value());
  report() = json_of(session, *made);
  if (!speaks_json()) print_line(session, *made);
  std::set<std::string> lacking;
  for (const auto& [name, shard] : session.config().shards) {
    for (const config::Volume& volume : shard.volumes) lacking.insert(volume.database);
  }
  if (!options.databases.empty()) lacking = options.databases;
  for (const std::string& database : made->about.databases()) lacking.erase(database);
  if (!lacking.empty()) {  // tidemark-backup reads this line.
    fmt::print(stderr, "It lacks these databases, which were not protected at that cut: {}.\n",
               fmt::join(lacking, ", "));
  }
  return options.lock ? tell_of_lock(session, options, *made) : Status{};
}

Status list(Session& session, SiteSnapshots& site, const SnapshotOptions& /*options*/) {
  const auto listed = session.await<SnapshotList>([&](auto done) { site.list(done); });
  for (const std::string& problem : listed.problems) fmt::print(stderr, "{}\n", problem);
  Json& all = report() = Json::array();
  for (const SnapshotStatus& one : listed.snapshots) {
    speaks_json() ? all.push_back(json_of(session, one)) : print_line(session, one);
  }
  if (listed.silent_shards.empty()) return {};
  return fail("there may be more, since no copy of {} answers", *listed.silent_shards.begin());
}

Result<std::optional<SnapshotStatus>> find_earlier(const SnapshotList& listed,
                                                   const SnapshotStatus& later,
                                                   const std::optional<std::string>& name) {
  if (!name) return std::nullopt;
  const auto earlier = listed.find(*name);
  TRY(earlier);
  if (undo::order_of(earlier->about.point()) <= undo::order_of(later.about.point())) {
    return *earlier;
  }
  return fail("snapshot {} is later than {}", *name, later.about.name());
}

// A copy that lacks the earlier snapshot has no list of changes.
const std::string& choose_node(const std::string& shard, const std::vector<std::string>& nodes,
                               const std::optional<SnapshotStatus>& earlier) {
  if (!earlier) return nodes.front();
  if (const auto holders = earlier->nodes_of.find(shard); holders != earlier->nodes_of.end()) {
    const auto both = std::ranges::find_first_of(nodes, holders->second);
    if (both != nodes.end()) return *both;
  }
  fmt::print(stderr, "No copy of {} has both snapshots, so all of it counts as changed.\n", shard);
  return nodes.front();
}

Status list_exports(Session& session, SiteSnapshots& site, const SnapshotOptions& options) {
  const config::Config& config = session.config();
  const auto listed = session.await<SnapshotList>([&](auto done) { site.list(done); });
  const auto status = listed.find(options.name);
  TRY(status);
  const Status whole = check_whole(session, *status, options.databases);
  if (status->about.keeps_only_changes()) return whole;
  const auto earlier = find_earlier(listed, *status, options.since);
  TRY(earlier);
  Json& all = report() = Json::array();
  for (const auto& [shard, nodes] : status->nodes_of) {
    const config::Node& node = config.nodes.at(choose_node(shard, nodes, *earlier));
    const history::proto::NamedSnapshot about = status->about_on(shard, node.name);
    for (const config::Volume& volume : config.shards.at(shard).volumes) {
      if (!status->sizes.contains(volume.name)) continue;
      if (!options.databases.empty() && !options.databases.contains(volume.database)) continue;
      const std::string name =
          *earlier ? undo::changes_export_name(about, (*earlier)->about, volume.name)
                   : undo::snapshot_export_name(about, volume.name);
      if (!speaks_json()) fmt::print("{} {}\n", volume.name, uri_of(config, node, name));
      all.push_back({{"export", name},
                     {"uri", uri_of(config, node, name)},
                     {"volume", volume.name},
                     {"database", volume.database},
                     {"size_bytes", status->sizes.at(volume.name)},
                     {"shard", shard},
                     {"node", node.name},
                     {"host", node.address.host}});
    }
  }
  return whole;
}

Status remove(Session& session, SiteSnapshots& site, const SnapshotOptions& options) {
  if (options.key.role == pki::Role::kBackup) {  // The nodes would only pass it over.
    const auto found =
        session.await<SnapshotList>([&](auto done) { site.list(done); }).find(options.name);
    if (found && found->about.made_by() != options.key.name) {
      return fail("a backup key ends only its own snapshots, and another has made {}",
                  options.name);
    }
  }
  const auto before = session.await<Result<SnapshotList>>(
      [&](auto done) { site.remove(options.name, options.keeps_changes, done); });
  TRY(before);
  for (const std::string& problem : before->problems) {
    fmt::print(stderr, "{}. It drops its part once it meets the other copy again.\n", problem);
  }
  report() = {{"name", options.name},
              {"only_changes", options.keeps_changes},
              {"problems", before->problems}};
  fmt::print("Snapshot {} is deleted{}.\n", options.name,
             options.keeps_changes ? ", but for the list of what has changed since" : "");
  return {};
}

}  // namespace

void add_snapshot_commands(CLI::App& app) {
  auto options = std::make_shared<SnapshotOptions>();
  CLI::App& group = *app.add_subcommand("snapshot", "Keep and read named cuts at the standby");
  group.require_subcommand(1);
  using Act = Status (*)(Session&, SiteSnapshots&, const SnapshotOptions&);
  auto add = [&](const std::string& name, const std::string& description, Act act) -> CLI::App& {
    auto run = [=](const Invocation& invocation) -> Status {
      const auto session = Session::open(invocation);
      TRY(session);
      options->key = pki::subject_in((*session)->config().tls_dir, invocation.identity)
                         .value_or(pki::Subject());
      SiteSnapshots site((*session)->env(), (*session)->config(), invocation.site);
      return act(**session, site, *options);
    };
    CLI::App& command = add_site_command(group, name, description, run);
    if (act != list) command.add_option("name", options->name, "The snapshot's name")->required();
    return command;
  };
  auto add_databases = [&](CLI::App& command) {
    command.add_option("--database", options->databases, "Only this database. May be repeated")
        ->allow_extra_args(false);
  };
  CLI::App& creating = add("create", "Keep the committed cut under a name", create);
  add_databases(creating);
  CLI::Option* at = creating.add_option("--at", options->at, kAtHelp);
  creating
      .add_flag("--partial", options->may_be_partial,
                "Leave out the databases that the committed cut lacks")
      ->excludes(at);
  creating.add_option("--keep", options->keep, R"(Delete it after this time, such as "30d")");
  creating.add_flag("--expendable", options->is_expendable,
                    "End it early rather than let replication wait for disk space");
  creating.add_option("--lock", options->lock, R"(Let no key end it for this time, such as "30d")")
      ->excludes("--expendable", "--partial");
  add("list", "List the snapshots, oldest first", list);
  CLI::App& exporting =
      add("exports", "List a snapshot's volumes, each with its read-only NBD URI", list_exports);
  add_databases(exporting);
  exporting.add_option("--since", options->since,
                       "Offer the blocks that changed since this snapshot");
  CLI::App& deleting = add("delete", "End a snapshot, and free its space", remove);
  deleting.add_flag("--keep-changes", options->keeps_changes,
                    "Keep just the list of the blocks that have changed since");
  deleting.add_flag("--yes")->description("Has no effect: the name is confirmation enough");
}

}  // namespace tidemark::cli
