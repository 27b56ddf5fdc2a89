// Finds out whether one way to the standby is much thinner than some other, by sending the same
// number of bytes over each at once. A link that is slow for all of them gives no winner.
// Destroying it cancels it.
#pragma once

#include <functional>
#include <optional>

#include "env/env.h"

namespace tidemark::ship {

struct Way {
  std::string node;
  std::string carrier;  // Empty: direct.

  bool operator==(const Way&) const = default;
};

// Sends so many bytes towards `service`. The answer is a challenge, and changes nothing there.
std::unique_ptr<env::Channel> knock(env::Network& network, const Way& way,
                                    const std::string& service, std::uint64_t bytes,
                                    env::ChannelOptions options, env::ChannelEvents events);

class Race {
 public:
  struct Field {
    std::string service;
    Way suspect;
    std::vector<Way> rivals;
    std::uint64_t bytes = 0;
    std::function<void(std::uint64_t)> on_sent;
  };

  // `done` gets the rival that has beaten the suspect clearly in every heat. It may destroy this.
  Race(env::Env env, Field field, Callback<std::optional<Way>> done);

 private:
  void begin_heat();
  void on_arrival(const Way& way);
  void end_heat();
  void finish(std::optional<Way> winner);

  env::Env env_;
  Field field_;
  Callback<std::optional<Way>> done_;
  int heats_ = 0;
  Nanos began_at_{};
  std::optional<Way> first_;  // Of this heat.
  std::vector<std::unique_ptr<env::Channel>> channels_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::ship
