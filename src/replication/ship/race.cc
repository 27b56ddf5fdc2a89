#include "ship/race.h"

#include <algorithm>

#include "ship/detour.pb.h"
#include "ship/tunnel.h"
#include "wire/pack.h"

namespace tidemark::ship {
namespace {

constexpr int kHeats = 3;  // One is lost by a dropped packet or a busy moment.
constexpr Nanos kSlowestWinner = 3s;
constexpr Nanos kLeastLead = 300ms;  // On top of taking half the time.

}  // namespace

std::unique_ptr<env::Channel> knock(env::Network& network, const Way& way,
                                    const std::string& service, std::uint64_t bytes,
                                    env::ChannelOptions options, env::ChannelEvents events) {
  auto channel = way.carrier.empty()
                     ? network.connect(way.node, carried(service), options, std::move(events))
                     : network.connect(way.carrier, kCarryService, options, std::move(events));
  proto::Route route;
  route.set_node(way.node);
  route.set_service(service);
  if (!way.carrier.empty()) channel->send(wire::pack(route));
  channel->send({.body = Bytes(bytes, '\0')});
  return channel;
}

Race::Race(env::Env env, Field field, Callback<std::optional<Way>> done)
    : env_(env),
      field_(std::move(field)),
      done_(std::move(done)),
      timer_(env.loop.timer([this] { end_heat(); })) {
  begin_heat();
}

// The suspect starts first, so that no queue on this machine counts against it.
void Race::begin_heat() {
  channels_.clear();
  began_at_ = env_.clock.steady();
  timer_->set(kSlowestWinner);
  auto start = [this](const Way& way) {
    auto on_close = [this, way](const Error&) {
      if (way == field_.suspect) finish(std::nullopt);
    };
    field_.on_sent(field_.bytes);
    channels_.push_back(knock(env_.network, way, field_.service, field_.bytes,
                              {.silence_limit = 3 * kSlowestWinner},
                              {[this, way](const env::Message&) { on_arrival(way); }, on_close}));
  };
  start(field_.suspect);
  std::ranges::for_each(field_.rivals, start);
}

void Race::on_arrival(const Way& way) {
  if (way == field_.suspect) return finish(std::nullopt);
  if (first_) return;
  first_ = way;
  timer_->set(env_.clock.steady() - began_at_ + kLeastLead);
}

void Race::end_heat() {
  if (!first_ || ++heats_ == kHeats) return finish(first_);
  field_.rivals = {*std::exchange(first_, std::nullopt)};
  begin_heat();
}

void Race::finish(std::optional<Way> winner) {
  timer_->cancel();
  const auto channels = std::exchange(channels_, {});
  std::exchange(done_, {})(std::move(winner));
}

}  // namespace tidemark::ship
