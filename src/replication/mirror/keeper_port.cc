#include "mirror/keeper_port.h"

namespace tidemark::mirror {
namespace {
// A caller that asks for more while this much waits for it is closed.
constexpr std::uint64_t kMostUnreadBytes = env::kMaxMessageBytes;
}  // namespace

KeeperPort::KeeperPort(env::Env env, Events events) : env_(env), events_(std::move(events)) {
  env_.network.listen(kKeeperService, [this](auto channel) { accept(std::move(channel)); });
}

void KeeperPort::send(wire::CallerId id, env::Message message) {
  if (lanes_.contains(id)) lane(id).channel().send(std::move(message));
}

void KeeperPort::stop_answering(wire::CallerId id) {
  if (lanes_.contains(id)) lane(id).stop_answering();
}

void KeeperPort::accept(std::unique_ptr<env::Channel> channel) {
  if (!events_.admits(channel->peer())) return;
  const wire::CallerId id{++last_id_};
  auto on_message = [this, id](env::Message message) {
    auto request = wire::unpack<proto::ToKeeper>(message.head);
    if (!request || lane(id).channel().queued_bytes() > kMostUnreadBytes) return close(id);
    events_.on_request(id, std::move(*request), std::move(message.body));
  };
  env::ChannelEvents events{on_message, [this, id](const Error&) { close(id); }};
  lanes_[id] = std::make_unique<env::Lane>(env_.loop, std::move(channel), std::move(events));
}

void KeeperPort::close(wire::CallerId id) {
  drop(id);
  events_.on_close(id);
}

}  // namespace tidemark::mirror
