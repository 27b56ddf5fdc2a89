// The role of a shard's owner at the source: runs a Primary on the disk, and exports its volumes.
#pragma once

#include "node/role.h"
#include "node/served_volumes.h"
#include "source/primary.h"

namespace tidemark::node {

class Serving : public Role {
 public:
  using Role::Role;

  Status follow() override;
  // Starts on the store as it is open. follow() does it, except right after a promotion.
  Status start(const backlog::Folder& backlog, bool is_just_promoted);
  bool is_settled() const override;
  void on_store_progress() override;
  void leave(const Error& reason) override;
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name, bool takes_stale) override;
  void describe(const wire::SiteRecord& known, admin::proto::ShardStatus& status) const override;

  bool is_serving() const { return primary_ && primary_->frontend() != nullptr; }
  bool is_paused() const { return primary_ && primary_->is_paused(); }
  bool is_changing_volumes() const { return volumes_ && volumes_->is_changing(); }
  source::Frontend& frontend() const { return *primary_->frontend(); }  // While it serves.
  ServedVolumes& volumes() { return *volumes_; }

  void follow_config() { primary_->follow_config(); }
  void quiesce(std::uint64_t stop);  // As in admin.proto, or zero.
  void resume();
  // As in Primary.
  void note_the_end();
  void shut_down(Callback<> done);
  std::string obstacle_to_handover() const { return primary_->obstacle_to_handover(); }
  bool is_present() const { return is_serving() && primary_->is_present(); }
  bool is_handing_over() const { return primary_ && primary_->is_handing_over(); }
  void hand_over();  // It serves again if that does not happen soon.

 private:
  Status start_unreplicated();
  void follow_second_copies();
  std::string bar_to_handover() const;
  void await_bar(Nanos until);
  void on_serving();
  void on_noted();
  void on_claimed();
  void on_short(const mirror::proto::Note& owed);
  void give_up_as_stranded(const std::string& why);

  std::unique_ptr<source::Primary> primary_;
  std::optional<ServedVolumes> volumes_;  // While there is a primary.
  int unstored_stops_ = 0;
  std::unique_ptr<env::Timer> bar_timer_;
  std::unique_ptr<env::Timer> move_timer_;
};

}  // namespace tidemark::node
