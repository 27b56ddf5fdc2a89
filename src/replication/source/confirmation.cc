#include "source/confirmation.h"

#include <algorithm>

#include "base/rules.h"
#include "group/config_keeper.h"
#include "notes/etcd_note.h"
#include "notes/notebook.h"
#include "wire/pack.h"

namespace tidemark::source {
namespace {

// A large site that starts together must not drown in handshakes, so each round asks other nodes.
constexpr std::size_t kAskedInEachSite = 4;
constexpr Nanos kRound = 3s;                 // A node whose etcd hangs takes 2 s to answer.
constexpr std::size_t kRoundsWithPeers = 4;  // After the first. A greeting may take 10 s.
constexpr std::size_t kNodesInShift = 8;     // So many pass through the other site at a time.
constexpr Nanos kAskAgainAfter = 200ms;
constexpr Nanos kOtherSitesWordLasts = 10s;
constexpr Nanos kOperatorsWordLasts = 1min;

std::size_t rounds_in_a_pass(std::size_t nodes) { return 1 + (nodes - 1) / kAskedInEachSite; }
std::size_t shifts_of(std::size_t nodes) { return 1 + (nodes - 1) / kNodesInShift; }

}  // namespace

Confirmation::Confirmation(env::Env env, const config::Config& config,
                           const group::ConfigKeeper& keeper, std::uint64_t epoch,
                           Callback<const wire::Epoch&> on_higher_epoch)
    : env_(env),
      config_(config),
      keeper_(keeper),
      node_(keeper.seat().node),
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
  operators_word_at_ = env_.clock.boot();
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
  if (round_ % rounds_in_a_pass(others) == 0) heard_.clear();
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
  const std::size_t pass = round_ / rounds_in_a_pass(nodes.size());
  const bool is_its_shift = (place + pass) % shifts_of(ours.size()) == 0;
  const std::size_t turn = site == site_  ? (round_ + kRoundsWithPeers - 1) / kRoundsWithPeers
                           : is_its_shift ? round_
                                          : 0;
  const std::size_t first = (place + turn * kAskedInEachSite) % nodes.size();
  std::ranges::rotate(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(first));
  nodes.resize(kAskedInEachSite);
  return nodes;
}

void Confirmation::dial(const std::string& node) {
  auto ask = [this, node] {
    mirror::proto::ToNotebook question;
    question.set_version(notes::kNotebookVersion);
    question.set_epoch(epoch_);
    question.set_wants_word(true);
    lines_.at(node).dialer->send(wire::pack(question));
  };
  Line& line = lines_[node];
  line.ask_again = env_.loop.timer(ask);
  line.dialer = std::make_unique<env::Dialer>(
      env_, notes::kNotebookService, env::ChannelOptions{.silence_limit = 10s},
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
  } else if (!keeper_.has_heard_of(answer->config()) && rule_holds("hear-of-the-config-first")) {
    return lines_.at(node).ask_again->set(kAskAgainAfter);
  } else if (config_.nodes.at(node).site == site_) {
    if (is_ours && answer->has_word()) return take_word(node, Nanos::max());
  } else if (is_ours || theirs.number() < epoch_) {
    const bool may_be_new = answer->is_incomplete() && !has_group_begun_;
    return may_be_new ? weigh_unless_new(node, *answer) : weigh(node, *answer);
  }
  ask_again(node);
}

// No shard leaves a note in etcd before a disk of the other site has saved that it has begun.
void Confirmation::weigh_unless_new(const std::string& node, mirror::proto::Testimony answer) {
  using Notes = Result<std::map<std::string, env::Entry>>;
  auto on_notes = [this, node, answer = std::move(answer)](const Notes& notes) mutable {
    has_group_begun_ |= notes && !notes->empty();
    if (notes && !has_group_begun_) answer.clear_is_incomplete();
    if (lines_.contains(node) && config_.nodes.contains(node)) weigh(node, answer);
  };
  env_.etcd.get_prefix(notes::note_key_of(""), lifetime_.guard(std::move(on_notes)));
}

void Confirmation::weigh(const std::string& node, const mirror::proto::Testimony& answer) {
  const bool is_a_word = adds_up_to_a_word(node, answer);
  if (!is_a_word && !answer.is_unsure()) ask_the_copies_of_a_shard();
  has_other_sites_word_ |= is_a_word;
  // With the wait turned off, its shards may be serving already.
  const bool lasts = is_waived_ || !rule_holds("an-unused-word-lapses");
  if (is_a_word) take_word(node, lasts ? Nanos::max() : env_.clock.boot() + kOtherSitesWordLasts);
  ask_again(node);
}

void Confirmation::ask_again(const std::string& node) {
  const auto shifts = static_cast<std::int64_t>(shifts_of(config_.nodes_of(site_).size()));
  lines_.at(node).ask_again->set(has_word() ? kRound : std::min(kRound, kAskAgainAfter * shifts));
}

bool Confirmation::adds_up_to_a_word(const std::string& node,
                                     const mirror::proto::Testimony& answer) {
  const bool is_sure = !answer.is_unsure() || !rule_holds("one-node-needs-its-etcd-to-confirm");
  const bool is_witness = !answer.is_incomplete() || !rule_holds("an-empty-disk-gives-no-word");
  const bool needs_others = answer.needs_other_copies() && rule_holds("a-word-takes-a-whole-shard");
  heard_[node] = {is_sure, is_witness};
  if (is_sure && is_witness && !needs_others) return true;
  const std::string& other = config_.other_site(site_);
  auto was_heard = [this](const std::string& one) { return heard_.contains(one); };
  const bool has_heard_all = std::ranges::all_of(config_.nodes_of(other), was_heard);
  auto counts = [&](const std::string& one) {
    return was_heard(one) && heard_.at(one).is_witness &&
           (has_heard_all || heard_.at(one).has_etcd);
  };
  return std::ranges::any_of(config_.shards, [&](const auto& shard) {
    return std::ranges::all_of(config_.copies_of(shard.second, other), counts);
  });
}

// The few that a round asks need not share one.
void Confirmation::ask_the_copies_of_a_shard() {
  const auto place = std::distance(config_.nodes.begin(), config_.nodes.find(node_));
  const auto turn = (place + static_cast<std::ptrdiff_t>(round_)) % std::ssize(config_.shards);
  const config::Shard& shard = std::next(config_.shards.begin(), turn)->second;
  for (const std::string& node : config_.copies_of(shard, config_.other_site(site_))) {
    if (!lines_.contains(node)) dial(node);
  }
}

void Confirmation::take_word(const std::string& from, Nanos until) {
  if (!has_word()) env_.log.info("{} confirms that site {} is the source", from, site_);
  word_until_ = std::max(word_until_, until);
}

}  // namespace tidemark::source
