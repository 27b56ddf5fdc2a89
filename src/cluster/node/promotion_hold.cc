#include "node/promotion_hold.h"

#include "base/rules.h"
#include "status/ballot.h"

namespace tidemark::node {
namespace {
constexpr Nanos kInterval = 1s;
constexpr Nanos kPatience = 2s;
}  // namespace

PromotionHold::PromotionHold(env::Env env, const config::Config& config, std::string node,
                             site::Membership& membership)
    : env_(env),
      config_(config),
      node_(std::move(node)),
      membership_(membership),
      timer_(env.loop.timer([this] { ask(); })) {}

void PromotionHold::begin(const admin::proto::Proposal& proposal, Nanos first_question_in) {
  const wire::SiteRecord& record = membership_.record();
  if (!proposal.is_without_etcd() || proposal.epoch().number() <= record.epoch().number() ||
      status::has_passed(record, proposal.epoch()) || !rule_holds("a-voter-waits-for-every-node")) {
    return;
  }
  epoch_ = proposal.epoch();
  problem_.clear();
  survey_.reset();
  membership_.hold_commits(
      [epoch = epoch_](const wire::SiteRecord& news) { return status::has_passed(news, epoch); });
  timer_->set(first_question_in);
}

// Without etcd nothing is committed anyway, and the question would turn a slow command's order
// away.
void PromotionHold::ask() {
  if (!membership_.holds_commits()) return end();
  if (membership_.lacks_etcd()) return timer_->set(kInterval);
  admin::proto::Request question;
  question.set_is_without_etcd(true);
  survey_.emplace(env_, config_.nodes_of(config_.nodes.at(node_).site), wire::SiteRecord{});
  survey_->ask(question, kPatience, [this](const status::Answers& answers) {
    survey_.reset();
    on_answers(answers);
  });
}

void PromotionHold::on_answers(const status::Answers& answers) {
  std::vector<std::string> unsure;
  unsure.reserve(answers.silent.size());
  for (const auto& [node, why] : answers.silent) unsure.push_back(node);
  for (const auto& [node, answer] : answers.nodes) {
    if (!answer.refusal().empty() || answer.record().epoch().number() >= epoch_.number()) {
      unsure.push_back(node);
    }
  }
  if (unsure.empty()) return end();
  problem_ = fmt::format(
      "commits nothing, as a promotion without etcd may have begun on {}. Let this node reach "
      "every other of its site, or run `tidemark promote` again",
      status::name_a_few(unsure));
  timer_->set(kInterval);
}

void PromotionHold::end() {
  problem_.clear();
  membership_.release_commits();
}

std::string PromotionHold::problem() const { return membership_.holds_commits() ? problem_ : ""; }

}  // namespace tidemark::node
