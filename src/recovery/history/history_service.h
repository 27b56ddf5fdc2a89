// One copy of a shard's snapshots, views, drill and history, in any role, and the service that
// orders them.
//
// When the applier cannot keep up, views end, and replication waits for the rest. When the disk is
// short, views end first, then points, then expendable snapshots, unless they have been pledged.
// For any other snapshot the applier waits, and with it replication or clients' writes.
// Kept cuts are never given up. Loop thread only.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "compare/comparer.h"
#include "config/config.h"
#include "cut/gate.h"
#include "history/borrower.h"
#include "history/eviction.h"
#include "history/kept_cuts.h"
#include "history/last_commit.h"
#include "history/origins.h"
#include "history/shortage.h"
#include "history/stall_watch.h"
#include "nbd/backend.h"
#include "ship/inbox.h"
#include "ship/vitals.h"
#include "undo/hold.h"
#include "wire/callers.h"

namespace tidemark::history {

class Drill;
class DrillNote;
struct Findings;
class HistoryService;
class Measuring;
class LostBlocks;
class Offering;
class Offers;
class Past;
class PastMender;
class PointLeveller;
class Scanner;
class Sending;
class Shelf;
class ShelfLeveller;
class WaitingTrims;
class Window;

using HistoryServices = std::vector<const HistoryService*>;  // Of one node, so they share its disk.

class HistoryService {
 public:
  using LayoutSource = std::function<const ship::proto::Layout&()>;
  using HasOtherFile = std::function<bool(const ship::proto::Volume&)>;

  HistoryService(env::Env env, store::Store& store, const config::Config& config, std::string node,
                 std::string shard, std::string folder, LayoutSource layout,
                 HasOtherFile has_other_file, HistoryServices& neighbours);
  ~HistoryService();
  // Takes up what the disk holds. Call it first, before the store applies anything.
  Status load(Findings findings);

  // A drill's or a snapshot's export. Code ENOENT if there is none of that name.
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name);
  // Whether that is of a drill whose cut the present layout describes.
  bool follows_layout(const std::string& name) const;
  void describe_problems(admin::proto::ShardStatus& status) const;  // And its snapshots.
  std::optional<std::uint64_t> drill_written_bytes() const;         // None without a drill.
  std::vector<proto::NamedSnapshot> snapshots() const;  // Also the last that have ended.
  void end_drill(const Error& reason);
  // What the keeper of a store that is opened again takes over from the one before.
  struct DrillNotes {
    std::string ended_because;
    bool runs_on_partner = false;
  };
  DrillNotes& drill_notes() { return drill_notes_; }
  void set_trust_teller(std::function<void(proto::State&)> tell) { tell_trust_ = std::move(tell); }

  // --- At a standby. Call follow() before the inbox sets a limit, and leave() before it goes.
  // The second copy of a promoted source is a standby to a restore alone.
  Status follow(ship::Inbox& inbox, const ship::Vitals& vitals, bool is_second_copy);
  KeptCuts& kept() { return kept_; }  // Open it before the inbox.
  void describe(admin::proto::ShardStatus& status) const;
  // At a standby: the room for keeping an earlier cut, were the committed one applied, or all.
  std::uint64_t unsaved_bytes(bool only_committed) const;
  void on_store_progress();
  // The inbox's commitment is durable. Calls `apply`, which lets it act on that, now or very soon.
  void on_stored(const ship::Commitment& stored, Callback<> apply);
  std::string drill_export(const std::string& volume) const;  // Its name, or empty.

  // The point that its history was checked back to, and is kept for. Zero if there is none.
  std::uint64_t pledged_cut() const;

  // --- In a promotion, once the journal ends at the apply limit. Returns the volumes to `cut`,
  // durably, or calls back at once if that is no cut. May be repeated after a crash.
  // `epoch` is the new one.
  void roll_back(std::uint64_t epoch, const wire::CutName& cut, Callback<Status> done);
  // The same for kept cuts.
  void return_to_kept(std::uint64_t epoch, const std::vector<WayBack>& cuts,
                      undo::SetAside set_aside, Callback<Status> done);
  // Whether it may show what only a trusted file held at that point of the history.
  bool doubts(const wire::CutName& cut) const;
  std::optional<ship::proto::Layout> layout_at(
      const wire::CutName& cut) const;  // If that is a point.

  // --- At a source.
  void begin_inheriting() { is_inheriting_ = true; }  // Clients wait until all is applied.
  void begin_serving();
  // For room in the journal, which need not be half full. Call it before the applier makes room.
  void set_long_write_waits(bool waits);
  bool on_complete(const cut::CompleteCut& cut);  // Whether a command has taken a view of it.
  // What its second copies have committed. Null if it feeds none. Their commits do not move the
  // applier, so `apply` is told how far it must come for a view of that cut to be read.
  void follow_second_copies(const wire::CutName* committed, const std::function<void(Lsn)>& apply);

  // --- In no role, on a node that the shard has left. Lets those members take what they lack, and
  // gives why any still needs this copy, or else nothing.
  void offer_past(const std::vector<std::string>& members, Callback<std::string> done);

  // Ends every view. The history and the named snapshots stay.
  void leave(const Error& reason);

 private:
  struct Caller {
    std::uint64_t request = 0;
    bool owes_reply = false;
    std::optional<wire::CutName> awaited;
    proto::Pin pin;
    bool lists_snapshots = false;
    std::optional<undo::PastVolumes>
        volumes;  // Of its view, if the present layout does not tell them.
    Lsn head_at_pin{};
    std::uint64_t reserved_bytes = 0;
    std::shared_ptr<Snapshot> snapshot;
    std::unique_ptr<Sending> sending;  // These four are of that.
    std::shared_ptr<Measuring> measuring;
    std::unique_ptr<Scanner> scanner;
    compare::Ask answerer;
    std::unique_ptr<StallWatch> reserving;
  };

  struct Burden {
    Nanos weighed_at = Nanos::min();
    BytesByDatabase in_points;  // That can be given up.
    BytesByDatabase in_snapshots;
  };

  void on_request(wire::CallerId id, const proto::Request& request, Bytes body);
  Status obey(wire::CallerId id, const proto::Request& request, Bytes body);
  std::string partner() const;  // The node with the shard's other copy in this site, or empty.
  bool is_copy(const std::string& node) const;  // Of the shard in this site, if only for a move.
  proto::State past_to_offer() const;
  Result<std::string> take_offer(const std::string& node, const proto::Offer& offer);
  void follow_move(admin::proto::History& history) const;
  void stop_taking();  // From offers, and for mending.
  Status check_no_lock_after(const wire::CutName& cut) const;
  Status use_view(wire::CallerId id, const proto::Request& request, Bytes body);
  Status send_view(wire::CallerId id, const proto::Send& order, store::OnBad on_bad);
  Result<ship::VolumeSizes> sizes_of(
      const google::protobuf::Map<std::uint32_t, std::uint64_t>& asked) const;
  Status measure(wire::CallerId id, const proto::Send& order);
  Status compare_view(wire::CallerId id, const proto::Compare& order);
  Status read_view(wire::CallerId id, const proto::Ranges& ranges, store::OnBad on_bad);
  Status list_changes(wire::CallerId id, const Extent& within);
  void start_drill(wire::CallerId id);
  Status keep_snapshot(wire::CallerId id, const proto::Request& request);
  void scan(wire::CallerId id, const proto::Scan& order);
  void repair(wire::CallerId id, const Extent& extent, Bytes content);
  void spare_readers(const Extent& extent, Callback<Status> done);
  Status lend(wire::CallerId id, const proto::Borrow& order);
  void send(wire::CallerId id, proto::Reply message, Bytes body = {});
  void reply(wire::CallerId id, const Status& outcome);
  proto::State state() const;
  proto::State state_of_standby() const;
  void describe_volumes(Lsn source_lsn, proto::State& state, const std::string& only = {}) const;
  void describe_partings(proto::State& state) const;

  void pass_cuts(const ship::Commitment& stored);  // Those up to its image.
  void note_applied_cut();
  void hold();
  void release();
  Status pin(wire::CallerId id, const proto::Pin& pin, bool is_pledge);
  Status take_view(wire::CallerId id, const Result<std::shared_ptr<Snapshot>>& snapshot);
  Status pin_since(wire::CallerId id, std::uint64_t snapshot);
  Status pin_past(wire::CallerId id, const wire::CutName& cut);
  std::vector<wire::Parting> partings_before(const wire::CutName& cut) const;  // Newest first.
  void go_back_to_kept(wire::CallerId id, const std::vector<wire::Parting>& cuts);
  void reply_reserved(wire::CallerId id, const wire::CutName& cut, const Status& outcome);
  void reserve(const wire::CutName& cut, store::OnBad on_bad, Callback<Status> done);
  void pledge(wire::CallerId id, const wire::CutName& cut, store::OnBad on_bad,
              Callback<Status> done);
  bool offer(const proto::Point& point, Lsn lsn);  // Whether any caller had waited for it.
  Result<std::shared_ptr<Snapshot>> take_snapshot(const proto::Point& point, Lsn lsn,
                                                  bool is_lasting = false);
  undo::Hold::Terms terms_of_view(bool is_lasting) const;
  std::shared_ptr<Snapshot> make_view(const undo::Held& hold, proto::Point point);
  proto::Point point_of(const ship::proto::HeldCut& held) const;
  // The volumes that were whole at the point and still have the same file, with their sizes then.
  undo::PastVolumes volumes_at(const proto::Point& point) const;
  undo::PastVolumes volumes_by_layout(const proto::Point& point, bool with_withheld) const;
  undo::PastVolumes volumes_of_view(const Caller& caller) const;  // None that is withheld.
  std::optional<proto::PastVolume> as_own(proto::PastVolume volume) const;  // Of the other copy.
  bool awaits_apply_limit() const;
  bool awaits_comparison() const;  // It has a trusted file, so it makes no point or snapshot.
  bool may_regain_points_from(const proto::State& partner) const;
  std::optional<Lsn> present_beside(const proto::State& partner) const;
  bool is_needed_by_a_rollback(const proto::NamedSnapshot& about) const;
  bool still_has(const proto::PastVolume& volume) const;
  bool has_changed_unseen(const proto::PastVolume& volume) const;
  Status check_whole(const wire::CutName& cut) const;  // As a point of the history.
  Lsn committed_lsn() const;

  void end_undone(const proto::Undone& undone);
  void when_at_rest(Callback<> then);
  void rewrite(std::function<Status(store::Image&)> work, Callback<Status> done);

  std::string id_for_drill_at(std::uint64_t cut) const;
  bool end_views(const Error& reason, absl::FunctionRef<bool(const Snapshot&)> goes);
  bool is_of_a_command(const Snapshot& view) const;
  std::vector<Snapshot*> views() const;
  std::uint64_t used_bytes(const Snapshot& view) const;
  std::uint64_t bytes_free_of_snapshots() const;
  std::uint64_t kept_free_bytes() const;
  void limit_old_content();
  std::uint64_t room_for_snapshots() const;
  std::uint64_t measure_unreserved_room();  // Of that.
  Status reserve_room(Caller& caller, std::uint64_t bytes);
  void watch_soon();
  void watch();
  void measure_space();
  bool stops_for_space() const;
  bool stops_clients() const;
  bool waits_for_snapshots() const;
  Shortage::Disk disk_at_last_check() const;
  const Burden& burden() const;
  void yield_space();
  void yield_the_past(std::uint64_t lacking, const std::string& reason);
  void yield_expendable(const std::string& reason);
  void yield_to_clients();
  void yield_time();
  bool disk_hangs() const;
  std::string history_problem() const;
  std::string snapshot_problem() const;
  std::string space_problem() const;

  env::Env env_;
  store::Store& store_;
  const config::Config& config_;
  std::string node_;
  std::string shard_;
  std::string folder_;
  LayoutSource layout_;
  HasOtherFile has_other_file_;
  std::function<void(proto::State&)> tell_trust_ = [](proto::State&) {};
  HistoryServices& neighbours_;  // With this one.
  Origins origins_;
  std::unique_ptr<env::Worker> cleaner_;
  std::unique_ptr<env::Worker> meter_;  // Of the free space, which must not wait for the cleaner.
  bool is_measuring_space_ = false;
  std::unique_ptr<Past> past_;
  std::unique_ptr<Window> window_;
  std::unique_ptr<Shelf> shelf_;
  std::unique_ptr<ShelfLeveller> leveller_;
  std::unique_ptr<PointLeveller> point_leveller_;
  std::unique_ptr<LostBlocks> lost_;
  std::unique_ptr<PastMender> mender_;
  std::unique_ptr<Offers> offers_;
  std::unique_ptr<Offering> offering_;
  std::uint64_t epoch_ = 0;  // Whose cuts the layout describes, as a standby's. Or else zero.
  const ship::Inbox* inbox_ = nullptr;
  const ship::Vitals* vitals_ = nullptr;        // While there is that.
  std::optional<ship::proto::HeldCut> image_;   // The cut at the apply limit.
  std::uint64_t applied_cut_ = 0;               // The volumes have reached it.
  std::optional<wire::Members> whole_members_;  // Of `image_`, if its commit left none behind.
  bool is_second_copy_ = false;
  bool is_serving_ = false;
  bool long_write_waits_ = false;
  bool is_inheriting_ = false;
  Lsn received_until_{};
  std::optional<Nanos> received_at_;
  std::optional<LastCommit> last_commit_;
  wire::CutName newest_complete_;
  Lsn newest_complete_lsn_{};
  std::uint64_t pledged_cut_ = 0;
  std::optional<wire::CallerId> sole_pledger_;
  StallWatch::Steps checked_pieces_ = std::make_shared<std::atomic<std::uint64_t>>();
  std::shared_ptr<Drill> drill_;
  std::optional<undo::PastVolumes> drill_volumes_;  // As Caller::volumes.
  std::string drill_id_;
  std::weak_ptr<void> repair_;  // It lives while one is changing what the past shows.
  DrillNotes drill_notes_;
  std::unique_ptr<DrillNote> partners_note_;
  std::set<std::uint64_t> written_drills_;  // The cuts of ended drills that were written to.
  // The first commit that it stored in this epoch, or the last before a repair. Drills up to it may
  // have shown other content.
  std::optional<std::uint64_t> first_commit_;
  std::map<wire::CallerId, Caller> callers_;
  proto::Bookmark bookmark_;
  Nanos bookmark_ends_at_{};
  Bytes bookmarked_layout_;  // A restore, or another volume of the same name, changes it.
  Callback<> held_back_;
  KeptCuts kept_;
  std::unique_ptr<WaitingTrims> trims_;  // With the inbox.
  std::optional<Borrower> borrower_;
  std::unique_ptr<env::Timer> hold_timer_;
  std::unique_ptr<env::Timer> watch_timer_;
  std::unique_ptr<env::Timer> rest_timer_;
  int checks_behind_ = 0;
  int checks_saving_ = 0;  // These two are of those.
  int checks_with_views_ = 0;
  Nanos log_grown_at_ = Nanos::min();
  // At the last check.
  std::uint64_t free_bytes_ = UINT64_MAX;
  std::uint64_t log_bytes_ = UINT64_MAX;
  bool log_has_grown_ = false;
  Shortage shortage_;
  std::optional<Nanos> clients_stopped_at_;  // For space, by any shard of the node.
  mutable Burden burden_;                    // Each neighbour asks for it at each check.
  wire::Callers<proto::Request> service_;
  Lifetime role_;
};

}  // namespace tidemark::history
