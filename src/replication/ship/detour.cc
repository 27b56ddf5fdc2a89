#include "ship/detour.h"

#include "base/rules.h"
#include "ship/detour.pb.h"
#include "ship/race.h"
#include "wire/pack.h"

namespace tidemark::ship {
namespace {

constexpr Nanos kProbeDelay = 200ms;  // By then the other copy has been called.
constexpr Nanos kRest = 2s;
constexpr Nanos kRestOnDetour = 5s;
constexpr Nanos kPatienceAfterCarrier = 1s;  // A channel has just been silent for far longer.
constexpr int kMostCloses = 2;               // One copy may be down.
constexpr std::size_t kMostProbes = 4;  // In an outage every shard makes them, again and again.
constexpr std::size_t kKnockBytes = 4 * kKiB;  // A path may lose only large packets.
constexpr env::ChannelOptions kToCarrier{.silence_limit = site::kLongestStall};

}  // namespace

Detour::Detour(env::Env env, Callback<> on_better_way, Need need)
    : NetworkLayer(env.network),
      env_(env),
      on_better_way_(std::move(on_better_way)),
      need_(need),
      timer_(env.loop.timer([this] { probe(); })) {}

std::unique_ptr<env::Channel> Detour::connect(const std::string& node, const std::string& service,
                                              env::ChannelOptions options,
                                              env::ChannelEvents events) {
  node_ = node;
  service_ = service;
  is_carried_ = !carrier_.empty();
  is_answered_ = false;
  env::ChannelEvents watched{
      [this, on_message = std::move(events.on_message)](env::Message message) mutable {
        is_answered_ = true;
        closes_ = 0;
        if (!is_carried_) rounds_ = 0;
        on_message(std::move(message));
      },
      [this, tell = std::move(events.on_close)](Error error) mutable {
        on_close();
        tell(std::move(error));
      }};
  return is_carried_ ? connect_carried(std::move(watched))
                     : NetworkLayer::connect(node, service, options, std::move(watched));
}

// The answer is a challenge. With no carrier, it calls directly.
std::unique_ptr<env::Channel> Detour::knock(const std::string& carrier, env::ChannelOptions options,
                                            env::ChannelEvents events) {
  return ship::knock(env_.network, {node_, carrier}, service_, kKnockBytes, options,
                     std::move(events));
}

std::unique_ptr<env::Channel> Detour::connect_carried(env::ChannelEvents events) {
  auto tunnel = std::make_unique<Tunnel>();
  const auto callers = std::make_shared<env::ChannelEvents>(std::move(events));
  auto prove = [this, &tunnel = *tunnel, callers, carrier = carrier_](const env::Message& message) {
    const auto challenge =
        wire::unpack<proto::Challenge>(message.head).value_or(proto::Challenge{});
    proto::Proof proof;  // The standby hangs up on an empty one.
    proof.set_signature(sign(statement_of(service_, carrier, challenge.nonce())).value_or(""));
    tunnel.inner().send(wire::pack(proof));
    tunnel.open({node_});
    tunnel.set_events(std::move(*callers));
  };
  tunnel->set_events({prove, [callers](Error error) { callers->on_close(std::move(error)); }});
  tunnel->attach(knock(carrier_, kToCarrier, tunnel->inner_events()));
  return tunnel;
}

void Detour::start_afresh() {
  carrier_.clear();
  probes_.clear();
  timer_->cancel();
  next_probe_ = {};
}

void Detour::keep_to(const std::string& carrier) {
  start_afresh();
  carrier_ = carrier;
  closes_ = 0;
}

void Detour::let_go() {
  if (!carrier_.empty()) timer_->set(0ns);
}

std::vector<std::string> Detour::draw_carriers() {
  std::vector<std::string> others = carriers_;
  std::erase(others, carrier_);
  std::erase(others, node_);
  if (others.empty()) return {};
  std::vector drawn{others[draws_ % others.size()]};
  if (others.size() > 2) drawn.push_back(others[(draws_ + others.size() / 2) % others.size()]);
  ++draws_;
  return drawn;
}

void Detour::on_close() {
  is_answered_ = false;
  if (is_carried_ && ++closes_ < kMostCloses) return;
  if (is_carried_) start_afresh();
  if (carriers_.empty() || !probes_.empty() || timer_->is_set() ||
      !rule_holds("ship-by-a-neighbour"))
    return;
  timer_->set(std::max(kProbeDelay, next_probe_ - env_.clock.steady()));
}

void Detour::probe() {
  if (!carrier_.empty()) {
    return probe_directly(site::kLongestStall,
                          [this](bool works) { works ? use("") : timer_->set(kRestOnDetour); });
  }
  if (carriers_.empty() || (need_ == Need::kSeldom && is_answered_)) return;
  const std::size_t at_once = rounds_ == 0 ? 1 : std::min(kMostProbes, carriers_.size());
  for (std::size_t index = 0; index < at_once; ++index) {
    probe_through(carriers_[(rounds_ + index * carriers_.size() / at_once) % carriers_.size()]);
  }
  ++rounds_;
}

void Detour::probe_through(const std::string& carrier) {
  auto on_end = [this, carrier](bool is_reached) {
    next_probe_ = env_.clock.steady() + kRest;
    if (!is_reached) return;
    probes_.clear();
    probe_directly(kPatienceAfterCarrier, [this, carrier](bool works) {
      if (!works) use(carrier);
    });
  };
  probes_[carrier] = knock(carrier, kToCarrier, ending_the_probe(carrier, on_end));
}

void Detour::probe_directly(Nanos patience, Callback<bool> done) {
  probes_[""] = knock("", {.silence_limit = patience}, ending_the_probe("", std::move(done)));
}

env::ChannelEvents Detour::ending_the_probe(const std::string& carrier, Callback<bool> done) {
  auto end = [this, carrier,
              done = std::make_shared<Callback<bool>>(std::move(done))](bool is_answered) {
    const auto ended = probes_.extract(carrier);
    (*done)(is_answered);
  };
  return {[end](const env::Message&) { end(true); }, [end](const Error&) { end(false); }};
}

// A direct channel that has been answered is left alone, for as long as it lasts.
void Detour::use(const std::string& carrier) {
  carrier_ = carrier;
  closes_ = 0;
  if (!carrier.empty()) timer_->set(kRestOnDetour);
  if (is_carried_ || (!carrier.empty() && !is_answered_)) on_better_way_();
}

}  // namespace tidemark::ship
