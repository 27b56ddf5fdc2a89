// A standby shard's journal of batches, and the cuts that it holds. It sets the applier's limits.
//
// Invariants:
//  - The journal ends at a whole batch: a note with the new Progress follows each one.
//  - Nothing past the committed cut touches a volume, unless the copy has no image yet.
//  - A cut that was reported stays whole until a stored site record has passed or voided it.
//  - Nothing is ever taken back, except by a promotion: a resend only adds content.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "ship/batch.h"
#include "ship/protocol.h"

namespace tidemark::ship {

using KeptCuts = google::protobuf::RepeatedPtrField<proto::KeptCut>;
const proto::KeptCut* find_kept(const KeptCuts& kept, const wire::CutName& cut);  // Or null.

// What must be durable before the inbox acts on it.
struct Commitment {
  wire::SiteRecord record;
  std::optional<proto::HeldCut> image;  // The newest committed cut that this copy holds.
  KeptCuts kept;                        // Earlier ones that the record names.
  bool takes_cuts = true;  // Or else it never has an image, and applies all that is durable.

  const proto::HeldCut* whole() const;  // Of two images. Null if this copy lacks it.
};

class Inbox {
 public:
  struct Events {
    Callback<const Commitment&, Callback<>> store;  // Makes it durable, then calls back.
    Callback<> on_change;                           // Anything below may have changed.
    Callback<> on_cuts;                             // live_cuts(), next_cut() or work() changed.
    std::function<bool(const proto::HeldCut&, VolumeId)> has_volume = [](const auto&, VolumeId) {
      return true;
    };
  };

  // Drops a half-journaled batch; it is not settled until then.
  static Result<std::unique_ptr<Inbox>> open(env::Env env, store::Store& store, Commitment stored,
                                             Events events);
  Inbox(env::Env env, store::Store& store, Commitment stored, Events events);

  bool has_room(const Pieces& pieces) const;
  void append(const Pieces& pieces, ByteView data, const proto::Progress& after);
  void watch_trims(Callback<const Extent&> on_trim) {
    on_trim_ = std::move(on_trim);
  }  // Once appended.
  void on_store_progress();
  // Takes a later record of the same epoch.
  void on_record(const wire::SiteRecord& record);
  // Takes on a cut that the record names, and whose old content has come from the other copy.
  void keep(proto::KeptCut kept);

  store::Store& store() const { return store_; }
  bool is_settled() const { return is_open_ && unsynced_.empty(); }
  const proto::Progress& durable() const { return durable_; }
  Lsn durable_end() const { return durable_end_; }           // Of that batch, in its own journal.
  const proto::Progress& newest() const { return newest_; }  // Perhaps not yet durable.
  std::size_t unsynced_batches() const { return unsynced_.size(); }
  std::optional<Nanos> unsynced_since() const;
  const Commitment& commitment() const { return known_; }
  // This copy at `cut`, if that is its committed cut or a durable later one.
  std::optional<proto::HeldCut> find(const wire::CutName& cut) const;
  // Those of `wanted` that concern this shard, and that this copy has kept or still can.
  KeptCuts find_all(const std::vector<wire::Parting>& wanted) const;
  bool is_in_step() const;
  std::uint64_t image_cut() const;  // Zero if it has none.
  // It holds no later cut either, so it would take that one though it comes after its commit.
  bool lacks_committed() const;
  // Rises now and then while batches come that can end in no cut, as those of a backlog.
  std::uint64_t work() const { return work_; }
  std::uint64_t last_cut() const { return last_cut_; }  // Durable, though perhaps no longer live.
  // Durable cuts after the one that the applier may reach, oldest first.
  const std::deque<proto::HeldCut>& cuts() const { return cuts_; }
  std::vector<proto::HeldCut> unsynced_cuts() const;  // No limit has passed these yet.
  // Durable cuts that may still be committed, oldest first.
  std::vector<wire::CutName> live_cuts(std::size_t most) const;
  // A source that restarts numbers its cuts on from the copy that it meets, so another copy, or an
  // old disk, may hold older cuts under higher numbers. Those below this are kept, but not listed.
  std::uint64_t stale_below() const { return stale_below_; }

 private:
  struct Unsynced {
    Lsn end{};
    proto::Progress progress;
    Nanos since{};
  };

  Status recover();
  void take_as_durable(Lsn end, const proto::Progress& progress);
  void doubt_cuts_of_other_terms();
  bool has_unstored_image() const;
  void store_soon();
  void store_now();
  void act_on(const Commitment& stored);
  void set_limits();

  env::Env env_;
  store::Store& store_;
  Events events_;
  Callback<const Extent&> on_trim_;
  Commitment known_;
  Commitment stored_;
  bool is_open_ = false;
  bool is_storing_ = false;
  std::deque<Unsynced> unsynced_;
  proto::Progress durable_;
  proto::Progress newest_;
  Lsn durable_end_{};
  std::uint64_t last_cut_ = 0;
  std::uint64_t stale_below_ = 0;
  std::uint64_t work_ = 0;
  Nanos work_noted_at_ = Nanos::min();
  std::deque<proto::HeldCut> cuts_;  // Durable, and live as far as `stored_` says.
  std::unique_ptr<env::Timer> store_timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
