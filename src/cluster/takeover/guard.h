// Decides how far a source shard may answer, and keeps its key: alone, or mirrored and by whom.
//
// Invariant: for every value that the key has, or may yet get from a swap whose outcome is not
// known, each record up to answerable() is in one of the tails that the value names. A value that
// names none is ALONE. So, in effect, is one that names a released tail: a takeover must fence them
// all. While a value of somebody else's stands, answerable() does not move. A later owner's
// value is never replaced, nor a later run's. If a swap came when it had no lease, the shard may
// have been handed over and etcd have forgotten that, so it then answers nothing until its
// takeover/claim.h holds.
#pragma once

#include "mirror/neighbours.h"
#include "mirror/pulse.h"
#include "mirror/trail.h"
#include "takeover/claim.h"
#include "takeover/disk_watch.h"
#include "takeover/held_tail.h"
#include "wire/register.h"

namespace tidemark::takeover {

class Guard {
 public:
  struct Options {
    mirror::Neighbours::Options neighbours;
    std::uint64_t epoch = 0;
    std::uint64_t terms = 0;       // By sum_of().
    std::uint64_t tail_bytes = 0;  // The most that tails hold for the standby, or else the heir.
    Nanos read_interval{};         // Bounds how long a change that others made goes unnoticed.
    // Its voters are the owner, the local copy and the third, or none if it has no local copy.
    notes::Poll::Question poll;
    wire::Owner owner;
    std::string folder;  // The store's.
    // What `terms` are made of.
    std::uint64_t layout = 0;
    std::vector<std::string> standby_nodes;
  };
  // None may destroy the guard.
  struct Events {
    std::function<std::optional<Lsn>()> delivered;  // The standby has all before this.
    std::function<bool()> is_compared;  // Its copy is not complete, and no tail would make it so.
    Callback<> on_answerable;
    Callback<> on_presence;
    Callback<const mirror::ShardKey&> on_key;
    // While shipping waits for the disk: where the answered writes end.
    std::function<std::optional<Lsn>()> stuck_at;
    std::function<bool()> is_left_behind;  // The standby commits without it.
    std::function<bool()> is_shipping;     // It has a channel to the standby.
    std::function<bool()> is_held_by_the_link;
    Callback<> on_keeping_up;
    std::function<std::optional<Lsn>()> local_copy_needs;  // The tails keep all from there on.
    // It has all before this. None unless it could inherit now, whatever the standby holds.
    std::function<std::optional<Lsn>()> heir_has;
    std::function<mirror::proto::HeirTerms()> heir_terms;
    std::function<bool()> may_have_an_heir;    // Asked whenever it has been without a lease.
    std::function<bool()> has_operators_word;  // As in Claim, like on_superseded.
    Callback<const wire::Epoch&> on_superseded;
    std::function<Lsn()> answered_up_to;
    // A restore, or another machine under this node's name, has changed the key. This is final.
    Callback<> on_claimed;
  };

  // The key must be ALONE or of an earlier epoch, and this run must have appended nothing yet.
  Guard(env::Env env, store::Store& store, cut::Budget& budget, Options options, Events events);
  ~Guard() { store_.pin_from(Lsn{UINT64_MAX}); }

  // Call at once if the key is this seal instead, all of which the disk holds durably.
  void begin_under(const env::Entry& seal);

  void set_cuts(const ship::CutList& cuts) { neighbours_.set_cuts(cuts); }

  Lsn answerable() const { return answerable_; }
  // Whether it is sure that no other node has answered for the shard by now, and, whatever its
  // clocks have done, when `round` began. If it is not, on_answerable follows once it is.
  bool check_lease(mirror::Round round = {});
  mirror::Round begin_round() { return neighbours_.begin_round(); }
  bool is_claimed() const { return is_claimed_; }
  // False when a stand-in may be at work: the shard must then keep out of cuts and off the link.
  bool is_present() const { return is_present_; }
  bool is_mirrored() const;
  // Every answer waits for a neighbour's tail. If not, it needs notes/receipts.h.
  bool rests_on_tails() const;
  bool are_neighbours_silent() const { return neighbours_.are_silent(); }
  // Whether the key has a value that allows that, or may get one from a swap in doubt.
  bool may_be_handed_over() const;
  // Its present voters have decided for it, and the key can name no other heir than theirs.
  bool has_settled_voters() const;
  std::string claim_problem() const { return claim_ ? claim_->problem() : ""; }
  const std::string& etcd_problem() const { return key_.problem(); }
  bool takes_writes() const { return is_present_ && has_title_ && !disk_.holds_writes(); }
  // Why a crash would now stall the recovery point. Empty if it would not.
  std::string exposure() const;
  std::string obstacle_after_a_loss()
      const;  // Why the leader could then not act on its heir terms.
  // What is wrong with this machine, for the status. Empty if nothing is.
  std::string sickness() const;
  std::optional<HeldTail> tail_on(const std::string& node) const;  // If it follows the journal.

  // Call after appending each write.
  void note_write() { neighbours_.note_write(!registered_.empty()); }
  void set_long_write_waits(bool waits) { disk_.set_long_write_waits(waits); }
  // Moves answerable() without an event.
  void on_store_progress();
  void set_options(Options options);
  // Gives up its mirrors until mirror_after(). `done` runs from the loop once no value of the key
  // can name a tail. No write waits for that.
  void go_alone(Callback<> done);
  // Tails may begin again once the standby has more than `lsn`.
  void mirror_after(Lsn lsn) { changed_at_ = lsn; }
  // Seals the shard at its head, once its copies have that or have had their time. Nothing may be
  // appended after this call. `done` runs from the loop, also if etcd could not be reached.
  void seal(mirror::ShardKey::Cause cause, Callback<> done);

 private:
  void on_link_change();
  void step();
  void close_unsound_links();
  void release_if_etcd_fails();
  bool is_replaceable() const;
  Lsn delivered() const;
  Lsn tails_begin() const;
  Lsn delivered_to_all() const;
  Lsn new_tails_begin() const;
  void follow_standby();
  void rest_on_the_heir(std::optional<Lsn> told);
  bool rests_on_the_heir() const { return trail_ && rested_to_; }
  bool can_tails_reach_the_standby() const;
  void take_trail(mirror::proto::Trail trail);
  void inherit_trail(const mirror::ShardKey& key);
  void watch_backlog();
  bool is_a_tail_gaining(Nanos waited) const;
  void watch_waiting();
  void pin_unsent();
  bool advance();
  bool has_lease(bool needs_open_link = true) const;
  bool is_granted(const auto& grants) const;
  bool is_by_another_run(const mirror::ShardKey& key) const;
  void doubt_title();
  void tend_claim();
  bool is_superseded() const;
  mirror::Links needed_links() const;
  bool was_just_away() const { return pulse_.last_gap() >= mirror::kChannel.silence_limit; }
  bool mirrors_before_unsealing() const;
  bool is_too_starved() const;
  void watch_shipping();
  void watch_starvation();
  void step_aside_if_stuck();
  mirror::Links wanted_links();
  bool is_key_outdated() const;
  std::string why_not_mirrored() const;
  void change_key();
  void step_sealing();
  void read();
  void read_doubt();
  void write(mirror::ShardKey::State state, mirror::Links links, Lsn end = {});
  void adopt();
  void on_etcd_answer();

  env::Env env_;
  store::Store& store_;
  Options options_;
  Events events_;
  std::uint64_t run_;
  Lsn run_begin_;
  std::optional<Lsn> changed_at_;         // Where this run last changed the terms.
  std::unique_ptr<mirror::Trail> trail_;  // Without one it is alone.
  Lsn terms_since_ = run_begin_;          // Also of a change that did not pause shipping.
  Nanos trail_since_{};                   // A running time.
  std::optional<Lsn> rested_to_;  // The trail begins here, where the heir was, past the standby.
  mirror::Neighbours neighbours_;
  Lsn answerable_;
  Lsn trimmed_{};  // The most that any tail was told to drop.

  wire::Register<mirror::ShardKey> key_;
  std::optional<mirror::KeyState> adopted_;  // The last that it has seen.
  std::uint64_t serial_ = 0;                 // The highest seen.
  bool is_displaced_ = false;                // The key's value is somebody else's, or stale.
  std::optional<Nanos> sealed_until_;  // While the seal that it began with stands. A running time.
  mirror::Links registered_;           // What the key names.
  std::vector<mirror::Links> in_doubt_;  // What swaps from the key's revision have named.
  mirror::Links proposed_;               // For the next swap, once they hold all that was answered.
  bool is_busy_ = false;
  env::Revision doubted_at_{-1};  // The key's, when it was found to be from before a break of etcd.
  bool is_hearing_etcd_ = false;  // Its answer has come in this turn.
  Nanos next_read_{};
  Nanos next_call_{};

  std::optional<Nanos> behind_until_;
  // These three are running times.
  std::optional<Nanos> etcd_fails_since_;
  std::optional<Nanos> short_handed_since_;
  std::optional<Nanos> waiting_since_;
  std::optional<Nanos> starved_since_;
  bool is_aside_ = false;  // It is starved, and has hung up so as to be taken over.
  Lsn unshipped_{};        // Where the journal ended at `unshipped_since_`.
  Nanos unshipped_since_{};
  bool has_links_backlog_ = false;  // It arose while no neighbour could ship either.
  DiskWatch disk_{store_, env_.disk, options_.folder};
  std::optional<Lsn> last_delivered_;   // It outlasts the sender.
  bool has_title_ = true;               // It knows that the shard has not been handed over.
  std::unique_ptr<Claim> claim_;        // Since the last value of the key that was not its own.
  std::vector<std::string> won_among_;  // The voters of its last claim that won.
  mirror::proto::Win won_;              // For the key.
  bool has_named_an_heir_ = false;      // With no bar, in the key or in a swap in doubt.
  mirror::ShardKey::Cause cause_ = mirror::ShardKey::HUNG_DISK;  // Of a seal that it writes.
  bool is_claimed_ = false;
  bool is_present_ = true;
  bool is_lease_awaited_ = false;
  Callback<> on_alone_;
  Callback<> on_sealed_;
  std::optional<Nanos> sealing_since_;
  mirror::Pulse pulse_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::takeover
