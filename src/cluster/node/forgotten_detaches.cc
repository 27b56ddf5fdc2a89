#include "node/forgotten_detaches.h"

#include <ranges>

#include "base/rules.h"
#include "wire/images.h"
#include "wire/record.h"

namespace tidemark::node {
namespace {
constexpr Nanos kInterval = 5s;
constexpr Nanos kPatience = 1s;
}  // namespace

ForgottenDetaches::ForgottenDetaches(env::Env env, const config::Config& config,
                                     const config::Node& self, site::Membership& membership)
    : env_(env), config_(config), self_(self), membership_(membership) {}

void ForgottenDetaches::on_record() {
  const wire::SiteRecord& record = membership_.record();
  if (record.refills() == 0 || !wire::has_two_images(record) ||
      membership_.leader() != self_.name || !rule_holds("repeat-a-forgotten-detach")) {
    due_at_ = Nanos::min();
    return survey_.reset();
  }
  if (env_.clock.steady() < due_at_) return;
  due_at_ = Nanos::max();
  if (!survey_) survey_.emplace(env_, config_, record.epoch().source_site());
  survey_->ask({}, kPatience, [this](const status::Answers& answers) { on_answers(answers); });
}

// Any other node than a leader with its etcd may have missed that the shard has returned.
void ForgottenDetaches::on_answers(const status::Answers& answers) {
  due_at_ = env_.clock.steady() + kInterval;
  const wire::SiteRecord& own = membership_.record();
  for (const auto& [node, answer] : answers.nodes) {
    const wire::SiteRecord& theirs = answer.record();
    if (answer.leader() != node || !answer.problem().empty() || theirs.members().version() == 0 ||
        theirs.epoch().number() != own.epoch().number()) {
      continue;
    }
    for (const std::string& shard : std::views::keys(config_.shards)) {
      const wire::ShardId id = wire::shard_id(shard);
      if (!wire::is_left_behind(own, id)) continue;
      // One that serves stays a member there. A later commit of it shows that it has returned.
      const std::uint64_t detached_at = wire::last_detach_at_standby(theirs, id);
      const bool stays_out = detached_at != 0 && wire::last_commit_with(own, shard) <= detached_at;
      if (wire::is_member(theirs, shard) && !stays_out) continue;
      env_.log.warn("{} is detached at the source, which this site's etcd had lost", shard);
      membership_.dismiss(id);
    }
  }
}

}  // namespace tidemark::node
