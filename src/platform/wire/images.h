// What a standby's record says of its two images; see docs/formats/site.md.
//
// While some shard is *left behind*, the committed cut is the *newest* image and covers the others.
// The record then also names the *whole* image: the last cut that covered them all. A database with
// volumes on several shards has *parted* while the committed cut lacks any of those, and the record
// names the last cut that had them all.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/ids.h"
#include "wire/members.h"

namespace tidemark::wire {

// One that spans shards.
struct Database {
  std::set<ShardId> shards;
  std::vector<VolumeId> volumes;
  std::map<VolumeId, ShardId> shard_of;
  // Of those that a reload added: the epoch and the number of a cut that came before.
  std::map<VolumeId, std::pair<std::uint64_t, std::uint64_t>> added_after;
};

inline bool has_two_images(const SiteRecord& record) { return record.members().has_whole(); }
bool lists(const Parting& parting, VolumeId volume);
bool is_later(const Parting& parting, VolumeId volume);
bool is_left_behind(const SiteRecord& record, ShardId shard);
// No later commit has covered the shard.
std::uint64_t last_cut_of(const SiteRecord& record, ShardId shard);
// The last commit of this epoch that the record knows to have covered the shard, or zero.
std::uint64_t last_commit_with(const SiteRecord& record, std::string_view shard);
// The record as if the whole image were the only one.
SiteRecord as_whole(SiteRecord record);

// The cuts before the committed one that a promotion may take, oldest first. That of the whole
// image lists no volumes, which stands for all.
std::vector<Parting> cuts_to_keep(const SiteRecord& record);
// Those that the promotion which began `epoch` goes back to, newest first.
std::vector<Parting> cuts_to_return_to(const Epoch& epoch);

// These three raise the members' version if they change anything.
// Call it just before the commit that lacks the shard.
void leave_behind(SiteRecord& record, ShardId shard);
// The whole image no longer waits for the shard.
void give_up_on(SiteRecord& record, ShardId shard);
// Notes in `next` the last commit of each of the config's `shards` that neither image has.
void remember_detached(const SiteRecord& before, const std::set<std::string>& shards,
                       SiteRecord& next);
// Brings the whole image and the partings of `next` in line with its members.
void settle_images(const SiteRecord& before, const std::vector<Database>& databases,
                   SiteRecord& next);

}  // namespace tidemark::wire
