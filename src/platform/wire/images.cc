#include "wire/images.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "base/rules.h"
#include "wire/pack.h"

namespace tidemark::wire {
namespace {

using Ids = google::protobuf::RepeatedField<std::uint64_t>;
using Partings = google::protobuf::RepeatedPtrField<Parting>;

std::uint64_t number_of(const Parting& parting) { return parting.cut().number(); }

bool has(const Ids& ids, std::uint64_t id) { return std::ranges::binary_search(ids, id); }

void insert(Ids& ids, std::uint64_t id) {
  if (has(ids, id)) return;
  ids.Add(id);
  std::sort(ids.begin(), ids.end());
}

void erase_if(Ids& ids, auto is_unwanted) {
  ids.erase(std::remove_if(ids.begin(), ids.end(), is_unwanted), ids.end());
}

bool covers(const SiteRecord& record, const Database& database) {
  return std::ranges::all_of(database.shards, [&](ShardId shard) {
    return has(record.members().shards(), std::to_underlying(shard));
  });
}

const Parting* parting_of(const SiteRecord& record, const Database& database) {
  for (const Parting& parting : record.members().partings()) {
    auto is_listed = [&](VolumeId volume) { return lists(parting, volume); };
    if (std::ranges::any_of(database.volumes, is_listed)) return &parting;
  }
  return nullptr;
}

void settle_whole(const SiteRecord& before, Members& members) {
  if (!members.has_whole()) return;
  Whole& whole = *members.mutable_whole();
  for (const std::uint64_t shard : members.shards()) {
    if (!has(before.members().shards(), shard) && !has(whole.left_behind(), shard)) {
      insert(*whole.mutable_newcomers(), shard);
    }
  }
  erase_if(*whole.mutable_left_behind(), [&](auto shard) { return has(members.shards(), shard); });
  auto& last_cuts = *whole.mutable_last_cuts();
  for (auto one = last_cuts.begin(); one != last_cuts.end();) {
    one = has(whole.left_behind(), one->first) ? std::next(one) : last_cuts.erase(one);
  }
  if (whole.left_behind().empty()) members.clear_whole();
}

// Keeps them oldest first, with one for each cut.
void add(Partings& partings, const Parting& more) {
  auto same = std::ranges::find(partings, more.cut().number(), number_of);
  Parting& parting = same == partings.end() ? *partings.Add() : *same;
  *parting.mutable_cut() = more.cut();
  auto unite = [](auto& ids, const auto& others) {
    std::set<std::uint32_t> all(ids.begin(), ids.end());
    all.insert(others.begin(), others.end());
    ids.Assign(all.begin(), all.end());
  };
  unite(*parting.mutable_volumes(), more.volumes());
  unite(*parting.mutable_later(), more.later());
  std::ranges::sort(partings, {}, number_of);
}

// Only a shard that had a part in it keeps that cut.
bool is_kept_on(ShardId shard, const Parting& parting, const std::vector<Database>& databases) {
  return std::ranges::any_of(databases, [&](const Database& database) {
    return std::ranges::any_of(database.shard_of, [&](const auto& place) {
      return place.second == shard && lists(parting, place.first) &&
             !is_later(parting, place.first);
    });
  });
}

// None if the database has gained a volume that may have had content then, on a shard which does
// not keep that cut. No cut has all of it in that case.
std::optional<Parting> part_at(const CutName& cut, const Database& database,
                               const std::vector<Database>& databases, const SiteRecord& before) {
  const Parting* known = parting_of(before, database);
  Parting parting;
  *parting.mutable_cut() = cut;
  for (const VolumeId volume : database.volumes) {
    parting.add_volumes(std::to_underlying(volume));
    const auto added = database.added_after.find(volume);
    if (added != database.added_after.end() &&
        added->second >= std::pair(before.epoch().number(), cut.number()) &&
        rule_holds("a-later-volume-was-blank")) {
      parting.add_later(std::to_underlying(volume));
    } else if (known != nullptr && !lists(*known, volume) &&
               !is_kept_on(database.shard_of.at(volume), *known, databases)) {
      return std::nullopt;
    }
  }
  return parting;
}

Partings partings_of(const SiteRecord& before, const std::vector<Database>& databases,
                     const SiteRecord& next) {
  Partings partings;
  for (const Database& database : databases) {
    if (covers(next, database)) continue;
    const Parting* known = parting_of(before, database);
    if (known == nullptr && !covers(before, database)) continue;
    const CutName& cut = known != nullptr ? known->cut() : before.committed();
    if (cut.number() == 0) continue;
    if (const auto parting = part_at(cut, database, databases, before)) add(partings, *parting);
  }
  return partings;
}

void raise_version(SiteRecord& record) {
  record.mutable_members()->set_version(record.members().version() + 1);
}

}  // namespace

bool lists(const Parting& parting, VolumeId volume) {
  return std::ranges::binary_search(parting.volumes(), std::to_underlying(volume));
}

bool is_later(const Parting& parting, VolumeId volume) {
  return std::ranges::binary_search(parting.later(), std::to_underlying(volume));
}

bool is_left_behind(const SiteRecord& record, ShardId shard) {
  return has(record.members().whole().left_behind(), std::to_underlying(shard));
}

std::uint64_t last_cut_of(const SiteRecord& record, ShardId shard) {
  const auto& last_cuts = record.members().whole().last_cuts();
  const auto found = last_cuts.find(std::to_underlying(shard));
  return found != last_cuts.end() && is_left_behind(record, shard) ? found->second
                                                                   : record.committed().number();
}

std::uint64_t last_commit_with(const SiteRecord& record, std::string_view shard) {
  const ShardId id = shard_id(shard);
  if (is_member(record, shard) || is_left_behind(record, id)) return last_cut_of(record, id);
  const auto& detached = record.members().detached_after();
  const auto found = detached.find(std::to_underlying(id));
  return found == detached.end() ? 0 : found->second;
}

SiteRecord as_whole(SiteRecord record) {
  if (!has_two_images(record)) return record;
  Members& members = *record.mutable_members();
  const Whole whole = members.whole();
  members.clear_whole();
  *record.mutable_committed() = whole.cut();
  for (const std::uint64_t shard : whole.left_behind()) insert(*members.mutable_shards(), shard);
  erase_if(*members.mutable_shards(), [&](auto shard) { return has(whole.newcomers(), shard); });
  auto& partings = *members.mutable_partings();
  while (!partings.empty() && partings.rbegin()->cut().number() > whole.cut().number()) {
    partings.RemoveLast();
  }
  for (const Parting& parting : whole.partings()) add(partings, parting);
  return record;
}

std::vector<Parting> cuts_to_keep(const SiteRecord& record) {
  const Members& members = record.members();
  Partings partings = members.partings();
  for (const Parting& parting : members.whole().partings()) add(partings, parting);
  std::vector<Parting> cuts(partings.begin(), partings.end());
  if (!members.has_whole() || !rule_holds("keep-the-whole-image")) return cuts;
  const CutName& whole = members.whole().cut();
  std::erase_if(cuts, [&](const Parting& one) { return cut_of(one.cut()) == cut_of(whole); });
  *cuts.emplace_back().mutable_cut() = whole;
  std::ranges::sort(cuts, {}, number_of);
  return cuts;
}

std::vector<Parting> cuts_to_return_to(const Epoch& epoch) {
  std::vector<Parting> cuts;
  if (epoch.has_newest_cut()) *cuts.emplace_back().mutable_cut() = epoch.parent_cut();
  cuts.insert(cuts.end(), epoch.partings().rbegin(), epoch.partings().rend());
  return cuts;
}

void leave_behind(SiteRecord& record, ShardId shard) {
  Whole& whole = *record.mutable_members()->mutable_whole();
  if (!whole.has_cut()) *whole.mutable_cut() = record.committed();
  insert(*whole.mutable_left_behind(), std::to_underlying(shard));
  (*whole.mutable_last_cuts())[std::to_underlying(shard)] = record.committed().number();
  remove_member(record, shard);
}

void give_up_on(SiteRecord& record, ShardId shard) {
  if (!is_left_behind(record, shard)) return;
  erase_if(*record.mutable_members()->mutable_whole()->mutable_left_behind(),
           [&](auto id) { return id == std::to_underlying(shard); });
  raise_version(record);
}

void remember_detached(const SiteRecord& before, const std::set<std::string>& shards,
                       SiteRecord& next) {
  std::map<std::uint64_t, std::uint64_t> wanted;
  for (const std::string& shard : shards) {
    if (is_member(next, shard) || is_left_behind(next, shard_id(shard))) continue;
    const std::uint64_t last = last_commit_with(before, shard);
    if (last != 0 && rule_holds("remember-a-detached-shards-cut")) {
      wanted[std::to_underlying(shard_id(shard))] = last;
    }
  }
  const auto& noted = next.members().detached_after();
  if (wanted == decltype(wanted)(noted.begin(), noted.end())) return;
  *next.mutable_members()->mutable_detached_after() = {wanted.begin(), wanted.end()};
  raise_version(next);
}

void settle_images(const SiteRecord& before, const std::vector<Database>& databases,
                   SiteRecord& next) {
  const bool has_same_members = next.members().version() == before.members().version();
  // With a later cut, the partings forget a database that has left the config.
  const bool has_partings =
      !next.members().partings().empty() || !next.members().whole().partings().empty();
  const bool may_be_outdated =
      has_partings && next.committed().number() > before.committed().number();
  if (has_same_members && !may_be_outdated) return;
  settle_whole(before, *next.mutable_members());
  if (!rule_holds("keep-each-parted-database")) return;
  Members& members = *next.mutable_members();
  *members.mutable_partings() = partings_of(before, databases, next);
  if (!members.has_whole()) return;
  *members.mutable_whole()->mutable_partings() =
      partings_of(as_whole(before), databases, as_whole(next));
}

}  // namespace tidemark::wire
