// What a shard with no mirrors may answer; see journal/decisions/receipts.md.
//
// Invariant: no answer leaves unless another machine has lately taken this run's note. A witness
// takes one only from a disk that holds its last, so a restore ends a run by giving each witness a
// note that no old disk holds (revocation.h).
//
//   witness            | is asked when                 | an answer needs
//   -------------------|-------------------------------|-------------------------------------
//   either peer        | always                        | a receipt for its position or round
//   etcd               | no peer answers within 0.1 s  | the same
//   etcd               | the site has no other node    | a receipt from the last 3 s
//   the standby's copy | none of those within 0.5 s    | a receipt from the last 3 s
//   the operator       |                               | a word given since the lease ran out
//
// The only machine of a site needs none.
#pragma once

#include "notes/etcd_note.h"

namespace tidemark::notes {

class Receipts {
 public:
  struct Site {
    bool has_peers = false;
    bool has_other_machines = false;  // Nodes, or members of etcd.
    std::vector<std::string> copies;  // In the other site.
  };
  // None may destroy this object.
  struct Events {
    std::function<mirror::proto::Note()> note;  // Of what is durable and may be answered.
    // A client for the standby's copies, which calls step() and gives its receipts to that.
    std::function<std::unique_ptr<NoteClient>(Callback<const mirror::proto::Receipt&>)> ask_copies;
    std::function<Nanos()> operators_word_at;  // By Clock::boot().
    Callback<> on_progress;
  };

  // Until the first receipt it goes by the order that promoted the shard, or by its start.
  Receipts(env::Env env, NoteClient& peers, EtcdNote& etcd, Events events);

  void set_site(Site site);
  void tell();  // The peers, of the present position. From the first call on it keeps its lease.
  void await(Lsn lsn);  // Some answer waits for that position, which has been told.
  void await(mirror::Round round);
  void take_from_peer(const mirror::proto::Receipt& receipt);
  void doubt_the_peers() { are_peers_slow_ = true; }  // Until one answers promptly.
  void step();                                        // Call when a witness has answered or failed.
  void end() { is_ended_ = true; }

  Lsn answerable() const;
  // If it is false, on_progress follows once it is true.
  bool check_lease(mirror::Round round = {});
  bool does_the_standby_object() const;

 private:
  bool is_excused() const;
  bool goes_by_the_clock() const;
  bool has_lapsed(Nanos now) const { return now >= std::max(near_until_, far_until_); }
  bool is_waiting() const { return noted_ < wanted_lsn_ || vouched_ < wanted_round_; }
  mirror::proto::Receipt request_for(const mirror::proto::Note& note, Nanos now) const;
  void tick();
  void watch_closely();
  bool are_peers_late(Nanos now) const;
  void ask_etcd(Nanos now);
  void ask_standby(Nanos now);
  void take_from_etcd(Nanos now);
  void take_from_standby(const mirror::proto::Receipt& receipt);
  void take_from_near(const mirror::proto::Receipt& receipt, Nanos now);
  void take(const mirror::proto::Receipt& receipt);

  env::Env env_;
  NoteClient& peers_;
  EtcdNote& etcd_;
  Events events_;
  Site site_;
  std::unique_ptr<NoteClient> copies_;  // While this site's witnesses are silent.
  bool has_begun_ = false;
  bool is_ended_ = false;

  Lsn wanted_lsn_{};
  Lsn noted_{};
  mirror::Round wanted_round_{};
  mirror::Round asked_round_{};
  mirror::Round vouched_{};

  // All times are by Clock::boot().
  Nanos near_until_ = Nanos::min();  // The lease from a peer or etcd.
  Nanos far_until_ = Nanos::min();
  Nanos next_beat_{};
  Nanos peers_heard_up_to_ = Nanos::min();  // When the last request that they answered left.
  Nanos etcd_heard_up_to_ = Nanos::min();
  std::optional<Nanos> peers_owe_since_;
  std::optional<Nanos> site_owes_since_;
  std::optional<Nanos> etcd_counts_from_;
  bool are_peers_slow_ = false;
  bool is_site_prompt_ = true;  // Or else the standby's receipts count.
  bool is_watching_ = false;    // The timer is set to the short tick.
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Timer> round_timer_;
};

}  // namespace tidemark::notes
