// Holds accepted connections until their hello. Anybody may have made them, so both their number
// and the memory that TLS takes for them are bounded: see NetworkLimits. Loop thread only.
#pragma once

#include <deque>
#include <list>

#include "os/network.h"

namespace tidemark::os {

class Lobby {
 public:
  Lobby(Reactor& reactor, const env::Clock& clock, const NetworkLimits& limits);

  void add(std::unique_ptr<Connection> connection);
  std::unique_ptr<Connection> release(const Connection& connection);

 private:
  struct Turn {
    const Connection* connection = nullptr;
    Nanos ends_at{};
  };

  void give_turns();

  const env::Clock& clock_;
  NetworkLimits limits_;
  // Each has the oldest first.
  std::list<std::unique_ptr<Connection>> all_;
  std::deque<Connection*> waiting_;  // They have spoken.
  std::deque<Turn> turns_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::os
