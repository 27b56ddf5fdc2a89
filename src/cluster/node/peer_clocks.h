// The service "clock": tells other nodes this machine's boot clock, and reads two of theirs. Those
// are the next in its site, or else the other site's first. Loop thread only.
#pragma once

#include <deque>
#include <map>

#include "config/config.h"
#include "ship/protocol.h"
#include "wire/callers.h"

namespace tidemark::node {

class PeerClocks {
 public:
  // The node read its clock after `asked_at`, which is by this machine's boot clock.
  using OnReading = Callback<const std::string&, const ship::proto::Moment&, Nanos /*asked_at*/>;

  // The references outlive it.
  PeerClocks(env::Env env, const config::Config& config, const config::Node& self,
             OnReading on_reading);

  void dial();  // Those that it has no channel to.
  void ask();   // Those that it has one to.
  // Whether a reading that was asked for since then is due from a node that is never that late.
  bool awaits(Nanos asked_since, Nanos longest_delay) const;

 private:
  struct Line {
    std::unique_ptr<env::Channel> channel;
    std::deque<Nanos> asked_at;  // Unanswered, oldest first.
  };

  std::vector<std::string> peers() const;
  void take(const std::string& node, const env::Message& reply);

  env::Env env_;
  const config::Config& config_;
  const config::Node& self_;
  OnReading on_reading_;
  std::map<std::string, Line> lines_;
  wire::Callers<ship::proto::Moment> callers_;
};

}  // namespace tidemark::node
