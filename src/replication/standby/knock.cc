#include "standby/knock.h"

#include "ship/protocol.h"
#include "wire/pack.h"

namespace tidemark::standby {
namespace {
constexpr Nanos kPatience = 60ms;  // For three round trips inside the site.
}

Knock::Knock(env::Env env, const std::string& node, const std::string& shard, Callback<bool> done)
    : env_(env),
      done_(std::move(done)),
      due_(env.clock.steady() + kPatience),
      timer_(env.loop.timer([this] { on_timeout(); })),
      channel_(env.network.connect(node, ship::service_of(shard), {},
                                   {[this](const env::Message&) { finish(false); },
                                    [this](const Error&) { finish(false); }})) {
  ship::proto::ToStandby message;
  message.mutable_hello()->set_version(ship::kProtocolVersion);
  message.mutable_hello()->set_only_asks(true);
  channel_->send(wire::pack(message));
  timer_->set(kPatience);
}

// After a stall of this process, the answer may only be waiting to be read.
void Knock::on_timeout() { finish(env_.clock.steady() - due_ < kPatience); }

void Knock::finish(bool is_silent) {
  timer_->cancel();
  channel_.reset();
  std::exchange(done_, {})(is_silent);
}

}  // namespace tidemark::standby
