// A node's part in the cuts: exchanges clock readings with their leader, claims the node's shards,
// and carries the grid, verdicts and outcomes to and from the timeline. Loop thread only.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "cut/own_network.h"
#include "cut/protocol.h"
#include "cut/timeline.h"
#include "env/dialer.h"

namespace tidemark::cut {

class Member {
 public:
  // `options` outlives this.
  Member(env::Env env, const Options& options);

  void follow(const std::string& leader);  // Empty: nobody.
  // For how long no leader has been heard. Zero if none ever was.
  Nanos silence() const { return heard_at_ ? env_.clock.steady() - *heard_at_ : 0ns; }
  // The width of its latest bound on another node's clock. Zero if it never had one.
  Nanos last_width() const { return last_width_; }
  Timeline& timeline() { return timeline_; }
  // What the timeline calls the shard.
  std::uint32_t index_of(const std::string& shard) { return index_in(names_, shard); }
  void fill(Stats& stats) const { timeline_.fill(stats); }

 private:
  struct Probe {
    Nanos sent{};
    Nanos sent_at_boot{};
    std::uint64_t claims = 0;  // That were sent before it.
  };

  void greet();
  void reset();
  void give_up(const std::string& reason);
  void on_message(const env::Message& message);
  void take_news(const wire::ToMember& news, Nanos received);
  void plan_next_probe(const Exchange& last, Nanos check_gap);
  void probe();
  Nanos probe_gap() const;
  void claim();
  void add_verdicts(wire::Verdicts& sent, wire::ToLeader& message);
  void send_verdicts();
  void wake_leader_on_write();
  void send(const wire::ToLeader& message);

  env::Env env_;
  const Options& options_;
  std::vector<std::string> names_;
  Timeline timeline_;
  env::Dialer leader_;
  std::string logged_reason_;
  std::optional<Nanos> heard_at_;
  Nanos last_width_{};
  OwnNetwork own_network_{env_};
  std::unique_ptr<env::Timer> probe_timer_;
  std::unique_ptr<env::Timer> wake_timer_;

  // Of the present channel.
  std::optional<Term> term_;
  std::deque<Probe> probes_;  // In flight. Only a far node has more than one.
  int first_exchanges_ = 0;
  std::uint64_t claims_ = 0;
  std::uint64_t claims_heard_ = 0;  // By the leader, as its last echo shows.
  bool is_repeating_ = false;
  bool leader_is_idle_ = false;
};

}  // namespace tidemark::cut
