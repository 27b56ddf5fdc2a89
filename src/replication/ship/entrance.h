// A network on which a service is also called by way of a carrier. Such a channel's peer is the
// node that has signed for it, and never the carrier.
#pragma once

#include <list>

#include "env/env.h"
#include "ship/tunnel.h"

namespace tidemark::ship {

class Entrance final : public NetworkLayer {
 public:
  explicit Entrance(env::Env env) : NetworkLayer(env.network), loop_(env.loop) {}

  // For one service, whose acceptor must be cleared before this is destroyed.
  void listen(const std::string& service, Callback<std::unique_ptr<env::Channel>> accept) override;

 private:
  struct Stranger {
    std::unique_ptr<Tunnel> tunnel = std::make_unique<Tunnel>();
    Bytes nonce;
  };
  using Strangers = std::list<Stranger>;

  void accept_carried(std::unique_ptr<env::Channel> channel);
  void challenge(Stranger& stranger);
  void check(Strangers::iterator stranger, const env::Message& message);

  env::Loop& loop_;
  std::string service_;
  Callback<std::unique_ptr<env::Channel>> accept_;
  Strangers strangers_;
};

}  // namespace tidemark::ship
