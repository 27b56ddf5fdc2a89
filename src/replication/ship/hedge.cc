#include "ship/hedge.h"

#include "wire/pack.h"

namespace tidemark::ship {
namespace {
constexpr Nanos kInterval = 250ms;
constexpr Nanos kRest =
    1s;  // On a lossy link many receipts are late, and each call costs a handshake.
}  // namespace

Hedge::Hedge(env::Env env, const Terms& terms, Callback<> on_silent)
    : NetworkLayer(env.network),
      env_(env),
      terms_(terms),
      on_silent_(std::move(on_silent)),
      timer_(env.loop.timer([this] { send_question(); })) {}

void Hedge::ask(const std::string& other, Lsn held) {
  if (channel_ || env_.clock.steady() < rests_until_) return;
  other_ = other;
  held_ = held;
  channel_ = NetworkLayer::connect(other, service_of(terms_.shard), kAcrossTheLink,
                                   {[this](const env::Message& message) { on_answer(message); },
                                    [this](const Error&) { stop(); }});
  send_question();
}

void Hedge::stop() {
  if (!channel_) return;
  rests_until_ = env_.clock.steady() + kRest;
  is_answered_ = false;
  timer_->cancel();
  channel_.reset();
}

void Hedge::send_question() {
  proto::ToStandby message;
  proto::Hello& hello = *message.mutable_hello();
  hello.set_version(kProtocolVersion);
  *hello.mutable_epoch() = terms_.epoch;
  hello.set_only_asks(true);
  hello.set_is_other_copy_sick(true);
  channel_->send(wire::pack(message));
}

void Hedge::on_answer(const env::Message& message) {
  if (is_answered_) return stop();
  const proto::Refusal answer =
      wire::unpack<proto::ToSource>(message.head).value_or(proto::ToSource{}).refusal();
  if (!answer.is_brief() || !answer.has_current_at() || Lsn{answer.current_at()} < held_) {
    return timer_->set(kInterval);
  }
  is_answered_ = true;
  on_silent_();
}

std::unique_ptr<env::Channel> Hedge::connect(const std::string& node, const std::string& service,
                                             env::ChannelOptions options,
                                             env::ChannelEvents events) {
  if (!is_answered_ || node != other_ || service != service_of(terms_.shard)) {
    return NetworkLayer::connect(node, service, options, std::move(events));
  }
  is_answered_ = false;
  channel_->set_events(std::move(events));
  return std::move(channel_);
}

}  // namespace tidemark::ship
