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

void EpochGate::vouch_for_rejoin(const wire::Epoch& epoch) {
  vouch_for(epoch);
  vouched_rejoin_ = epoch.number();
}

Status EpochGate::check_epoch(const wire::SiteRecord& known, const wire::SiteRecord& news) const {
  const wire::Epoch& epoch = news.epoch();
  if (!wire::changes_epoch(known, news) || events_.knows_epoch(epoch) ||
      (vouched_ && wire::has_same_terms(*vouched_, epoch))) {
    return {};
  }
  return wire::check_warrant(env_.network, epoch);
}

bool EpochGate::is_rejoin(const wire::SiteRecord& news) const {
  const wire::SiteRecord& own = events_.record();
  return wire::role_of(own, own_site()) != wire::Role::kStandby &&
         wire::role_of(news, own_site()) == wire::Role::kStandby &&
         news.epoch().number() >= own.epoch().number();
}

Status EpochGate::check_rejoin(const wire::SiteRecord& news) const {
  if (!is_rejoin(news) || vouched_rejoin_ == news.epoch().number() || events_.has_no_image()) {
    return {};
  }
  return wire::check_rejoin(env_.network, news, own_site());
}

bool EpochGate::is_open(const Doubt& doubt) const {
  return doubt.is_of_rejoin ? is_rejoin(doubt.record)
                            : wire::changes_epoch(events_.record(), doubt.record);
}

site::Verdict EpochGate::judge(const wire::SiteRecord& known, const wire::SiteRecord& news) {
  using enum site::Verdict;
  const wire::Epoch& epoch = news.epoch();
  Status warranted = check_epoch(known, news);
  const bool is_of_rejoin = warranted.has_value();
  if (is_of_rejoin) warranted = check_rejoin(news);
  if (warranted) return kAllowed;
  if (!doubt_ || doubt_->is_of_rejoin != is_of_rejoin ||
      !wire::has_same_terms(doubt_->record.epoch(), epoch)) {
    env_.log.warn("has heard of {}epoch {}, but {}: asking the other nodes",
                  is_of_rejoin ? "a rejoin in " : "", epoch.number(), warranted.error().message);
    if (!doubt_) timer_->set(0ns);
    doubt_ = {news, warranted.error().message, is_of_rejoin};
  }
  wire::raise(doubt_->record, news);
  return doubt_->denials >= kDenialsToRefute ? kRefuted : kInDoubt;
}

std::string EpochGate::problem() const {
  if (!doubt_ || !doubt_->is_asked || !is_open(*doubt_)) return "";
  if (doubt_->is_of_rejoin) {
    return fmt::format(
        "does not rejoin, as {}. If you ordered that, run "
        "`tidemark rejoin --yes` again. If not, a node's key has been misused",
        doubt_->flaw);
  }
  return fmt::format(
      "does not enter epoch {}, as {}. If you promoted site {:?}, run `tidemark reload --yes`, "
      "or `tidemark promote --yes` again. If not, a node's key has been misused",
      doubt_->record.epoch().number(), doubt_->flaw, doubt_->record.epoch().source_site());
}

void EpochGate::ask() {
  // The epoch itself has passed, so the node is fenced meanwhile.
  if (doubt_ && doubt_->is_of_rejoin) {
    events_.on_confirmed(wire::record_entering(doubt_->record.epoch(), own_site()));
  }
  std::vector<std::string> others;
  for (const auto& [name, node] : config_.nodes) {
    const bool can_tell = !doubt_ || !doubt_->is_of_rejoin || node.site == own_site();
    if (name != node_ && can_tell) others.push_back(name);
  }
  survey_.emplace(env_, others, wire::SiteRecord{});
  survey_->ask({}, kPatience, [this](const status::Answers& answers) {
    survey_.reset();
    on_answers(answers);
  });
}

void EpochGate::on_answers(const status::Answers& answers) {
  if (!doubt_) return;
  std::size_t witnesses = 0;
  bool is_signed = false;
  for (const auto& [name, status] : answers.nodes) {
    if (!config_.nodes.contains(name) ||
        !wire::has_same_terms(status.record().epoch(), doubt_->record.epoch())) {
      continue;
    }
    if (doubt_->is_of_rejoin &&
        (config_.nodes.at(name).site != own_site() || status.record().deposed())) {
      continue;
    }
    ++witnesses;
    is_signed |=
        !doubt_->is_of_rejoin && wire::check_warrant(env_.network, status.record().epoch());
  }
  doubt_->is_asked = true;
  doubt_->denials = witnesses == 0 && answers.silent.empty() ? doubt_->denials + 1 : 0;
  if (is_signed) {
    const wire::SiteRecord confirmed = doubt_->record;
    vouch_for(confirmed.epoch());
    doubt_.reset();
    return events_.on_confirmed(confirmed);
  }
  if (doubt_->denials < kDenialsToForget && is_open(*doubt_)) {
    return timer_->set(kInterval);
  }
  doubt_.reset();
}

}  // namespace tidemark::node
