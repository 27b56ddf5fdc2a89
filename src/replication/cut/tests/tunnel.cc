#include "cut/tests/tunnel.h"

#include <algorithm>

namespace tidemark::cut {
namespace {
constexpr Nanos kOtherWorkStep = 200us;
}

class Tunnel::Channel final : public env::Channel {
 public:
  explicit Channel(Tunnel& tunnel) : tunnel_(tunnel) {}

  void send(env::Message message) override {
    ++tunnel_.messages_;
    at(tunnel_.pass_loop(now()), [this, message = std::move(message)] {
      at(tunnel_.pass_tunnel(now()), [this, message] { inner->send(message); });
    });
  }
  std::uint64_t queued_bytes() const override { return inner->queued_bytes(); }
  bool is_taken() const override { return inner->is_taken(); }
  void set_events(env::ChannelEvents events) override {
    events_ = std::make_shared<env::ChannelEvents>(std::move(events));
  }
  const env::Peer& peer() const override { return inner->peer(); }

  env::ChannelEvents inner_events() {
    return {[this](const env::Message& message) { receive(message); },
            [this](const Error& error) { std::shared_ptr(events_)->on_close(error); }};
  }

  std::unique_ptr<env::Channel> inner;

 private:
  Nanos now() const { return tunnel_.world_.now(); }

  void at(Nanos time, Callback<> action) {
    tunnel_.world_.after(time - now(), lifetime_.guard(std::move(action)));
  }

  void receive(env::Message message) {
    ++tunnel_.messages_;
    at(tunnel_.pass_tunnel(now()), [this, message]() mutable {
      message.arrived = tunnel_.machine_.clock().steady();
      at(tunnel_.pass_loop(now()),
         [this, message] { std::shared_ptr(events_)->on_message(message); });
    });
  }

  Tunnel& tunnel_;
  std::shared_ptr<env::ChannelEvents> events_;
  Lifetime lifetime_;
};

Tunnel::Tunnel(fake::World& world, fake::Machine& machine, Costs costs)
    : world_(world), machine_(machine), costs_(costs) {
  do_other_work();
}

std::unique_ptr<env::Channel> Tunnel::connect(const std::string& node, const std::string& service,
                                              env::ChannelOptions options,
                                              env::ChannelEvents events) {
  env::Network& network = machine_.env().network;
  if (node == machine_.name()) return network.connect(node, service, options, std::move(events));
  auto channel = std::make_unique<Channel>(*this);
  channel->set_events(std::move(events));
  channel->inner = network.connect(node, service, options, channel->inner_events());
  return channel;
}

void Tunnel::listen(const std::string& service, Callback<std::unique_ptr<env::Channel>> accept) {
  env::Network& network = machine_.env().network;
  if (!accept) return network.listen(service, {});
  network.listen(service, [this, accept = std::move(accept)](auto inner) mutable {
    if (inner->peer().name == machine_.name()) return accept(std::move(inner));
    auto channel = std::make_unique<Channel>(*this);
    inner->set_events(channel->inner_events());
    channel->inner = std::move(inner);
    accept(std::move(channel));
  });
}

Nanos Tunnel::pass_tunnel(Nanos now) {
  if (tunnel_free_at_ < now) tunnel_free_at_ = now + scaled(world_.random().draw(costs_.waking));
  return tunnel_free_at_ += scaled(costs_.in_tunnel);
}

Nanos Tunnel::pass_loop(Nanos now) {
  return loop_free_at_ = std::max(loop_free_at_, now) + scaled(costs_.in_loop);
}

void Tunnel::do_other_work() {
  fake::Random& random = world_.random();
  const Nanos now = world_.now();
  const double steps_per_stall =
      to_seconds(costs_.stall.least + costs_.stall.most) / 2 / to_seconds(kOtherWorkStep);
  if (random.chance(costs_.stalled_share / steps_per_stall)) {
    tunnel_free_at_ = std::max(tunnel_free_at_, now) + scaled(random.draw(costs_.stall));
  }
  if (random.chance(chatter_ * to_seconds(kOtherWorkStep))) {
    pass_tunnel(now);
    pass_loop(now);
  }
  world_.after(kOtherWorkStep, [this] { do_other_work(); });
}

}  // namespace tidemark::cut
