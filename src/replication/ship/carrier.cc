#include "ship/carrier.h"

#include "ship/detour.pb.h"
#include "ship/tunnel.h"
#include "wire/pack.h"

namespace tidemark::ship {
namespace {
// Twice what a sender keeps in flight. Past it, the pipe is closed.
constexpr std::uint64_t kMostQueuedBytes = 64 * kMiB;
}  // namespace

Carrier::Carrier(env::Network& network, std::function<bool(const env::Peer&)> admits)
    : network_(network), admits_(std::move(admits)) {
  network_.listen(kCarryService, [this](auto channel) { accept(std::move(channel)); });
}

Carrier::~Carrier() { network_.listen(kCarryService, {}); }

void Carrier::accept(std::unique_ptr<env::Channel> channel) {
  if (!admits_(channel->peer())) return;
  const auto pipe = pipes_.insert(pipes_.end(), Pipe{std::move(channel)});
  auto on_message = [this, pipe](env::Message message) {
    pipe->callee ? pass(pipe, *pipe->callee, std::move(message)) : call_on(pipe, message);
  };
  pipe->caller->set_events({on_message, [this, pipe](const Error&) { pipes_.erase(pipe); }});
}

void Carrier::call_on(Pipes::iterator pipe, const env::Message& first) {
  const auto route = wire::unpack<proto::Route>(first.head);
  if (!route) return void(pipes_.erase(pipe));
  pipe->callee = network_.connect(
      route->node(), carried(route->service()), kAcrossTheLink,
      {[this, pipe](env::Message message) { pass(pipe, *pipe->caller, std::move(message)); },
       [this, pipe](const Error&) { pipes_.erase(pipe); }});
}

void Carrier::pass(Pipes::iterator pipe, env::Channel& to, env::Message message) {
  if (to.queued_bytes() > kMostQueuedBytes) return void(pipes_.erase(pipe));
  to.send({.head = std::move(message.head), .body = std::move(message.body)});
}

}  // namespace tidemark::ship
