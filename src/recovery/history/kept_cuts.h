// The cuts that a standby's copy can go back to, though it applies later ones: the whole image, and
// the last cut of each database that has parted. See wire/images.h.
//
// Each has one layer, made when the applier first passes it. Unlike the history, none is ever given
// up: if old content cannot be saved, the applier waits. Loop thread only.
#pragma once

#include <map>
#include <memory>

#include "ship/inbox.h"
#include "status/admin.pb.h"
#include "undo/kept_layers.h"
#include "undo/unwind.h"

namespace tidemark::history {

// How a promotion takes some volumes back to a kept cut.
struct WayBack {
  wire::Parting by_layer;        // Here no volumes means none.
  std::vector<Extent> to_blank;  // The volumes that are newer than the cut.
};

class KeptCuts {
 public:
  struct Found {
    struct Cut {
      Result<std::optional<undo::Layer>> layer = fail("its file was not read");
      bool has_marks = false;
    };
    bool has_folder = false;
    std::map<std::uint64_t, Cut> cuts;  // By number.
  };

  // The store's facts are as in undo/recovery.h. Blocks. Any thread.
  static Found read(env::Disk& disk, const std::string& folder, std::uint64_t store_id,
                    Lsn in_volumes, const ship::KeptCuts& stored);
  KeptCuts(env::Env env, store::Store& store, std::string folder);
  ~KeptCuts();

  void set_found(Found found) { found_ = std::move(found); }  // For open().
  // Before the store applies anything. Takes out of `stored` each cut whose layer is lost.
  Status open(ship::KeptCuts& stored);
  // Keeps just these from now on. Call it once they are stored, before the apply limit passes them.
  // A borrowed one also stays while it is `wanted`, since it may not be stored yet.
  void follow(const ship::KeptCuts& stored, const std::vector<wire::Parting>& wanted = {});
  // Goes on with a layer of the other copy's, which lies in `folder` and has all that the records
  // up to `limit` overwrite. None after those may be applied yet. Store the cut once this has
  // succeeded.
  void take_over(const ship::proto::KeptCut& kept, undo::Layer layer, const std::string& folder,
                 bool has_marks, Lsn limit, Callback<Status> done);
  // Gives `lent` the next entries of a layer, and its length. `done` gets their bytes.
  void lend(const proto::Borrow& order, const std::shared_ptr<proto::Lent>& lent,
            Callback<Result<Bytes>> done);
  // A layer's file is damaged; or was deleted or replaced, and could not be put back yet.
  bool lacks_a_file() const;
  // The room that it takes to save the old content of all records up to `lsn`. A trim counts only
  // once the applier has come to it.
  std::uint64_t unsaved_bytes(Lsn lsn) const;
  // `is_elsewhere`: some volume may lie on another disk, so going back frees nothing of it here.
  void describe(Lsn committed, bool is_elsewhere, admin::proto::Keeping& keeping) const;

  // These give work for the applier's worker, which lists or undoes all that was applied until it
  // runs. It fails unless each of `cuts` is still kept then. They are newest first, and no volumes
  // means all.
  std::function<Result<undo::OlderContent>()> indexer(const std::vector<wire::Parting>& cuts,
                                                      std::uint64_t max_memory_bytes) const;
  // It may be repeated after a crash, and uses the kept cuts up.
  std::function<Status(store::Image&)> rollback(const std::vector<WayBack>& ways,
                                                undo::SetAside set_aside) const;

 private:
  class Saver;
  struct Return;

  Result<std::vector<Return>> find(const std::vector<wire::Parting>& cuts) const;
  void add(const ship::proto::KeptCut& kept, std::optional<undo::Layer> layer, Lsn from = {});
  void stop(const std::shared_ptr<Saver>& saver);
  void watch();

  env::Env env_;
  store::Store& store_;
  std::string folder_;
  std::map<std::uint64_t, std::shared_ptr<Saver>> savers_;  // By cut number.
  Found found_;
  bool has_leftovers_ = false;
  bool is_watching_ = false;
  std::unique_ptr<env::Timer> watch_timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::history
