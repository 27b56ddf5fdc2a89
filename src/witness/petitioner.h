// Asks the other site for a source node's lease, about once a second. It keeps a line to each half
// of that site, so that losing a node there costs no renewal. Loop thread only.
#pragma once

#include <array>

#include "config/config.h"
#include "env/dialer.h"
#include "witness/lease.h"

namespace tidemark::witness {

class Petitioner {
 public:
  // `config` and `lease` must outlive it. `site` is the other one.
  Petitioner(env::Env env, const config::Config& config, std::string site, std::uint64_t epoch,
             Lease& lease, std::function<std::uint64_t()> config_serial);

  void hurry() { timer_->set(0ns); }

 private:
  struct Line {
    std::unique_ptr<env::Dialer> dialer;
    std::size_t turn = 0;
    Nanos move_on_at = Nanos::min();
  };

  void ask_both();
  void ask(Line& line);
  void on_grant(Line& line, const env::Message& message);

  env::Env env_;
  const config::Config& config_;
  std::string site_;
  std::uint64_t epoch_;
  Lease& lease_;
  std::function<std::uint64_t()> config_serial_;
  std::array<Line, 2> lines_;
  std::unique_ptr<env::Timer> timer_ = env_.loop.timer([this] { ask_both(); });
};

}  // namespace tidemark::witness
