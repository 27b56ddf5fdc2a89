// How a copy's stored list of volumes follows the config and the promotions; see ship/layout.h.
// These change the state, and leave it to the caller to store it.
#pragma once

#include <set>

#include "node/role.h"

namespace tidemark::node {

ship::proto::Layout first_layout(const config::Shard& shard);
const config::Volume* configured_as(const config::Shard& shard, const std::string& name);
ship::proto::Volume& entry_of(ship::proto::Layout& layout, const std::string& name);
std::set<VolumeId> half_restored(const ship::proto::Layout& layout);
// The volumes that have been withheld ever since the promotion.
std::vector<std::string> unattached_of(const Copy& copy);
// It was removed, though a new volume may have its name. The disk must be open.
bool has_left(const Copy& copy, const ship::proto::Volume& volume);
// Through writes that are still in a journal, in either site. So a new one begins with zeroes.
bool may_show_a_removed_volume(const Copy& copy, const std::string& name);
bool was_always_whole(const proto::ShardState& state, const ship::proto::Volume& volume);
// Or else it is the end of an epoch.
inline bool is_a_cut(const ship::proto::HeldCut& held) { return held.cut().name().number() != 0; }
ship::proto::Layout layout_of(const Copy& copy, const ship::proto::HeldCut& held);
// A promotion may have left volumes as they were at its cut.
bool lacks_configured_volumes(const Copy& copy);

// What a volume that begins here takes for good, as ship.proto has it. The disk must be open.
std::uint32_t adopted_sector_bytes(const Copy& copy, const std::string& name);

// For a volume that may lose answered writes.
std::string new_life(const Copy& copy);

// Each gives true if it changed the state.
bool follow_configured_volumes(Copy& copy);
bool drop_removed_volumes(Copy& copy);
// For an epoch that begins where the last one's source was at `source_lsn`.
void take_volumes_at(Copy& copy, Lsn source_lsn);

Result<std::shared_ptr<nbd::Export>> open_drill_of(const Copy& copy, const std::string& name);
// Describes the volumes as they are at `source_lsn`. `is_whole` gets each as it was then, and as
// it is stored now.
using IsWhole = std::function<bool(const ship::proto::Volume&, const ship::proto::Volume&)>;
void describe_volumes(const Copy& copy, const ship::proto::Layout& all, Lsn source_lsn,
                      const IsWhole& is_whole, admin::proto::ShardStatus& status);

// A source whose disk was restored tells of its volumes as if they had always been so. This puts
// back what a standby that holds its journal up to `held` knows of them, for the cuts before that.
ship::proto::Layout with_past(ship::proto::Layout told, const ship::proto::Layout& known,
                              std::uint64_t held);

}  // namespace tidemark::node
