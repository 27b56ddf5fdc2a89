// A node's link to the leader: exchanges clock readings, claims the node's shards, and carries
// announcements, verdicts and outcomes to and from the timeline. Loop thread only.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cut/clock_bound.h"
#include "cut/cuts.h"
#include "cut/protocol.h"
#include "cut/timeline.h"
#include "env/dialer.h"

namespace tidemark::cut {

class Member {
 public:
  // `options` outlives this.
  Member(env::Env env, const Options& options);

  void follow(const std::string& leader);
  Timeline& timeline() { return timeline_; }
  // What the timeline calls the shard.
  std::uint32_t index_of(const std::string& shard) { return index_in(names_, shard); }
  void fill(Stats& stats) const;

 private:
  struct Probe {
    Nanos sent;
    Ticket marked;
  };

  void reset();
  void greet();
  void on_message(const env::Message& message);
  void on_echo(const Exchange& exchange, Ticket marked, Nanos check_gap);
  void on_announcement(const wire::Announcement& announcement);
  void give_up(const std::string& reason);
  void probe();
  Nanos probe_gap() const;
  void begin_checks();
  void claim();
  void send_verdict(Nanos time, bool vouches);
  void wake_leader_on_write();
  void send(const wire::ToLeader& message);

  env::Env env_;
  const Options& options_;
  std::vector<std::string> names_;
  ClockBound bound_;
  Timeline timeline_;
  env::Dialer dialer_;
  std::unique_ptr<env::Timer> probe_timer_;
  std::unique_ptr<env::Timer> wake_timer_;
  std::string logged_reason_;

  // Of the present channel.
  std::optional<Term> term_;
  std::optional<Probe> probe_;  // The one in flight.
  int first_exchanges_ = 0;
  bool leader_is_idle_ = false;
  bool leader_uses_barriers_ = false;
};

}  // namespace tidemark::cut
