#include "env/dialer.h"

#include <algorithm>

namespace tidemark::env {
namespace {
constexpr Nanos kFirstBackOff = 20ms;
constexpr Nanos kLongestBackOff = 500ms;
}  // namespace

Dialer::Dialer(Env env, std::string service, ChannelOptions options, Events events)
    : env_(env),
      service_(std::move(service)),
      options_(options),
      events_(std::move(events)),
      retry_(env.loop.timer([this] { dial(); })),
      back_off_(kFirstBackOff) {}

void Dialer::aim_at(const std::string& node) {
  if (node == node_) return;
  node_ = node;
  back_off_ = kFirstBackOff;
  redial(0ns);
}

void Dialer::redial(Nanos delay) {
  channel_.reset();
  has_answered_ = false;
  retry_->set(delay);
}

void Dialer::send(Message message) {
  if (channel_) channel_->send(std::move(message));
}

void Dialer::dial() {
  if (node_.empty()) return;
  auto on_message = [this](Message message) {
    has_answered_ = true;
    back_off_ = kFirstBackOff;
    events_.on_message(std::move(message));
  };
  auto on_close = [this](Error error) {
    // Callers that lost a peer together must not all return together.
    redial(back_off_ / 2 + Nanos(env_.loop.random() % back_off_.count()));
    back_off_ = std::min(back_off_ * 2, kLongestBackOff);
    if (events_.on_close) events_.on_close(std::move(error));
  };
  options_.waits_its_turn = true;
  channel_ = env_.network.connect(node_, service_, options_, {on_message, on_close});
  events_.on_dial();
}

}  // namespace tidemark::env
