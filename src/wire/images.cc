#include "wire/images.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/rules.h"
#include "wire/pack.h"

namespace tidemark::wire {
namespace {

using Ids = google::protobuf::RepeatedField<std::uint64_t>;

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

const CutName* parted_at(const SiteRecord& record, const Database& database) {
  for (const Parting& parting : record.members().partings()) {
    auto is_listed = [&](VolumeId volume) { return lists(parting, volume); };
    if (std::ranges::any_of(database.volumes, is_listed)) return &parting.cut();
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

void settle_partings(const SiteRecord& before, const std::vector<Database>& databases,
                     SiteRecord& next) {
  std::map<std::uint64_t, Parting> partings;
  for (const Database& database : databases) {
    if (covers(next, database)) continue;
    const CutName* cut = parted_at(before, database);
    if (cut == nullptr && covers(before, database)) cut = &before.committed();
    if (cut == nullptr || cut->number() == 0) continue;
    Parting& parting = partings[cut->number()];
    *parting.mutable_cut() = *cut;
    for (const VolumeId volume : database.volumes) parting.add_volumes(std::to_underlying(volume));
  }
  next.mutable_members()->clear_partings();
  for (auto& [number, parting] : partings) {
    std::sort(parting.mutable_volumes()->begin(), parting.mutable_volumes()->end());
    *next.mutable_members()->add_partings() = std::move(parting);
  }
}

void raise_version(SiteRecord& record) {
  record.mutable_members()->set_version(record.members().version() + 1);
}

}  // namespace

bool lists(const Parting& parting, VolumeId volume) {
  return std::ranges::binary_search(parting.volumes(), std::to_underlying(volume));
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
  return record;
}

std::vector<Parting> cuts_to_keep(const SiteRecord& record) {
  const Members& members = record.members();
  std::vector<Parting> cuts(members.partings().begin(), members.partings().end());
  if (!members.has_whole() || !rule_holds("keep-the-whole-image")) return cuts;
  const CutName& whole = members.whole().cut();
  std::erase_if(cuts, [&](const Parting& one) { return cut_of(one.cut()) == cut_of(whole); });
  *cuts.emplace_back().mutable_cut() = whole;
  std::ranges::sort(cuts, {}, [](const Parting& one) { return one.cut().number(); });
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

void settle_images(const SiteRecord& before, const std::vector<Database>& databases,
                   SiteRecord& next) {
  const bool has_same_members = next.members().version() == before.members().version();
  // With a later cut, the partings forget a database that has left the config.
  const bool may_be_outdated =
      !next.members().partings().empty() && next.committed().number() > before.committed().number();
  if (has_same_members && !may_be_outdated) return;
  settle_whole(before, *next.mutable_members());
  if (rule_holds("keep-each-parted-database")) settle_partings(before, databases, next);
}

}  // namespace tidemark::wire
