// The volumes of a shard that serves: their exports, and how they are added, grown, removed,
// withheld and restored while it goes on serving; see ship/layout.h.
//
// For a change it opens the files, pauses the shipping, zeroes what has grown, stores the layout,
// and greets the standby with that. Until the layout is stored, a restart repeats the change.
#pragma once

#include <map>
#include <set>

#include "node/new_volume_wait.h"
#include "node/renaming.h"
#include "node/role.h"
#include "ship/half_rollback.h"
#include "source/copier.h"
#include "source/primary.h"

namespace tidemark::node {

class ServedVolumes {
 public:
  ServedVolumes(Copy& copy, source::Primary& primary) : copy_(copy), primary_(primary) {}

  // Call in the turn in which the shard joins the cuts, so that no cut comes before the zeroes.
  void on_serving();
  void cancel();  // All that is under way.
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name, bool takes_stale);
  void describe(admin::proto::ShardStatus& status) const;
  bool is_settled() const { return growing_.empty() && unannounced_ == 0; }

  void follow_owners();  // As Renaming::follow().
  void change();         // To those of the config.
  bool is_changing() const { return is_changing_; }
  bool is_growing() const { return !growing_.empty(); }  // Such a volume is refused.
  bool has_settled_files() const;
  void attach(const std::vector<std::string>& names);
  // For every standby copy. Such a volume is served but not whole, and its first copy waits.
  void set_too_large(const std::string& name, bool is_too_large);
  void withdraw(VolumeId id);  // From the clients that have it open.
  // As in restore::Service.
  void hold_for_restore(const std::set<VolumeId>& volumes, const ship::Rollbacks& rollbacks,
                        Callback<> done);
  void commit_carry_back(const std::vector<std::string>& names, Callback<> done);
  void release_from_restore(const std::set<VolumeId>& volumes, bool withholds, Callback<> done);

 private:
  proto::ShardState& state() const { return copy_.disk.state(); }
  std::shared_ptr<nbd::Export> export_of(const ship::proto::Volume& volume) const;
  void start_copier(const ship::proto::Volume& volume);
  bool has_unwatched_client(const std::string& name) const;
  void note_copied(const std::string& name, std::uint64_t offset);
  void finish_growth(const ship::proto::Volume& volume);
  void begin_new_life(ship::proto::Volume& volume, std::string_view carry_mark);
  void bar_carry_back(const std::string& name);
  void announce_layout();
  void withdraw_those_that_left();
  void zero_growth();
  void store_change();
  void end_change();

  Copy& copy_;
  source::Primary& primary_;
  Renaming renaming_{copy_};
  NewVolumeWait new_volume_wait_{copy_};
  Lsn began_at_ = copy_.disk.store().head();
  std::map<std::string, std::unique_ptr<source::Copier>> copiers_;
  using Exports = std::map<std::string, std::vector<std::weak_ptr<nbd::Export>>>;  // By volume.
  Exports opened_;
  Exports unwatched_;  // Opened before the copier began, which could undo their writes.
  std::set<std::string> growing_;
  std::set<std::string> cut_short_;  // Of those: their zeroes were refused.
  std::set<std::string> attaching_;  // They stay withheld until that is stored.
  int unannounced_ = 0;              // Changes of the layout that are being stored.
  bool is_changing_ = false;
  std::optional<ship::proto::Layout> shown_layout_;  // To clients, until the changed one is stored.
  Lifetime lifetime_;
};

}  // namespace tidemark::node
