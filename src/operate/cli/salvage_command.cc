#include <ranges>

#include "base/zeroes.h"
#include "cli/command.h"
#include "cli/long_run.h"
#include "cli/output.h"
#include "cli/salvage_folder.h"
#include "inspect/divergence.h"
#include "rejoin/salvage_reader.h"
#include "status/added_since.h"
#include "status/orders.h"

namespace tidemark::cli {
namespace {

using Outputs = std::map<std::string, ShardOutput>;  // By shard.

Status export_uncommitted(Session& session, const std::string& node,
                          const status::SiteStatus& promoted, const config::Shard& shard,
                          ShardOutput& output) {
  const Ticker ticker(session.env().loop, [&] {
    fmt::print(stderr, "{}: {} so far\n", shard.name, config::format_size(output.bytes()));
  });
  TRY(rejoin::read_salvage(
      session.env(), session.waiter(), node, promoted, shard,
      [&](const auto& piece, ByteView data) { return output.add(piece, data); }));
  return output.finish();
}

// For writes that no backlog lists: it was lost, or a promotion went back over them.
Status export_differences(Session& session, const std::map<std::string, std::string>& node_of_shard,
                          const status::SiteStatus& source, Outputs& outputs) {
  std::vector<inspect::Divergence::Pair> pairs;
  for (const std::string& shard : std::views::keys(outputs)) {
    pairs.push_back({shard, node_of_shard.at(shard), source.node_of_shard.at(shard)});
  }
  auto save = [&](const std::string& shard, const inspect::Finding& found) {
    const bool is_zero = is_zeroes(found.content);
    return outputs.at(shard).add({{volume_id(found.volume), found.offset, found.length}, is_zero},
                                 is_zero ? ByteView{} : ByteView{found.content});
  };
  auto finish = [&](const std::string& shard) { return outputs.at(shard).finish(); };
  std::optional<inspect::Divergence> divergence;
  const Ticker ticker(session.env().loop, [&, forecast = Forecast()]() mutable {
    fmt::print(stderr, "{:.1f}% compared{}\n", 100 * divergence->share(),
               forecast.time_left(divergence->share(), session.env().clock.steady()));
  });
  return session.await<Status>([&](auto done) {
    divergence.emplace(session.env(), session.config(), pairs,
                       inspect::Divergence::Events{save, finish, done});
  });
}

// For shards whose owners cannot give their writes. Gives those that have another copy to read.
Result<std::vector<std::string>> export_local_copies(Session& session,
                                                     const status::SiteStatus& promoted,
                                                     const std::string& root,
                                                     const std::vector<std::string>& shards) {
  const status::Answers running = session.desk().ask(session.site());
  std::map<std::string, std::string> node_of_shard;
  std::map<std::string, ShardFolder> folders;
  std::vector<std::string> exported;
  Outputs outputs;
  for (const std::string& name : shards) {
    const config::Shard& shard = session.config().shards.at(name);
    for (const std::string& node : session.config().copies_of(shard, session.site())) {
      if (!running.nodes.contains(node) || !promoted.serving_shards.contains(name)) continue;
      const auto from = rejoin::ask_about_disk(session.env(), session.waiter(), node, name);
      if (!from || !from->is_other_copy || !node_of_shard.emplace(name, node).second) continue;
      exported.push_back(name);
      const ShardFolder& folder =
          folders.try_emplace(name, session.env().disk, root, shard, *from).first->second;
      if (folder.is_done()) continue;
      auto output = ShardOutput::create(folder);
      TRY(output);
      outputs.emplace(name, std::move(*output));
    }
  }
  if (!outputs.empty()) TRY(export_differences(session, node_of_shard, promoted, outputs));
  return exported;
}

std::vector<std::string> half_rolled_back_volumes(const status::Answers& answers) {
  std::set<std::string> names;
  for (const admin::proto::NodeStatus& node : std::views::values(answers.nodes)) {
    for (const admin::proto::ShardStatus& shard : node.shards()) {
      for (const auto& [volume, text] : shard.half_rolled_back()) names.insert(volume);
    }
  }
  return {names.begin(), names.end()};
}

Status salvage(const Invocation& invocation, const std::string& out) {
  const auto opened = Session::open(invocation);
  TRY(opened);
  Session& session = **opened;
  status::Survey survey = session.survey();
  const status::SiteStatus status = session.look_once_fenced(survey);
  if (status.role != wire::Role::kDeposed) {
    return fail("only a deposed site has writes to salvage, and {} is not known to be one{}",
                invocation.site, causes_of(status));
  }
  env::Disk& disk = session.env().disk;
  const std::string root =
      fmt::format("{}/{}-epoch-{}", out, invocation.site, status.epoch.number() - 1);
  const auto lock = claim_salvage_folder(disk, root, session.config().group, status.epoch);
  TRY(lock);
  const status::SiteStatus promoted = session.look_at(status.epoch.source_site());
  const status::Answers answers = session.desk().ask(invocation.site);
  const std::set<std::string> added =
      status::shards_added_since(session.config(), invocation.site, answers);
  std::map<std::string, ShardFolder> folders;
  std::vector<std::string> missing;
  std::vector<std::string> unserved;
  std::vector<std::string> on_lost_disks;
  Outputs to_compare;
  for (const auto& [name, shard] : session.config().shards) {
    if (!status.node_of_shard.contains(name)) {
      if (!added.contains(name) || !promoted.serving_shards.contains(name)) missing.push_back(name);
      continue;
    }
    const std::string& node = status.node_of_shard.at(name);
    const auto from = rejoin::ask_about_disk(session.env(), session.waiter(), node, name);
    TRY(from);
    if (from->is_lost) on_lost_disks.push_back(name);
    const ShardFolder& folder = folders.try_emplace(name, disk, root, shard, *from).first->second;
    if (folder.is_done()) continue;
    // Until it serves, it may not have gone back to its cut yet.
    const bool is_served = promoted.serving_shards.contains(name);
    if (promoted.epoch.number() != status.epoch.number() ||
        (!is_served && !promoted.parent_positions.contains(name))) {
      unserved.push_back(name);
      continue;
    }
    auto output = ShardOutput::create(folder);
    TRY(output);
    if (!status.epoch.has_back_to()) {
      const Status listed = export_uncommitted(session, node, promoted, shard, *output);
      if (listed) continue;
      if (listed.error().code != rejoin::kWritesUnlisted) return listed;
      if (!is_served) {
        unserved.push_back(name);
        continue;
      }
      fmt::print(stderr, "{}, so all that differs from site {} is exported\n",
                 listed.error().message, status.epoch.source_site());
    }
    to_compare.emplace(name, std::move(*output));
  }
  if (!to_compare.empty()) {
    TRY(export_differences(session, status.node_of_shard, promoted, to_compare));
  }
  std::vector<std::string> without_owner = missing;
  without_owner.insert(without_owner.end(), on_lost_disks.begin(), on_lost_disks.end());
  Result<std::vector<std::string>> from_copies;
  if (!without_owner.empty() && promoted.epoch.number() == status.epoch.number()) {
    from_copies = export_local_copies(session, promoted, root, without_owner);
  }
  TRY(from_copies);
  if (!from_copies->empty()) {
    fmt::print(
        "All in which the local copies of {} differ from {} is in {}/SHARD.local-copy. A local "
        "copy "
        "may lack its owner's last writes.\n",
        status::name_a_few(*from_copies), promoted.site, root);
  }
  std::vector<std::string> damaged;
  for (const auto& [name, folder] : folders) {
    if (folder.has_lost_writes()) damaged.push_back(name);
  }
  const std::vector<std::string> mixed = half_rolled_back_volumes(answers);
  if (!mixed.empty()) {
    fmt::print("A rollback of {} was under way, so those files mix two moments.\n",
               status::name_a_few(mixed));
  }
  report() = {{"folder", root},
              {"half_rolled_back_volumes", mixed},
              {"unserved_shards", unserved},
              {"missing_shards", missing},
              {"shards_on_lost_disks", on_lost_disks},
              {"shards_from_local_copies", *from_copies},
              {"damaged_shards", damaged}};
  if (!unserved.empty()) {
    return fail(
        "only site {} can tell which writes of {} it lacks, and it does not serve them: run this "
        "again once it does{}",
        promoted.site, status::name_a_few(unserved), causes_of(promoted));
  }
  if (!missing.empty()) {
    return fail(
        "no node is ready to give the writes of {}: start them, and run this again. A node that "
        "already runs on a new disk has none to give{}",
        status::name_a_few(missing), causes_of(status));
  }
  TRY(session.check_nothing_is_left_out(invocation.site));
  if (!on_lost_disks.empty()) {
    return fail(
        "the disks of {} are old or empty, or another node may have taken over from them, so "
        "writes may be missing. What they hold is in {}/SHARD.lost-disk, beside the other shards' "
        "writes. Start the site's other nodes, put back the right disks if they exist, and run "
        "this again",
        status::name_a_few(on_lost_disks), root);
  }
  if (!damaged.empty()) {
    return fail(
        "bad blocks have lost writes of {}: see the lines that end in \"lost\". All others that {} "
        "lacks are in {}",
        status::name_a_few(damaged), promoted.site, root);
  }
  fmt::print("The writes that {} lacks are in {}.\n", status.epoch.source_site(), root);
  return {};
}

}  // namespace

void add_salvage_command(CLI::App& app) {
  auto out = std::make_shared<std::string>("salvage");
  add_site_command(app, "salvage",
                   "Export the writes of a deposed site that the promoted one lacks",
                   [out](const Invocation& invocation) { return salvage(invocation, *out); })
      .add_option("--out", *out, "The folder to write into")
      ->capture_default_str();
}

}  // namespace tidemark::cli
