// Elects the site's leader through one etcd key, which the leader keeps rewriting. A node takes
// the key over when it has stood still for a while: a short one if the leader's beats have stopped
// too. Nothing that is safe depends on there being only one leader, so a leader that cannot reach
// etcd carries on until it hears of another.
//
// A leader that should go names its successor. All nodes follow that one at once, and it takes the
// key afterwards. If it does not, they return to the key's holder.
#pragma once

#include <string>

#include "env/env.h"
#include "site/stalls.h"

namespace tidemark::site {

class Election {
 public:
  struct Events {
    Callback<const std::string&> on_leader;
    Callback<> on_look;  // It has read the key as a follower, at a pace that etcd bears from all.
    Callback<> on_beat;  // It leads: tell the followers, for their hear_beat().
  };

  Election(env::Env env, std::string node, std::size_t nodes_in_site, Events events);

  void set_site_size(std::size_t nodes);
  // In a standby site a new leader costs next to nothing, so it is taken sooner.
  void set_standby(bool is_standby) { is_standby_ = is_standby; }
  void hear_beat(bool stands_last);
  void hear_of_choice(const std::string& successor);  // From the leader.
  // The leader does not answer: look at the key now, and often.
  void suspect_leader();
  // A peer that has etcd follows `leader`. That counts only while this node lacks etcd.
  void hear_of(const std::string& leader);
  void hear_of_successor(const std::string& leader);  // From that node itself.
  bool lacks_etcd() const;                            // For longer than a stall.
  bool is_starved() const { return stalls_.is_starved(env_.clock.steady()); }
  bool is_stalling() const { return stalls_.is_stalling(); }
  std::optional<Nanos> etcd_read_time() const { return read_time_; }  // Smoothed.
  // Takes the key from a leader that still rewrites it, unless this node is unfit to lead.
  void seize();
  // Lets another node take the key, and leads until one does: there may be none.
  void make_way();
  bool makes_way() const { return env_.clock.steady() < abstain_until_; }
  // Before the process ends: frees the key, so that no other node has to wait out its silence.
  void leave(Callback<> done);

 private:
  void pulse();
  void set_pulse(Nanos delay);
  void look_soon();
  void step();
  void read();
  void on_entry(const env::Entry& entry, Nanos asked_at);
  void write();
  void note_etcd(bool has_answered);
  void learn(const std::string& leader);

  env::Env env_;
  std::string node_;
  Nanos beat_interval_{};
  Nanos calm_interval_{};
  Nanos watchful_interval_{};
  Nanos time_to_settle_{};
  Events events_;
  std::string leader_;
  env::Revision revision_{};
  std::optional<Nanos> changed_at_;  // When `revision_` was first seen.
  std::optional<Nanos> free_since_;  // When the key was first seen to be free, at that revision.
  Nanos abstain_until_ = Nanos::min();
  Nanos leader_settled_at_ = Nanos::min();
  Nanos seizes_until_ = Nanos::min();
  std::string predecessor_;            // The last leader that named its successor.
  Nanos passes_until_ = Nanos::min();  // For so long its name in the key is old news.
  std::optional<Nanos> etcd_fails_since_;
  std::optional<Nanos> read_time_;
  Nanos silent_from_ = Nanos::max();
  bool is_standby_ = false;
  bool stands_last_ = false;
  bool is_watchful_ = false;  // It has suspected the leader, and looks often.
  Stalls stalls_;
  Nanos pulse_set_at_{};
  Nanos pulse_due_{};
  std::unique_ptr<env::Timer> pulse_timer_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::site
