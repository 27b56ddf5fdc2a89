// Which shards a site's cuts cover; see docs/formats/site.md.
//
// A cut is in write order across any shards that hold it, since each vouched for it by itself. So
// a shard joins with a committed cut that it holds, and leaves only by an operator's order.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "wire/common.pb.h"

namespace tidemark::wire {

enum class ShardId : std::uint64_t {};
ShardId shard_id(std::string_view name);

bool is_member(const SiteRecord& record, std::string_view shard);
// Whether the cut at which `epoch` began covers `shard`.
bool began_with(const Epoch& epoch, std::string_view shard);
// Whether the promotion that began `epoch` named `volume` as no part of its cut.
bool withholds(const Epoch& epoch, std::string_view volume);
void set_withheld(Epoch& epoch, const std::vector<std::string>& volumes);

// Each raises the version if it changes anything.
void add_member(SiteRecord& record, ShardId shard);
void remove_member(SiteRecord& record, ShardId shard);
void note_detach_at_standby(SiteRecord& record, ShardId shard, std::uint64_t cut);

// By a source's record: the standby's newest commit when it last detached `shard`, or zero.
std::uint64_t last_detach_at_standby(const SiteRecord& record, ShardId shard);

}  // namespace tidemark::wire
