// Takes a stream off a way that answers, but carries far less than another would.
//
// The pacer keeps the link's own queue short. So a stream that is behind, and whose batches queue,
// may have a bottleneck to itself. But a slow link and a busy standby look the same, so the way is
// left only if it loses a race. Later races tell when it is mended.
#pragma once

#include <functional>

#include "ship/race.h"

namespace tidemark::ship {

class ThinRoute {
 public:
  struct Events {
    std::function<Way()> present;
    std::function<std::vector<Way>()> rivals;
    Callback<Way> take;
    Callback<> on_mended;
  };

  // Probes count against a cap on the bandwidth.
  struct Meter {
    std::function<std::uint64_t()> most_bytes = [] { return UINT64_MAX; };  // Of one.
    std::function<void(std::uint64_t)> on_sent = [](std::uint64_t) {};
  };

  ThinRoute(env::Env env, std::string service, Events events);

  void set_meter(Meter meter) { meter_ = std::move(meter); }
  void note_receipt(std::uint64_t bytes, Nanos round_trip);
  // Call it often while there is a stream. It calls no event but the first two.
  void look(bool is_behind, bool lacks_a_receipt);
  void on_stream_end();
  const std::optional<Way>& shunned() const { return shunned_; }

 private:
  // Of being behind.
  struct Spell {
    Nanos began_at{};
    std::uint64_t bytes = 0;
    std::uint64_t queued_bytes = 0;
  };

  void race(std::uint64_t bytes);
  void race_the_shunned();

  env::Env env_;
  std::string service_;
  Events events_;
  Meter meter_;
  Nanos least_round_trip_ = Nanos::max();
  std::optional<Spell> spell_;
  Nanos queued_at_ = Nanos::min();
  Nanos raced_at_ = Nanos::min();
  Nanos rest_{};  // After a race.
  std::optional<Race> race_;
  std::optional<Way> shunned_;
  std::uint64_t shunned_at_bytes_ = 0;
  std::optional<Race> return_race_;
  std::unique_ptr<env::Timer> return_timer_;
};

}  // namespace tidemark::ship
