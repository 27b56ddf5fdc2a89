// A source node's side of pacing: reports its shards' demands, and holds what they were granted.
#pragma once

#include <map>
#include <string>

#include "bandwidth/share.h"
#include "env/dialer.h"

namespace tidemark::bandwidth {

class Client;

// One shard's allowance on the link. Destroy it before its Client.
class Allowance {
 public:
  struct Events {
    std::move_only_function<Demand()> demand;
    Callback<> on_more;  // may_send() may have become true.
  };

  Allowance(Client& client, std::string shard, Events events);
  ~Allowance();
  Allowance(const Allowance&) = delete;
  Allowance& operator=(const Allowance&) = delete;

  // If not, on_more follows, or the caller's own acknowledgements will make room.
  bool may_send(std::uint64_t in_flight_bytes);
  bool is_open() const { return share_.is_open; }
  bool is_nearly_full() const { return share_.is_nearly_full; }
  // A batch size that does not overshoot the share by much.
  std::uint64_t step_bytes() const;
  // What may be sent in one go. Nothing under a cap, where only steps keep to the rate.
  std::uint64_t room_bytes(std::uint64_t in_flight_bytes) const;
  void on_sent(std::uint64_t bytes);
  void on_delivered(std::uint64_t bytes, Nanos round_trip);
  void on_demand_gone();

 private:
  friend class Client;
  void set_share(Share share);
  void refill();

  Client& client_;
  std::string shard_;
  Events events_;
  Share share_;
  double credit_bytes_ = 0;  // Negative after a batch, until the rate has paid for it.
  Nanos refilled_at_;
  std::uint64_t unreported_bytes_ = 0;
  Nanos least_round_trip_{};  // Since the last report.
  std::unique_ptr<env::Timer> credit_timer_;
};

class Client {
 public:
  // `cap` is the group's, in bytes a second; zero for none.
  Client(env::Env env, std::size_t shards_in_group, std::uint64_t cap);
  void set_group(std::size_t shards_in_group, std::uint64_t cap);
  void set_leader(const std::string& node);
  std::uint64_t cap() const { return cap_; }

 private:
  friend class Allowance;
  Share even_share() const;
  void share_evenly();
  void report_within(Nanos delay);
  void report();
  void on_grant(const env::Message& message);

  env::Env env_;
  std::size_t shards_in_group_;
  std::uint64_t configured_cap_;
  std::uint64_t cap_;  // As the leader last said.
  std::map<std::string, Allowance*> allowances_;
  Nanos report_due_{};
  std::unique_ptr<env::Timer> report_timer_;
  env::Dialer leader_;
};

}  // namespace tidemark::bandwidth
