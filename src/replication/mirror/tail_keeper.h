// A source node's service to its neighbours: keeps the tails of their journals.
//
// Invariants:
//  - A tail has one writer, the channel that opened it, and no hole.
//  - A tail that has a writer grows on another thread; see mirror/intake.h. One that has none does
//    not, since its lane is stopped first. So a fence saves all that was ever acknowledged.
//  - A tail is on disk, and takes no more records, before anyone is told where it ends.
//  - A tail whose writer has gone is kept for as long as its shard's key names it, or may
//    have forgotten it, unless the shard releases it.
//  - One that is only on the key's trail is kept while there is room: its shard has it too.
//  - No tail is both fenced and released.
//  - A file that cannot be used is kept for as long as any key names it: a restart may yet read it.
//  - No tail is called lost while a shortage keeps the folder from being read.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "mirror/fence_room.h"
#include "mirror/intake.h"
#include "mirror/keeper_port.h"
#include "mirror/pulse.h"
#include "mirror/shard_key.h"

namespace tidemark::mirror {

class TailKeeper {
 public:
  struct Events {
    Callback<> on_orphans;                                 // Or a silence has begun or ended.
    Callback<const std::string&, const ShardKey&> on_key;  // As just read, with its shard.
  };

  struct Silence {
    std::uint64_t tail = 0;
    std::string shard;
    Nanos lasted{};  // Without this process's own stalls.
    bool has_hung_up = false;
  };

  // Begins to load the fenced tails in `folder`. A journal's size sets the scale of its bounds. No
  // job needs it to live on, so the loop may be an env::LooseWorkers.
  TailKeeper(env::Env env, std::string node, std::string folder, std::set<std::string> site_nodes,
             std::uint64_t journal_bytes, Events events);

  void set_site_nodes(std::set<std::string> nodes) { site_nodes_ = std::move(nodes); }
  bool has_loaded() const { return has_loaded_; }  // Until then it may have any fenced tail.
  std::vector<std::uint64_t> orphans() const;
  // Of the writers that have hung up, or have sent no run and missed two pings.
  std::vector<Silence> silences() const;
  std::vector<proto::Tail> fenced_tails_of(const std::string& shard) const;  // Without runs.
  // Some runs from `from` on, and few past `to`. `done` may run before the call returns, or never
  // if the tail goes meanwhile.
  void read(const std::string& shard, std::uint64_t id, Lsn from, Lsn to,
            Callback<Result<proto::Tail>> done) const;
  void note_keeping_up() { kept_up_at_ = env_.clock.steady(); }  // A shard of this node does.
  void set_on_wrong_disk(bool is_wrong) { ledger_.is_on_wrong_disk = is_wrong; }

 private:
  struct Kept {
    std::unique_ptr<LongTail> tail;
    std::optional<wire::CallerId> writer;
    enum { kInMemory, kSaving, kSaved } place = kInMemory;
    std::vector<wire::CallerId> fencers;  // Waiting until it is saved.
    std::optional<Nanos> heard_at;        // From its writer. A running time.
    Lsn heard_up_to{};
    bool is_silent = false;
    std::unique_ptr<Intake> intake;
    // What the writer was told.
    bool has_complained = false;
    bool keeps_up = false;
    bool is_pressed = false;
    Lsn last_seen{};

    bool has_grown();  // Since the last call.
  };

  struct Loaded {
    std::map<std::uint64_t, Result<std::unique_ptr<LongTail>>> tails;
    std::vector<std::string> pieces;  // The names of their folders.
  };
  void load();
  void on_loaded(Result<Loaded> loaded);
  void remove_stray_pieces(const std::vector<std::string>& names);
  void on_request(wire::CallerId caller, const proto::ToKeeper& request);
  Status serve(wire::CallerId caller, const proto::ToKeeper& request);
  Status open(wire::CallerId caller, const proto::ToKeeper& request);
  void size_pieces();
  Status answer_ping(Kept& kept, const proto::ToKeeper& ping);
  void look_after(Kept& kept, bool is_pinged);
  void fence(wire::CallerId caller, const proto::Tail& order);
  void release(wire::CallerId caller, std::uint64_t id);
  void hang_up_on_writer(std::uint64_t id);
  void on_saved(std::uint64_t id, const Status& saved);
  void send_part(wire::CallerId caller, const proto::Tail& part);
  void on_pulse();
  void watch_writers();
  void refuse(wire::CallerId caller, const Error& reason);
  void part_from(wire::CallerId caller);
  void sweep();
  void sweep_unusable();
  std::uint64_t bytes_to_fence() const;
  bool has_room_for(LongTail& tail) const;
  void drop(std::uint64_t id);
  LongTail::Place place_of(std::uint64_t id) const;

  env::Env env_;
  std::string node_;
  std::string folder_;
  std::set<std::string> site_nodes_;
  std::uint64_t journal_bytes_;
  Events events_;
  bool has_loaded_ = false;
  Ledger ledger_;
  Nanos kept_up_at_ = Nanos::min();
  std::map<std::uint64_t, Kept> tails_;
  std::set<std::uint64_t> unusable_;
  std::deque<std::uint64_t> released_;  // The latest, for a shard that missed the answer.
  std::map<wire::CallerId, std::uint64_t> tail_of_;
  Pulse pulse_;
  std::uint64_t pulses_ = 0;
  std::unique_ptr<env::Timer> sweep_timer_;
  std::unique_ptr<env::Timer> load_timer_;
  std::unique_ptr<env::Worker> worker_;
  std::unique_ptr<env::Worker> syncer_;  // Of pieces.
  FenceRoom room_;
  KeeperPort callers_;  // After the tails, which its lanes extend until it is destroyed.
  Lifetime lifetime_;
};

}  // namespace tidemark::mirror
