// One copy's named snapshots: their file, their holds, and their exports. Loop thread only.
#pragma once

#include <list>
#include <map>

#include "history/changed_blocks.h"
#include "history/drill.h"
#include "history/endings.h"
#include "history/overdue.h"
#include "history/past.h"
#include "status/admin.pb.h"

namespace tidemark::history {

undo::Hold::Terms terms_of(const proto::NamedSnapshot& about,
                           undo::Hold::Kind kind = undo::Hold::Kind::kSnapshot);
admin::proto::History::Snapshot outline_of(const proto::NamedSnapshot& about);

class Shelf {
 public:
  struct Copy {
    std::string shard;
    std::string path;  // Of the file.
    std::uint64_t store_id = 0;
    std::function<bool(const proto::PastVolume&)> still_has;
    std::function<bool(const proto::PastVolume&)> has_changed_unseen;
    std::function<std::shared_ptr<Snapshot>(const undo::Held&, proto::Point)> make_view;
    std::function<std::string()> partner;  // Empty if there is none.
    std::function<bool(const proto::NamedSnapshot&)>
        is_needed;  // By a rollback that has not ended.
    std::function<bool(const proto::NamedSnapshot&)> may_expire;
    std::function<void()> on_undone;  // It has heard of a promotion that went back.
  };

  struct Found {
    Result<proto::NamedSnapshots> stored;
    std::map<std::uint64_t, undo::Spans>
        overlays;  // By the id of each snapshot that has all of its own.
  };

  static Found read(const undo::UndoFolder& folder,
                    const std::string& path);  // Blocks. Any thread.
  // Takes up the holds.
  static Result<std::unique_ptr<Shelf>> open(env::Env env, Past& past, Copy copy,
                                             const Found& found);
  Shelf(env::Env env, Past& past, Copy copy) : env_(env), past_(past), copy_(std::move(copy)) {}
  ~Shelf();

  bool is_unstored() const { return is_unstored_; }  // Then expire() tries again.
  bool is_stored() const { return !is_unstored_ && stores_under_way_ == 0; }
  // Those that can be read, as they can be now.
  std::vector<std::pair<proto::NamedSnapshot, undo::Held>> readable() const;
  void describe(proto::State& state) const;
  void describe(admin::proto::ShardStatus& status) const;
  std::uint64_t bytes() const;  // Of the undo log from the oldest on, and of overlays.
  std::uint64_t bytes_of(VolumeId volume) const;  // Of content, for those that are not pledged.
  std::string first_expendable() const;           // The name of the next to be given up. Or empty.
  std::string first_to_stay() const;              // Of one that is locked, or that a rollback uses.
  std::vector<undo::Held> lasting() const;        // Of those that are not expendable.
  bool outranks_replication() const { return !lasting().empty(); }
  // The names of the oldest ones, as many as it takes to free `bytes`, or all that can be deleted.
  std::vector<std::string> to_delete_for(std::uint64_t bytes) const;
  std::string loss() const;  // Of one that should still be there. Empty if there is none.

  // `about` has its point and volumes, which `view` holds durably.
  void keep(proto::NamedSnapshot about, const std::shared_ptr<Snapshot>& view,
            Callback<Status> done);
  void confirm(std::uint64_t id, Callback<Status> done);  // Every shard has it.
  // Durably gives new export names to those that have the volume. The former names open nothing.
  void rename_exports(VolumeId volume, Callback<Status> done);
  // Of the exports that are open, also by a former name.
  std::vector<std::shared_ptr<Snapshot>> exported_views() const;
  // Fails unless that key has made each of them that is still kept.
  Status check_made_by(const std::string& key, const std::vector<std::uint64_t>& ids) const;
  // Fails if going back to that point would end a snapshot that is locked.
  Status check_no_lock_after(const proto::Point& point) const;
  void remove(const proto::DeleteSnapshots& order, Callback<Status> done);
  void expire();  // Call it often.
  void give_up_expendable(const std::string& reason);

  // It ends with the snapshot. With `is_pledge`, the snapshot lasts for as long as it does.
  Result<std::shared_ptr<Snapshot>> view_of(std::uint64_t id, bool is_pledge,
                                            undo::PastVolumes& volumes);
  Result<undo::Held> hold_of(std::uint64_t id) const;  // Also of one that keeps only its changes.
  void let_go_of(const Snapshot& view);                // That one no longer ends with its snapshot.
  // Code ENOENT if there is no export of that name.
  Result<std::shared_ptr<nbd::Export>> open(const std::string& asked_name);

  // --- Keeping level with the site's other copy. `theirs` is as that describes it.
  const Endings& endings() const { return endings_; }
  // Adds to those, and ends the snapshots that they cover. A locked one ends only with its lock.
  void learn(const proto::Endings& endings);
  void note_holder(const std::string& node);
  bool has_news() const;  // It keeps some, or the other may keep one that has ended here.
  std::uint64_t fingerprint() const;  // Equal if both keep the same.
  void learn_from(
      const std::vector<proto::NamedSnapshot>& theirs);      // Deletions, ages, confirmations.
  bool is_locked(const proto::NamedSnapshot& theirs) const;  // Also by what this copy knows.
  bool lacks(const proto::NamedSnapshot& theirs) const;      // And it has not ended.
  // A new hold, of the volumes of `about`, on the next later snapshot that has them all. Or null.
  undo::Held hold_next_after(const proto::NamedSnapshot& about) const;
  void regain(proto::NamedSnapshot about,
              const undo::Held& hold);  // It takes over the durable hold.
  // The same for one that was mended. False if none has the `old` hold.
  bool replace(const undo::Held& old, const undo::Held& mended);

 private:
  struct Reader {
    std::weak_ptr<Snapshot> view;
    bool is_pledge = false;
    bool is_export = false;
  };
  struct Entry {
    proto::NamedSnapshot about;
    undo::Held hold;  // Null once it has ended.
    std::weak_ptr<Snapshot> maker;
    Nanos born_at{};  // By the boot clock, at the latest. `about` has the age that was stored last.
    Overdue overdue;
    std::vector<Reader> readers;
    std::weak_ptr<Drill> exports;

    Status check_readable() const;
    void end_readers(const Error& reason);
  };

  std::vector<undo::Held> holds() const;
  bool is_pledged(const Entry& entry) const;
  bool is_locked(const Entry& entry) const;
  bool is_locked(const proto::NamedSnapshot& about, Nanos age) const;
  void follow_endings();
  void take_up(const proto::NamedSnapshot& about, const Found& found);
  void note_place(Entry& entry) const;  // Of its hold, for the file.
  void delete_entry(Entry& entry, bool keeps_changes, const std::string& reason);
  const Entry* find_expendable() const;  // Or null.
  Nanos age_of(const Entry& entry) const { return env_.clock.boot() - entry.born_at; }
  Nanos birth_of(const proto::NamedSnapshot& about) const {
    return env_.clock.boot() - about.age_ms() * 1ms;
  }
  void store(Callback<Status> done = {});
  void end(Entry& entry, const std::string& reason);
  // As it can be read now: `evicted` names the volumes that have been removed since.
  proto::NamedSnapshot present_part_of(const Entry& entry) const;
  Result<Entry*> find_readable(std::uint64_t id);
  Result<ChangedBlocks::Earlier> find_earlier(const std::string& name_and_id,
                                              const std::string& volume) const;

  env::Env env_;
  Past& past_;
  Copy copy_;
  std::list<Entry> entries_;  // As they came.
  std::string damage_;        // Of the file, until the next order.
  Endings endings_;
  bool is_unstored_ = false;
  int stores_under_way_ = 0;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::history
