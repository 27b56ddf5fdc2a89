#include "node/peer_clocks.h"

#include <algorithm>

namespace tidemark::node {
namespace {

constexpr const char* kService = "clock";
constexpr std::size_t kPeers = 2;
constexpr std::size_t kMostUnanswered = 64;  // A node that owes these is asked no more.

}  // namespace

PeerClocks::PeerClocks(env::Env env, const config::Config& config, const config::Node& self,
                       OnReading on_reading)
    : env_(env),
      config_(config),
      self_(self),
      on_reading_(std::move(on_reading)),
      callers_(env.network, kService,
               {[](const env::Peer&) { return true; },
                [this](wire::CallerId caller, const ship::proto::Moment&, const Bytes&) {
                  callers_.send(caller, wire::pack(ship::moment_of(env_.clock, env_.clock.boot())));
                }}) {}

std::vector<std::string> PeerClocks::peers() const {
  std::vector<std::string> nodes = config_.nodes_of(self_.site);
  std::ranges::rotate(nodes, std::ranges::find(nodes, self_.name));
  std::erase(nodes, self_.name);
  std::ranges::copy(config_.nodes_of(config_.other_site(self_.site)), std::back_inserter(nodes));
  nodes.resize(std::min(nodes.size(), kPeers));
  return nodes;
}

void PeerClocks::dial() {
  const std::vector<std::string> wanted = peers();
  std::erase_if(lines_,
                [&](const auto& line) { return std::ranges::count(wanted, line.first) == 0; });
  for (const std::string& node : wanted) {
    if (lines_.contains(node)) continue;
    lines_[node].channel =
        env_.network.connect(node, kService, {.silence_limit = 10s, .waits_its_turn = true},
                             {[this, node](const env::Message& reply) { take(node, reply); },
                              [this, node](const Error&) { lines_.erase(std::string(node)); }});
  }
}

void PeerClocks::ask() {
  const Nanos now = env_.clock.boot();  // One for all, so that their readings leave no gap.
  for (auto& [node, line] : lines_) {
    if (line.asked_at.size() >= kMostUnanswered) continue;
    line.asked_at.push_back(now);
    line.channel->send(wire::pack(ship::proto::Moment{}));
  }
}

bool PeerClocks::awaits(Nanos asked_since, Nanos longest_delay) const {
  return std::ranges::any_of(lines_, [&](const auto& line) {
    const std::deque<Nanos>& asked_at = line.second.asked_at;
    return !asked_at.empty() && asked_at.back() >= asked_since &&
           env_.clock.boot() - asked_at.front() < longest_delay;
  });
}

void PeerClocks::take(const std::string& node, const env::Message& reply) {
  std::deque<Nanos>& unanswered = lines_.at(node).asked_at;
  const auto reading = wire::unpack<ship::proto::Moment>(reply.head);
  if (unanswered.empty()) return;
  const Nanos asked_at = unanswered.front();
  unanswered.pop_front();
  if (reading) on_reading_(node, *reading, asked_at);
}

}  // namespace tidemark::node
