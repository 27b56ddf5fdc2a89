#include "node/next_role.h"

#include "base/rules.h"

namespace tidemark::node {
namespace {

NextRole beside_the_owner(const Situation& now) {
  const bool may_hold_data = now.has_disk && (now.epoch > 1 || now.stored_epoch != 0);
  const bool is_of_use =
      now.replicates && (may_hold_data || now.feeds_second_copies || now.is_local_copy);
  const bool was_owner = now.served_epoch == now.epoch || (now.stop && now.served_epoch == 0);
  if (now.owner_number != 0 && now.stored_epoch == now.epoch && !now.is_overruled && was_owner) {
    return NextRole::kSteppingDown;
  }
  // What it has from another owner of this epoch would pass for writes that this one has lost.
  if (!is_of_use || now.is_overruled || now.served_epoch == now.epoch) return NextRole::kIdle;
  if (now.served_epoch != 0) return NextRole::kDeposed;
  return now.is_drained ? NextRole::kPromoting : NextRole::kReceiving;
}

NextRole as_heir(const Situation& now) {
  if (now.served_epoch == now.epoch && now.has_stored_owner) return NextRole::kServing;
  if (now.served_epoch != 0 || now.stored_epoch != now.epoch) return NextRole::kLost;
  return now.is_drained ? NextRole::kInheriting : NextRole::kReceiving;
}

NextRole at_source(const Situation& now) {
  if (!now.is_owner && rule_holds("one-owner-for-each-shard")) return beside_the_owner(now);
  if (now.owner_number != 0) return as_heir(now);
  if (now.served_epoch == now.epoch) return NextRole::kServing;
  const bool has_image = now.stored_epoch != 0 && now.served_epoch == 0;
  const bool is_new = !now.is_covered && !(now.was_promoted && now.feeds_second_copies);
  if (now.epoch == 1 || (!has_image && is_new)) return NextRole::kFounding;
  if (!has_image) return NextRole::kLost;
  return now.is_drained ? NextRole::kPromoting : NextRole::kReceiving;
}

}  // namespace

NextRole next_role(const Situation& now) {
  // What an old disk lacked matters only while it is to serve.
  const bool is_relieved = now.stored_epoch < now.epoch || (now.owner_number != 0 && !now.is_owner);
  if (now.stop && !(lacks_writes(*now.stop) && is_relieved)) {
    return NextRole::kStopped;
  }
  // The group may be in any epoch by now.
  if (now.stored_epoch == 0 && !now.is_informed && now.replicates) return NextRole::kIdle;
  if (now.site == wire::Role::kSource) return at_source(now);
  if (now.site == wire::Role::kDeposed) return now.has_disk ? NextRole::kDeposed : NextRole::kIdle;
  if (!now.replicates) return NextRole::kIdle;
  return now.served_epoch != 0 ? NextRole::kDeposed : NextRole::kReceiving;
}

}  // namespace tidemark::node
