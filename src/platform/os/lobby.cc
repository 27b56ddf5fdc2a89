#include "os/lobby.h"

#include <algorithm>

namespace tidemark::os {

Lobby::Lobby(Reactor& reactor, const env::Clock& clock, const NetworkLimits& limits)
    : clock_(clock), limits_(limits), timer_(reactor.timer([this] { give_turns(); })) {}

void Lobby::add(std::unique_ptr<Connection> connection) {
  if (all_.size() >= limits_.most_ungreeted) release(*all_.front());
  Connection* added = all_.emplace_back(std::move(connection)).get();
  added->when_called_on([this, added] {
    waiting_.push_back(added);
    give_turns();
  });
}

std::unique_ptr<Connection> Lobby::release(const Connection& connection) {
  std::erase(waiting_, &connection);
  std::erase_if(turns_, [&](const Turn& turn) { return turn.connection == &connection; });
  if (!waiting_.empty()) timer_->set(0ns);
  const auto found = std::ranges::find(all_, &connection, &std::unique_ptr<Connection>::get);
  auto released = std::move(*found);
  all_.erase(found);
  return released;
}

void Lobby::give_turns() {
  while (!waiting_.empty()) {
    const Nanos now = clock_.steady();
    if (turns_.size() >= limits_.most_shaking_hands) {
      if (now < turns_.front().ends_at) return timer_->set(turns_.front().ends_at - now);
      release(*turns_.front().connection);
    }
    Connection* next = waiting_.back();
    waiting_.pop_back();
    turns_.push_back({next, now + limits_.turn});
    next->answer();
  }
}

}  // namespace tidemark::os
