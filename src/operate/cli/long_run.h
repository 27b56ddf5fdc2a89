// What the commands that move or compare whole volumes have in common.
#pragma once

#include <cmath>
#include <memory>
#include <string>

#include "config/quantity.h"
#include "env/loop.h"

namespace tidemark::cli {

// Zero for "none", which leaves the pace to the link and the disks.
inline Result<std::uint64_t> parse_rate_or_none(const std::string& text) {
  constexpr std::uint64_t kLeastRate = 100'000;
  if (text == "none") return 0;
  auto rate = config::parse_rate(text);
  if (rate && *rate < kLeastRate) return fail("--rate must be at least 100 kB/s");
  return rate;
}

// Goes by the mean speed since the work was first seen to have begun.
class Forecast {
 public:
  // The end of a line of progress, such as ", about 3 min left". Empty until that is known.
  std::string time_left(double share, Nanos now) {
    if (first_share_ == 0 || share < first_share_)
      std::tie(first_share_, first_at_) = std::pair(share, now);
    if (share == first_share_ || share >= 1) return {};
    const double seconds = to_seconds(now - first_at_) * (1 - share) / (share - first_share_);
    if (seconds < 120) return fmt::format(", about {:.0f} s left", std::ceil(seconds));
    if (seconds < 7200) return fmt::format(", about {:.0f} min left", seconds / 60);
    return fmt::format(", about {:.0f} h left", seconds / 3600);
  }

 private:
  double first_share_ = 0;
  Nanos first_at_{};
};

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
