#include "access/neighbour.h"

#include <algorithm>

#include "access/protocol.h"
#include "wire/pack.h"

namespace tidemark::access {
namespace {

constexpr Nanos kPatience = 3s;  // For the first answer.
constexpr Nanos kSilenceLimit = 4s;
constexpr Nanos kPause = 250ms;
constexpr Nanos kPauseAfterAll = 1s;
constexpr Nanos kLongestDetour = 1min;  // Then nearer nodes are tried again, as are new ones.
constexpr std::size_t kHastyTries = 3;

}  // namespace

Neighbour::Neighbour(env::Env env, const config::Config& config, std::string self, std::string site,
                     Events events)
    : env_(env),
      config_(config),
      self_(std::move(self)),
      site_(std::move(site)),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { channel_ ? go_on() : dial(); })) {
  timer_->set(0ns);
}

// In the other site, each node begins at another place.
std::vector<std::string> Neighbour::candidates() const {
  std::vector<std::string> nodes = config_.nodes_of(site_);
  const auto self = config_.nodes.find(self_);
  if (nodes.empty() || self == config_.nodes.end()) return nodes;
  const std::vector<std::string> own = config_.nodes_of(self->second.site);
  const auto index = std::ranges::find(own, self_) - own.begin();
  std::ranges::rotate(nodes, nodes.begin() + index % std::ssize(nodes));
  std::erase(nodes, self_);
  return nodes;
}

void Neighbour::dial() {
  const std::vector<std::string> nodes = candidates();
  if (place_ >= nodes.size()) {
    place_ = 0;
    timer_->set(kPauseAfterAll);
    return events_.on_nobody();
  }
  auto on_message = [this](const env::Message& message) {
    const auto reply = wire::unpack<proto::Reply>(message.head);
    if (!reply || !reply->has_gossip()) return go_on();
    if (!std::exchange(has_answered_, true)) timer_->set(kLongestDetour);
    events_.on_gossip(reply->gossip());
  };
  channel_ = env_.network.connect(nodes[place_], kService, {.silence_limit = kSilenceLimit},
                                  {on_message, [this](const Error&) { go_on(); }});
  timer_->set(kPatience);
  events_.on_dial();
}

void Neighbour::go_on() {
  channel_.reset();
  const bool had_answered = std::exchange(has_answered_, false);
  place_ = had_answered ? 0 : place_ + 1;
  timer_->set(!had_answered && place_ < kHastyTries ? 0ns : kPause);
}

void Neighbour::send(proto::Gossip gossip) {
  if (!channel_) return;
  proto::Request request;
  request.set_version(kVersion);
  *request.mutable_gossip() = std::move(gossip);
  channel_->send(wire::pack(request));
}

}  // namespace tidemark::access
