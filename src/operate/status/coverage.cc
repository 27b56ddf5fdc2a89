#include "status/coverage.h"

#include <algorithm>

#include "base/life.h"
#include "base/rules.h"
#include "group/withheld.h"
#include "status/problem_code.h"
#include "status/site_status.h"
#include "status/survey.h"
#include "wire/members.h"

namespace tidemark::status {
namespace {

// At a source, the latest news of the standby's members speaks also for shards that have none.
bool is_outside_at_standby(const std::string& name,
                           const std::vector<const admin::proto::ShardStatus*>& shards) {
  const auto latest =
      std::ranges::max_element(shards, {}, &admin::proto::ShardStatus::committed_cut);
  if (latest == shards.end() || (*latest)->committed_cut() == 0) return false;
  const auto& members = (*latest)->standby_members();
  return !members.empty() &&
         !std::ranges::binary_search(members, std::to_underlying(wire::shard_id(name)));
}

}  // namespace

std::set<std::string> volumes_of(const config::Config& config,
                                 const std::vector<std::string>& shards) {
  std::set<std::string> volumes;
  for (const std::string& shard : shards) {
    for (const config::Volume& volume : config.shards.at(shard).volumes)
      volumes.insert(volume.name);
  }
  return volumes;
}

std::vector<std::string> databases_with(const config::Config& config,
                                        const std::set<std::string>& volumes) {
  std::set<std::string> databases;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (volumes.contains(volume.name)) databases.insert(volume.database);
    }
  }
  return {databases.begin(), databases.end()};
}

std::vector<std::string> whole_databases(const config::Config& config,
                                         const std::set<std::string>& volumes,
                                         const DatabaseOf& more) {
  if (volumes.empty() || !rule_holds("never-part-a-database"))
    return {volumes.begin(), volumes.end()};
  DatabaseOf all = rule_holds("withhold-what-the-command-does-not-know") ? more : DatabaseOf{};
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) all[volume.name] = volume.database;
  }
  std::set<std::string> databases;
  for (const auto& [volume, database] : all) {
    if (volumes.contains(volume)) databases.insert(database);
  }
  std::vector<std::string> whole;
  for (const auto& [volume, database] : all) {
    if (databases.contains(database)) whole.push_back(volume);
  }
  return whole;
}

std::vector<std::string> withheld_by(const config::Config& config, const wire::Epoch& epoch) {
  std::set<std::string> named;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (group::was_withheld(epoch, volume)) named.insert(volume.name);
    }
  }
  return whole_databases(config, named);
}

Coverage coverage_of(const config::Config& config, const wire::SiteRecord& record,
                     const std::vector<const admin::proto::ShardStatus*>& shards) {
  std::set<std::string> outside;
  std::set<std::string> unprotected;
  std::set<std::string> unconfirmed;
  std::set<std::string> withheld;
  std::set<std::string> pending;
  std::map<std::string, std::uint64_t> whole_since_cut;
  DatabaseOf database_of;
  for (const admin::proto::ShardStatus* shard : shards) {
    // It speaks of an older image, which no promotion takes for current.
    if (receives(*shard) && !shard->is_in_step() && !shard->is_absent()) continue;
    for (const auto& [volume, cut] : shard->whole_since_cut()) {
      whole_since_cut[volume] = std::max(whole_since_cut[volume], cut);
    }
    database_of.insert(shard->database_of().begin(), shard->database_of().end());
    if (shard->is_outsider()) outside.insert(shard->name());
    unprotected.insert(shard->incomplete_volumes().begin(), shard->incomplete_volumes().end());
    unconfirmed.insert(shard->unconfirmed_volumes().begin(), shard->unconfirmed_volumes().end());
    withheld.insert(shard->withheld_volumes().begin(), shard->withheld_volumes().end());
    pending.insert(shard->pending_volumes().begin(), shard->pending_volumes().end());
  }
  std::set<std::uint64_t> unknown(record.members().shards().begin(),
                                  record.members().shards().end());
  for (const auto& [name, shard] : config.shards) {
    unknown.erase(std::to_underlying(wire::shard_id(name)));
    if (!wire::is_member(record, name) || is_outside_at_standby(name, shards)) outside.insert(name);
  }
  Coverage coverage{.outside_shards = {outside.begin(), outside.end()},
                    .unknown_members = {unknown.begin(), unknown.end()},
                    .withheld_volumes = {withheld.begin(), withheld.end()},
                    .pending_volumes = {pending.begin(), pending.end()},
                    .whole_since_cut = std::move(whole_since_cut),
                    .database_of = std::move(database_of)};
  for (const admin::proto::ShardStatus* shard : shards) {
    coverage.lives.insert(shard->lives().begin(), shard->lives().end());
    coverage.half_rolled_back.insert(shard->half_rolled_back().begin(),
                                     shard->half_rolled_back().end());
    coverage.missing_volumes.insert(shard->missing_volumes().begin(),
                                    shard->missing_volumes().end());
    coverage.half_restored_volumes.insert(shard->half_restored_volumes().begin(),
                                          shard->half_restored_volumes().end());
  }
  unprotected.merge(volumes_of(config, coverage.outside_shards));
  coverage.unprotected_volumes = whole_databases(config, unprotected, coverage.database_of);
  std::ranges::set_difference(whole_databases(config, unconfirmed, coverage.database_of),
                              coverage.unprotected_volumes,
                              std::back_inserter(coverage.unconfirmed_volumes));
  return coverage;
}

std::vector<std::string> Coverage::lacking_at(const config::Config& config,
                                              std::uint64_t cut) const {
  std::set<std::string> lacking(unprotected_volumes.begin(), unprotected_volumes.end());
  for (const auto& [volume, since] : whole_since_cut) {
    if (cut != 0 && cut < since) lacking.insert(volume);
  }
  return whole_databases(config, lacking, database_of);
}

Problems Coverage::problems(bool is_source) const {
  using enum Code;
  Problems lines;
  auto say = [&](Code code, const std::vector<std::string>& who, std::string_view what) {
    if (!who.empty()) lines.push_back({code, fmt::format("{}: {}", name_a_few(who), what)});
  };
  say(kShardDetached, outside_shards,
      "is detached or new, and joins the cuts once its node runs and has caught up");
  say(kUnprotected, unprotected_volumes,
      "is not protected: the standby's image lacks all or part of its database");
  say(kUnprotected, unconfirmed_volumes,
      "it is unknown whether the standby has it, as that has not answered");
  say(kWithheld, withheld_volumes,
      "is withheld, as a promoted cut lacked it: see `tidemark attach`");
  std::vector<std::string> mixed = withheld_volumes;
  std::erase_if(mixed, [&](const std::string& volume) {
    return !lives.contains(volume) || !lives.at(volume).ends_with(kMixedLife);
  });
  say(kWithheld, mixed,
      "lost some of a carry-back with a disk: its database may be part old and part new");
  std::map<std::string, std::vector<std::string>> by_way_out;
  for (const auto& [volume, way_out] : half_rolled_back) {
    if (!half_restored_volumes.contains(volume)) by_way_out[way_out].push_back(volume);
  }
  for (const auto& [way_out, volumes] : by_way_out) {
    say(kRestoreUnfinished, volumes, "is half rolled back: " + way_out);
  }
  say(kConfigNotApplied, pending_volumes,
      is_source ? "is not served as configured: run `tidemark reload`"
                : "is not protected as configured: the image is older than that");
  if (!unknown_members.empty()) {
    lines.push_back({kConfigNotApplied,
                     fmt::format("the cuts cover {} shards that this config lacks: use the nodes' "
                                 "file, or remove them with `tidemark reload --yes`",
                                 unknown_members.size())});
  }
  return lines;
}

}  // namespace tidemark::status
