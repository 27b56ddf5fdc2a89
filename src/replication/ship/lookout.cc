#include "ship/lookout.h"

#include "ship/tunnel.h"
#include "wire/pack.h"

namespace tidemark::ship {
namespace {
constexpr Nanos kInterval = 500ms;
constexpr Nanos kLongestDelay = 10min;
}  // namespace

Lookout::Lookout(env::Env env, const Terms& terms, Callback<> on_better)
    : terms_(terms),
      on_better_(std::move(on_better)),
      first_delay_(kInterval),
      timer_(env.loop.timer([this] { dialer_.node().empty() ? dialer_.aim_at(other_) : ask(); })),
      dialer_(env, service_of(terms.shard), kAcrossTheLink,
              {[this] { ask(); }, [this](const env::Message& message) { on_message(message); }}) {}

void Lookout::watch(const std::string& other, std::optional<Lsn> held) {
  held_ = std::max(held_, held);
  if (std::exchange(other_, other).empty()) timer_->set(first_delay_);
}

void Lookout::stop() {
  if (std::exchange(other_, {}).empty()) return;
  held_.reset();
  timer_->cancel();
  dialer_.aim_at("");
}

void Lookout::on_in_step() {
  first_delay_ = kInterval;
  stop();
}

void Lookout::ask() {
  proto::ToStandby message;
  message.mutable_hello()->set_version(kProtocolVersion);
  *message.mutable_hello()->mutable_epoch() = terms_.epoch;
  message.mutable_hello()->set_only_asks(true);
  dialer_.send(wire::pack(message));
}

void Lookout::on_message(const env::Message& message) {
  const proto::Refusal answer =
      wire::unpack<proto::ToSource>(message.head).value_or(proto::ToSource{}).refusal();
  if (!answer.has_current_at() || Lsn{answer.current_at()} <= held_) return timer_->set(kInterval);
  // That copy may yet refuse the stream, and this one must then get its turn.
  first_delay_ = std::min(2 * first_delay_, kLongestDelay);
  stop();
  on_better_();
}

}  // namespace tidemark::ship
