#include "source/confirmation.h"

#include <algorithm>

#include "base/rules.h"
#include "mirror/notebook.h"
#include "wire/pack.h"

namespace tidemark::source {
namespace {

// A large site that starts together must not drown in handshakes, so each round asks other nodes.
constexpr std::size_t kAskedInEachSite = 4;
constexpr Nanos kRound = 3s;                 // A node whose etcd hangs takes 2 s to answer.
constexpr std::size_t kRoundsWithPeers = 4;  // After the first. A greeting may take 10 s.
constexpr Nanos kAskAgainAfter = 200ms;
constexpr Nanos kOtherSitesWordLasts = 10s;
constexpr Nanos kOperatorsWordLasts = 1min;

}  // namespace

Confirmation::Confirmation(env::Env env, const config::Config& config, std::string node,
                           std::uint64_t epoch, Callback<const wire::Epoch&> on_higher_epoch)
    : env_(env),
      config_(config),
      node_(std::move(node)),
      site_(config.nodes.at(node_).site),
      epoch_(epoch),
      on_higher_epoch_(std::move(on_higher_epoch)),
      is_waived_(config.failover.start_unconfirmed || !rule_holds("a-stopped-site-awaits-a-word")),
      timer_(env.loop.timer([this] { ask_others(); })) {
  timer_->set(0ns);
}

void Confirmation::follow_config() {
  if (!rule_holds("a-stopped-site-awaits-a-word")) return;
  const bool was_waived = std::exchange(is_waived_, config_.failover.start_unconfirmed);
  if (was_waived && !is_waived_) take_word("the earlier config", Nanos::max());
}

void Confirmation::take_operators_word() {
  take_word("the operator", is_waived_ ? Nanos::max() : env_.clock.boot() + kOperatorsWordLasts);
}

void Confirmation::note_promotion() { take_word("the promotion", Nanos::max()); }

void Confirmation::note_serving() {
  if (has_word()) word_until_ = Nanos::max();
}

void Confirmation::ask_others() {
  auto earlier = std::exchange(lines_, {});
  if (has_other_sites_word_ && has_lasting_word()) return;
  timer_->set(kRound);
  // A promotion may follow any answer, so only those of one pass through the site count together.
  const std::size_t others = config_.nodes_of(config_.other_site(site_)).size();
  if (round_ % (1 + (others - 1) / kAskedInEachSite) == 0) unsure_.clear();
  for (const auto& [name, site] : config_.sites) {
    if (name == site_ && has_lasting_word()) continue;
    for (const std::string& node : to_ask_in(name)) {
      earlier.contains(node) ? void(lines_.insert(earlier.extract(node))) : dial(node);
    }
  }
  ++round_;
}

// Each node begins at its own place, so that all are asked equally.
std::vector<std::string> Confirmation::to_ask_in(const std::string& site) const {
  const std::vector<std::string> ours = config_.nodes_of(site_);
  std::vector<std::string> nodes = config_.nodes_of(site);
  std::erase(nodes, node_);
  if (nodes.size() <= kAskedInEachSite) return nodes;
  const std::size_t place = std::ranges::find(ours, node_) - ours.begin();
  const std::size_t turn =
      site == site_ ? (round_ + kRoundsWithPeers - 1) / kRoundsWithPeers : round_;
  const std::size_t first = (place + turn * kAskedInEachSite) % nodes.size();
  std::ranges::rotate(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(first));
  nodes.resize(kAskedInEachSite);
  return nodes;
}

void Confirmation::dial(const std::string& node) {
  auto ask = [this, node] {
    mirror::proto::ToNotebook question;
    question.set_version(mirror::kNotebookVersion);
    question.set_epoch(epoch_);
    question.set_wants_word(true);
    lines_.at(node).dialer->send(wire::pack(question));
  };
  Line& line = lines_[node];
  line.ask_again = env_.loop.timer(ask);
  line.dialer = std::make_unique<env::Dialer>(
      env_, mirror::kNotebookService, env::ChannelOptions{},
      env::Dialer::Events{ask,
                          [this, node](const env::Message& answer) { on_answer(node, answer); }});
  line.dialer->aim_at(node);
}

void Confirmation::on_answer(const std::string& node, const env::Message& message) {
  const auto answer = wire::unpack<mirror::proto::Testimony>(message.head);
  if (!answer || !config_.nodes.contains(node)) return;
  const wire::Epoch& theirs = answer->epoch();
  const bool is_ours = theirs.number() == epoch_ && theirs.source_site() == site_;
  if (theirs.number() > epoch_) {
    env_.loop.post(lifetime_.guard([this, theirs] { on_higher_epoch_(theirs); }));
  } else if (config_.nodes.at(node).site == site_) {
    if (is_ours && answer->has_word()) return take_word(node, Nanos::max());
  } else if (is_ours || theirs.number() < epoch_) {
    unsure_.insert(node);
    const bool is_a_word =
        !answer->is_unsure() || !rule_holds("one-node-needs-its-etcd-to-confirm") ||
        std::ranges::all_of(config_.nodes_of(config_.other_site(site_)),
                            [this](const std::string& one) { return unsure_.contains(one); });
    has_other_sites_word_ |= is_a_word;
    // With the wait turned off, its shards may be serving already.
    const bool lasts = is_waived_ || !rule_holds("an-unused-word-lapses");
    if (is_a_word) take_word(node, lasts ? Nanos::max() : env_.clock.boot() + kOtherSitesWordLasts);
  }
  lines_.at(node).ask_again->set(has_word() ? kRound : kAskAgainAfter);
}

void Confirmation::take_word(const std::string& from, Nanos until) {
  if (!has_word()) env_.log.info("{} confirms that site {} is the source", from, site_);
  word_until_ = std::max(word_until_, until);
}

}  // namespace tidemark::source
