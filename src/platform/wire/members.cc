#include "wire/members.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/ids.h"

namespace tidemark::wire {

ShardId shard_id(std::string_view name) { return ShardId{XXH64(name.data(), name.size(), 0)}; }

bool is_member(const SiteRecord& record, std::string_view shard) {
  if (record.members().version() == 0) return began_with(record.epoch(), shard);
  return std::ranges::binary_search(record.members().shards(), std::to_underlying(shard_id(shard)));
}

bool began_with(const Epoch& epoch, std::string_view shard) {
  return epoch.members().empty() ||
         std::ranges::binary_search(epoch.members(), std::to_underlying(shard_id(shard)));
}

bool withholds(const Epoch& epoch, std::string_view volume) {
  return std::ranges::binary_search(epoch.withheld(), std::to_underlying(volume_id(volume)));
}

void set_withheld(Epoch& epoch, const std::vector<std::string>& volumes) {
  epoch.clear_withheld();
  for (const std::string& name : volumes) epoch.add_withheld(std::to_underlying(volume_id(name)));
  std::sort(epoch.mutable_withheld()->begin(), epoch.mutable_withheld()->end());
}

void add_member(SiteRecord& record, ShardId shard) {
  Members& members = *record.mutable_members();
  if (std::ranges::binary_search(members.shards(), std::to_underlying(shard))) return;
  members.add_shards(std::to_underlying(shard));
  std::sort(members.mutable_shards()->begin(), members.mutable_shards()->end());
  members.set_version(members.version() + 1);
}

void remove_member(SiteRecord& record, ShardId shard) {
  Members& members = *record.mutable_members();
  const auto found = std::ranges::find(members.shards(), std::to_underlying(shard));
  if (found == members.shards().end()) return;
  members.mutable_shards()->erase(found);
  members.set_version(members.version() + 1);
}

void note_detach_at_standby(SiteRecord& record, ShardId shard, std::uint64_t cut) {
  if (cut <= last_detach_at_standby(record, shard)) return;
  Members& members = *record.mutable_members();
  (*members.mutable_detached_at_standby())[std::to_underlying(shard)] = cut;
  members.set_version(members.version() + 1);
}

std::uint64_t last_detach_at_standby(const SiteRecord& record, ShardId shard) {
  const auto& cuts = record.members().detached_at_standby();
  const auto found = cuts.find(std::to_underlying(shard));
  return found == cuts.end() ? 0 : found->second;
}

}  // namespace tidemark::wire
