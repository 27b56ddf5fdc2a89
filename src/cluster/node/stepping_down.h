// The role of a copy whose shard was handed over: makes the disk the new owner's local copy.
//
//   the disk has                     | so the copy
//   ---------------------------------|------------------------------------------------------------
//   exactly the seal's writes        | follows on from there
//   fewer                            | is compared with the new owner
//   more, or was judged old          | is compared, and what that overwrites is set aside
//   nothing                          | begins as a new one
//
// With more than the seal, it first hears the outcome of a takeover::Objection.
// Until the state is stored, a restart repeats all of it.
#pragma once

#include "node/role.h"
#include "notes/notes.pb.h"
#include "takeover/objection.h"

namespace tidemark::node {

// An old owner's word is incomplete until it has stepped down. An heir that is asked for the shard
// hands it back there and then, if its disk or etcd's note shows that it has answered nothing.
void testify_to_handover(Copy& copy, const mirror::proto::ToNotebook& question,
                         mirror::proto::Testimony& testimony);
// Whether the shard has come back to this copy, which had not yet stepped down.
bool is_reinstated(const Copy& copy);

class SteppingDown : public Role {
 public:
  using Role::Role;

  Status follow() override;
  void on_store_progress() override;
  bool is_busy() const override { return has_begun_; }
  void describe(const wire::SiteRecord& known, admin::proto::ShardStatus& status) const override;

 private:
  bool has_exactly(const store::Position& seal) const;
  bool has_only_part_of(const store::Position& seal) const;
  bool objects();
  void append_note();
  void finish();

  wire::SiteRecord record_ = copy_.record;     // The site may go on to a later epoch meanwhile.
  std::optional<ship::proto::Progress> note_;  // Once it may be appended.
  std::optional<Lsn> noted_at_;
  std::optional<takeover::Objection> objection_;
  bool has_begun_ = false;
};

}  // namespace tidemark::node
