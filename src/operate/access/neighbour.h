// A node's line to one other node of a site: the next in the order of names that answers. So the
// lines of a site form a ring, however many of its nodes are down. Loop thread only.
#pragma once

#include "access/access.pb.h"
#include "config/config.h"
#include "env/env.h"

namespace tidemark::access {

class Neighbour {
 public:
  struct Events {
    Callback<> on_dial;
    Callback<const proto::Gossip&> on_gossip;
    Callback<> on_nobody;  // It has tried each node once more.
  };

  // `config` must outlive it.
  Neighbour(env::Env env, const config::Config& config, std::string self, std::string site,
            Events events);

  void send(proto::Gossip gossip);  // Lost if there is no channel.

 private:
  std::vector<std::string> candidates() const;
  void dial();
  void go_on();

  env::Env env_;
  const config::Config& config_;
  std::string self_;
  std::string site_;
  Events events_;
  std::size_t place_ = 0;  // Among the candidates.
  bool has_answered_ = false;
  std::unique_ptr<env::Channel> channel_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::access
