// The role of a standby's copy: runs a Replica on the disk, and stores what is committed. When its
// site is promoted it takes no more, and drains. Unless it becomes the owner, it then goes on as
// the second copy, to which the owner ships until the other site has rejoined. A local copy is
// the same for good, but has no image: it applies whatever its owner has called answerable.
#pragma once

#include "node/promoted_place.h"
#include "node/promoting.h"
#include "node/role.h"
#include "notes/note_client.h"
#include "rejoin/remains.h"
#include "standby/replica.h"

namespace tidemark::node {

class Receiving : public Role {
 public:
  using Role::Role;

  Status follow() override;
  void follow_rosters();
  bool is_settled() const override { return is_current() && !is_draining_; }
  bool is_busy() const override { return is_dropping_staging_; }
  void on_store_progress() override;
  void leave(const Error& reason) override;
  void describe(const wire::SiteRecord& known, admin::proto::ShardStatus& status) const override;

  bool has_replica() const { return replica_ != nullptr; }
  standby::Replica& replica() const { return *replica_; }
  std::optional<site::proto::Offer> offer() const;
  Status take_layout(const ship::proto::Layout& theirs);  // As in Door.
  Status follow_owner(const ship::proto::Follow& order);  // As in Door.
  mirror::proto::Readiness readiness() const;             // Of a local copy, to inherit the shard.

  bool is_drained() const { return is_draining_ && replica_->inbox().is_settled(); }
  // None if it lacks the cut where the site's epoch begins.
  std::optional<Promoting::Cuts> cut_to_promote() const;

 private:
  bool is_current() const { return replica_ && replica_->terms().epoch.number() == copy_.epoch(); }
  bool take_store();  // As in Copy. It also opens the remains, if there are any.
  Status start();     // On the stored record and image.
  bool is_of_last_epoch() const;
  // Before the stream may write to adopted files that are new to this copy.
  Status take_new_files(const ship::proto::Layout& next);
  Status drain();
  Status refuse_files(const std::string& why);
  bool takes_cuts() const { return replica_->inbox().commitment().takes_cuts; }
  void note_catching_up();
  void end_old_content(Lsn lsn);
  void follow_commits();
  void follow_rejoin();
  bool lacks_a_commit() const;
  void judge_folder();
  bool may_drop_staging() const;
  void drop_staging();
  void store_commitment(const ship::Commitment& commitment, Callback<> done);
  void note_whole_volumes(const ship::proto::HeldCut& image);
  void ask_the_other_site();
  void measure_room();
  void on_room(std::uint64_t free_bytes);
  bool lacks_room_to_fill() const;
  void describe_image(const ship::proto::HeldCut& held, admin::proto::ShardStatus& status) const;
  void describe_kept(const wire::SiteRecord& record, admin::proto::ShardStatus& status) const;
  void describe_parting(const wire::Parting& parting, const ship::KeptCuts& kept,
                        admin::proto::ShardStatus& status) const;

  std::unique_ptr<rejoin::Remains> remains_;  // From a rejoin until its first cut.
  std::unique_ptr<standby::Replica> replica_;
  std::string refusal_;                         // Of the last layout, for data in an adopted file.
  std::optional<std::uint64_t> first_channel_;  // Its last at the start, until it has caught up.
  bool is_draining_ = false;
  bool is_dropping_staging_ = false;
  int unstored_layouts_ = 0;
  wire::Owner stored_owner_;  // Durably, once no layout is unstored.
  PromotedPlaceEnquiry promoted_place_{copy_};
  std::unique_ptr<notes::NoteClient> enquiry_;
  std::unique_ptr<env::Timer> enquiry_timer_ =
      copy_.env.loop.timer([this] { ask_the_other_site(); });
  std::unique_ptr<env::Timer> room_timer_ = copy_.env.loop.timer([this] { measure_room(); });
};

}  // namespace tidemark::node
