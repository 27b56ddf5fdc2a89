// The role of a local copy to which the shard was handed: empties its journal, and then takes
// the old owner's place in one step, with a journal that goes on at the seal. Until that step it is
// a local copy still, so a restart begins again, and the shard can be handed back.
#pragma once

#include "node/role.h"
#include "ship/recent_changes.h"

namespace tidemark::node {

// Whether a copy that stands at `held` is exactly the seal at which it was handed the shard.
bool holds_the_seal(const Copy& copy, const ship::proto::Progress& held);

class Inheriting : public Role {
 public:
  // With `changes` it can send the standby what that lacks of the seal, and need not compare.
  Inheriting(Copy& copy, ship::proto::Progress held, std::optional<ship::RecentChanges> changes)
      : Role(copy), held_(std::move(held)), changes_(std::move(changes)) {}

  Status follow() override;
  void on_store_progress() override;
  void describe(const wire::SiteRecord& known, admin::proto::ShardStatus& status) const override;

  const ship::proto::Progress& held() const { return held_; }

 private:
  proto::ShardState state_as_owner() const;
  void graft();

  ship::proto::Progress held_;
  std::optional<ship::RecentChanges> changes_;
  enum { kNew, kStoring, kApplying } stage_ = kNew;
};

}  // namespace tidemark::node
