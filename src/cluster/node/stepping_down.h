// The role of a copy whose shard was handed over: makes the disk the new owner's local copy.
//
//   the disk has                     | so the copy
//   ---------------------------------|------------------------------------------------------------
//   exactly the seal's writes        | follows on from there
//   fewer                            | is compared with the new owner
//   more, or was judged old          | is compared, and what that overwrites is set aside
//   nothing                          | begins as a new one
//
// Until a rejoin has ended, what it has is its image (node/last_image.h), unless it was judged old.
// Until the state is stored, a restart repeats all of it.
#pragma once

#include "node/role.h"

namespace tidemark::node {

class SteppingDown : public Role {
 public:
  using Role::Role;

  Status follow() override;
  void on_store_progress() override;
  bool is_busy() const override { return has_begun_; }

 private:
  bool has_exactly(const store::Position& seal) const;
  bool has_only_part_of(const store::Position& seal) const;
  void append_note();
  void finish();

  wire::SiteRecord record_ = copy_.record;     // The site may go on to a later epoch meanwhile.
  std::optional<ship::proto::Progress> note_;  // Once it may be appended.
  std::optional<Lsn> noted_at_;
  bool has_begun_ = false;
};

}  // namespace tidemark::node
