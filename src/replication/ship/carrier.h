// A node's service to a source node that has no route to the standby or its leader: passes channels
// on, message by message. It keeps nothing, and when either side closes, so does the other.
#pragma once

#include <functional>
#include <list>

#include "env/network.h"

namespace tidemark::ship {

class Carrier {
 public:
  Carrier(env::Network& network, std::function<bool(const env::Peer&)> admits);
  ~Carrier();
  Carrier(const Carrier&) = delete;
  Carrier& operator=(const Carrier&) = delete;

 private:
  struct Pipe {
    std::unique_ptr<env::Channel> caller;
    std::unique_ptr<env::Channel> callee;
  };
  using Pipes = std::list<Pipe>;

  void accept(std::unique_ptr<env::Channel> channel);
  void call_on(Pipes::iterator pipe, const env::Message& first);
  void pass(Pipes::iterator pipe, env::Channel& to, env::Message message);

  env::Network& network_;
  std::function<bool(const env::Peer&)> admits_;
  Pipes pipes_;
};

}  // namespace tidemark::ship
