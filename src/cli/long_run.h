// What the commands that move or compare whole volumes have in common.
#pragma once

#include <memory>
#include <string>

#include "config/quantity.h"
#include "env/loop.h"

namespace tidemark::cli {

inline Result<std::uint64_t> parse_rate_option(const std::string& text) {
  constexpr std::uint64_t kLeastRate = 100'000;
  auto rate = config::parse_rate(text);
  if (rate && *rate < kLeastRate) return fail("--rate must be at least 100 kB/s");
  return rate;
}

// Zero for "none", which leaves the pace to the link.
inline Result<std::uint64_t> parse_rate_or_none(const std::string& text) {
  return text == "none" ? 0 : parse_rate_option(text);
}

// Says how far a command has come every few seconds, for as long as it exists.
class Ticker {
 public:
  Ticker(env::Loop& loop, Callback<> say)
      : timer_(loop.timer([this, say = std::move(say)]() mutable {
          say();
          timer_->set(kInterval);
        })) {
    timer_->set(kInterval);
  }
  Ticker(const Ticker&) = delete;
  Ticker& operator=(const Ticker&) = delete;

 private:
  static constexpr Nanos kInterval = 2s;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::cli
