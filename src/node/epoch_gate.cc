#include "node/epoch_gate.h"

#include <algorithm>

#include "wire/record.h"
#include "wire/warrant.h"

namespace tidemark::node {
namespace {

constexpr Nanos kInterval = 1s;
constexpr Nanos kPatience = 2s;
constexpr int kDenialsToRefute = 3;  // A command of 0.1.0 writes to etcd before it tells the nodes.
constexpr int kDenialsToForget = 5;  // The leader has read etcd again by then.

}  // namespace

EpochGate::EpochGate(env::Env env, const config::Config& config, std::string node, Events events)
    : env_(env),
      config_(config),
      node_(std::move(node)),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { ask(); })) {}

site::Verdict EpochGate::judge(const wire::SiteRecord& known, const wire::SiteRecord& news) {
  using enum site::Verdict;
  const wire::Epoch& epoch = news.epoch();
  if (!wire::changes_epoch(known, news) || events_.needs_no_proof(epoch) ||
      (vouched_ && wire::has_same_terms(*vouched_, epoch))) {
    return kAllowed;
  }
  const Status warranted = wire::check_warrant(env_.network, epoch);
  if (warranted) return kAllowed;
  if (!doubt_ || !wire::has_same_terms(doubt_->record.epoch(), epoch)) {
    env_.log.warn("has heard of epoch {}, but {}: asking the other nodes", epoch.number(),
                  warranted.error().message);
    if (!doubt_) timer_->set(0ns);
    doubt_ = {news, warranted.error().message};
  }
  wire::raise(doubt_->record, news);
  return doubt_->denials >= kDenialsToRefute ? kRefuted : kInDoubt;
}

std::string EpochGate::problem() const {
  if (!doubt_ || !doubt_->is_asked || !wire::changes_epoch(events_.record(), doubt_->record)) {
    return "";
  }
  return fmt::format(
      "does not enter epoch {}, as {} and no two nodes confirm it. If you promoted site {:?}, run "
      "`tidemark promote` again. If not, a node's key has been misused",
      doubt_->record.epoch().number(), doubt_->flaw, doubt_->record.epoch().source_site());
}

void EpochGate::ask() {
  std::vector<std::string> others;
  for (const auto& [name, node] : config_.nodes) {
    if (name != node_) others.push_back(name);
  }
  survey_.emplace(env_, others, wire::SiteRecord{});
  survey_->ask({}, kPatience, [this](const admin::Answers& answers) {
    survey_.reset();
    on_answers(answers);
  });
}

void EpochGate::on_answers(const admin::Answers& answers) {
  if (!doubt_) return;
  std::size_t witnesses = 0;
  bool has_whole_site = false;
  for (const auto& [name, status] : answers.nodes) {
    if (!config_.nodes.contains(name) ||
        !wire::has_same_terms(status.record().epoch(), doubt_->record.epoch())) {
      continue;
    }
    ++witnesses;
    has_whole_site |= config_.nodes_of(config_.nodes.at(name).site).size() == 1;
  }
  doubt_->is_asked = true;
  doubt_->denials = witnesses == 0 && answers.silent.empty() ? doubt_->denials + 1 : 0;
  if (witnesses >= 2 || has_whole_site) {
    const wire::SiteRecord confirmed = doubt_->record;
    doubt_.reset();
    vouch_for(confirmed.epoch());
    return events_.on_confirmed(confirmed);
  }
  if (doubt_->denials < kDenialsToForget && wire::changes_epoch(events_.record(), doubt_->record)) {
    return timer_->set(kInterval);
  }
  doubt_.reset();
}

}  // namespace tidemark::node
