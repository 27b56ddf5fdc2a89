#include "site/hearsay.h"

#include <algorithm>

#include "site/patience.h"

namespace tidemark::site {
namespace {

constexpr const char* kService = "hearsay";
constexpr Nanos kTick = 1s;
constexpr int kCallsInTick = 8;  // At most, by all of a site's nodes.
constexpr Nanos kFirstPleaInterval = kLongestStall + 1s;
// It doubles up to this, so a node that no leader suits does not keep the lead moving.
constexpr Nanos kLongestPleaInterval = 5min;

}  // namespace

Hearsay::Hearsay(env::Env env, std::string node, const std::set<std::string>& site_nodes,
                 Election& election, const env::Dialer& leader)
    : env_(env),
      node_(std::move(node)),
      site_nodes_(site_nodes),
      election_(election),
      leader_(leader),
      last_asked_(node_),
      timer_(env.loop.timer([this] { tick(); })),
      peer_(env, kService, {},
            {[this] { ask(); }, [this](const env::Message& message) { on_answer(message); }}),
      callers_(env.network, kService,
               {[this](const env::Peer& peer) {
                  return !peer.is_operator && site_nodes_.contains(peer.name);
                },
                [this](wire::CallerId caller, const proto::Question& question, const Bytes&) {
                  on_question(caller, question);
                }}) {
  tick();
}

bool Hearsay::pleads_in_vain() const { return env_.clock.steady() >= next_plea_ + kTick; }

void Hearsay::tell_predecessor(const std::string& node) {
  predecessor_ = node;
  timer_->set(kTick);
  peer_.aim_at(node);
}

// A new leader gets its time to answer. All nodes lose the old one together, and would plead
// together.
bool Hearsay::pleads() {
  const Nanos now = env_.clock.steady();
  if (std::exchange(followed_, leader_.node()) != leader_.node()) {
    next_plea_ = std::max(next_plea_, now + kFirstPleaInterval);
  }
  return now >= next_plea_;
}

void Hearsay::tick() {
  predecessor_.clear();
  timer_->set(kTick);
  const Nanos now = env_.clock.steady();
  if (leader_.node().empty() || leader_.has_answered() || election_.is_starved()) {
    plea_interval_ = kFirstPleaInterval;
    next_plea_ = now + plea_interval_;
  }
  const bool is_pleading = pleads();
  if (!is_pleading && !election_.lacks_etcd()) return peer_.aim_at("");
  if (std::exchange(was_told_, false) && !is_pleading) return ask();
  // Each new peer costs a handshake, and a whole site may be asking, so a large one moves on later.
  const std::string& spared = is_pleading ? leader_.node() : node_;
  const bool is_due = now / kTick % (1 + std::ssize(site_nodes_) / kCallsInTick) == 0;
  if (is_due || peer_.node().empty() || peer_.node() == spared) last_asked_ = next_peer(spared);
  peer_.aim_at(last_asked_);
  if (peer_.has_answered()) ask();
}

std::string Hearsay::next_peer(const std::string& spared) const {
  auto next = site_nodes_.upper_bound(last_asked_);
  for (std::size_t tried = 0; tried < site_nodes_.size(); ++tried, ++next) {
    if (next == site_nodes_.end()) next = site_nodes_.begin();
    if (*next != node_ && *next != spared) return *next;
  }
  return "";
}

void Hearsay::ask() {
  proto::Question question;
  if (pleads()) question.set_unreachable_leader(leader_.node());
  question.set_has_taken_the_lead(peer_.node() == predecessor_ && leader_.node() == node_);
  peer_.send(wire::pack(question));
}

void Hearsay::on_question(wire::CallerId caller, const proto::Question& question) {
  if (question.has_taken_the_lead()) return election_.hear_of_successor(callers_.peer(caller).name);
  proto::Hearsay answer;
  if (!election_.lacks_etcd() && leader_.has_answered()) {
    answer.set_leader(leader_.node());
    if (question.unreachable_leader() == leader_.node() && leader_.node() != node_) {
      env_.log.warn("{} cannot reach the leader, {}, and asks this node to lead",
                    callers_.peer(caller).name, leader_.node());
      election_.seize();
    }
  }
  callers_.send(caller, wire::pack(answer));
}

void Hearsay::on_answer(const env::Message& message) {
  const auto answer = wire::unpack<proto::Hearsay>(message.head);
  if (!answer || answer->leader().empty()) return;
  was_told_ = true;
  if (const Nanos now = env_.clock.steady(); now >= next_plea_) {
    plea_interval_ = std::min(2 * plea_interval_, kLongestPleaInterval);
    next_plea_ = now + plea_interval_;
  }
  election_.hear_of(answer->leader());
}

}  // namespace tidemark::site
