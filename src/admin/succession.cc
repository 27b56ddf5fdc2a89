#include "admin/succession.h"

#include <algorithm>

#include "admin/site_status.h"
#include "base/rules.h"
#include "wire/members.h"
#include "wire/pack.h"

namespace tidemark::admin {
namespace {

using Reply = proto::SuccessionReply;

constexpr Nanos kPatience = 10s;  // A copy reads its journal before it answers.

}  // namespace

Succession::Succession(env::Env env, const config::Config& config, Options options,
                       const Answers& answers, Events events)
    : env_(env),
      config_(config),
      options_(std::move(options)),
      events_(std::move(events)),
      record_(answers.highest),
      standby_(env, config, config.other_site(options_.site)),
      timer_(env.loop.timer([this] { (this->*then_)(); })) {
  proto::SuccessionRequest question;
  question.set_epoch(record_.epoch().number());
  for (const auto& [node, answer] : answers.nodes) {
    for (const proto::ShardStatus& copy : answer.shards()) {
      const auto shard = config.shards.find(copy.name());
      if (copy.phase() != proto::ShardStatus::STOPPED || shard == config.shards.end()) continue;
      if (copy.is_stand_in()) continue;
      Case& stopped = cases_.emplace_back(Case{copy.name(), {node, question}});
      for (const std::string& other : config.copies_of(shard->second, options_.site)) {
        if (other != node && answers.nodes.contains(other)) stopped.other = {other, question};
      }
    }
  }
  run_round(&Succession::ask_the_standby);
}

void Succession::run_round(void (Succession::*then)()) {
  then_ = then;
  awaited_ = 0;
  for (Case& stopped : cases_) {
    ask(stopped.shard, stopped.owner);
    ask(stopped.shard, stopped.other);
  }
  timer_->set(awaited_ > 0 ? kPatience : 0ns);
}

void Succession::ask(const std::string& shard, Copy& copy) {
  copy.channel.reset();
  copy.reply.Clear();
  if (!copy.request) return;
  auto on_end = [this, &copy] {
    if (--awaited_ == 0) timer_->set(0ns);
    copy.channel.reset();
  };
  auto on_reply = [&copy, on_end](const env::Message& message) {
    copy.reply = wire::unpack<Reply>(message.head).value_or(Reply{});
    on_end();
  };
  copy.channel =
      env_.network.connect(copy.node, succession_service_of(shard), {.silence_limit = kPatience},
                           {on_reply, [on_end](const Error&) { on_end(); }});
  copy.channel->send(wire::pack(*std::exchange(copy.request, std::nullopt)));
  ++awaited_;
}

// Only giving up writes needs this. A promotion must not otherwise wait for the other site.
void Succession::ask_the_standby() {
  for (Case& stopped : cases_) {
    stopped.owner.channel.reset();
    stopped.other.channel.reset();
  }
  if (cases_.empty() || options_.given_up_nodes.empty()) return plan();
  standby_.ask_afresh([this](Answers answers) {
    standby_answers_ = std::move(answers);
    plan();
  });
}

void Succession::plan() {
  std::vector<std::string> steps;
  for (Case& stopped : cases_) {
    const auto step = plan(stopped);
    if (!step) return finish(std::unexpected(step.error()));
    if (stopped.owner.request) steps.push_back(*step);
  }
  if (steps.empty()) return finish(std::nullopt);
  if (!events_.agree(fmt::format("{}", fmt::join(steps, "\n")))) {
    return finish(fail("nothing was changed: add --yes to do that"));
  }
  run_round(&Succession::conclude);
}

Result<std::string> Succession::plan(Case& stopped) const {
  const auto& [shard, owner, other] = stopped;
  const bool has_heir = other.reply.standing() == Reply::HOLDS_THE_CUT;
  proto::SuccessionRequest order;
  order.set_epoch(record_.epoch().number());
  order.mutable_cede()->set_node(other.node);
  std::string step;
  if (owner.reply.standing() == Reply::LOST_HISTORY && has_heir) {
    step = fmt::format("Shard {} moves to {}, which has the history that {} lost. Nothing is lost.",
                       shard, other.node, owner.node);
  } else if (owner.reply.standing() == Reply::LOST_HISTORY && options_.may_skip_rollback) {
    order.set_skip_rollback(true);
    step = fmt::format(
        "Shard {} does not go back. Its volumes may hold anything from cut {} to cut {}, so they "
        "are withheld until `tidemark attach`.",
        shard, record_.epoch().back_to().number(), record_.epoch().parent_cut().number());
  } else if (owner.reply.standing() == Reply::LOST_DISK &&
             options_.given_up_nodes.contains(owner.node)) {
    if (may_standby_hold(shard) && rule_holds("a-later-image-comes-before-an-heir")) {
      return fail(
          "the standby has a later image of {} than the promoted cut: run `tidemark restore`",
          shard);
    }
    if (!has_heir) return fail("no other node that answers holds the promoted cut of {}", shard);
    if (!has_heard_the_standby(shard) && !options_.is_standby_given_up &&
        rule_holds("a-silent-standby-may-hold-a-later-image")) {
      return fail(
          "nothing was changed: the other site's copies of {} do not all answer. If that site has "
          "rejoined since the promotion, it has a later image, which this would overwrite: bring "
          "it back and run `tidemark restore`. Otherwise add --without-standby",
          shard);
    }
    order.mutable_cede()->set_gives_up_writes(true);
    step = fmt::format(
        "Shard {} moves to {}, and returns to the promoted cut. All that {} wrote to it since is "
        "lost, at the standby too. A volume whose database has others elsewhere is withheld.",
        shard, other.node, owner.node);
  }
  if (!step.empty()) stopped.owner.request = order;
  return step;
}

bool Succession::may_standby_hold(const std::string& shard) const {
  const std::string site = config_.other_site(options_.site);
  const SiteStatus standby = summarize(config_, site, standby_answers_);
  if (standby.epoch.number() != record_.epoch().number() || standby.committed_cut == 0 ||
      !wire::is_member(standby_answers_.highest, shard)) {
    return false;
  }
  return std::ranges::count(standby.shards_without_image, shard) == 0 ||
         !has_heard_the_standby(shard);
}

bool Succession::has_heard_the_standby(const std::string& shard) const {
  return std::ranges::none_of(
      config_.copies_of(config_.shards.at(shard), config_.other_site(options_.site)),
      [this](const auto& node) { return standby_answers_.silent.contains(node); });
}

void Succession::conclude() {
  for (const Case& stopped : cases_) {
    if (const std::string& problem = stopped.owner.reply.problem(); !problem.empty()) {
      return finish(fail("shard {} was not moved, as {}", stopped.shard, problem));
    }
    wire::raise(record_, wire::record_entering(stopped.owner.reply.epoch(), options_.site));
  }
  finish(record_.epoch());
}

void Succession::finish(Result<std::optional<wire::Epoch>> outcome) {
  std::exchange(events_.done, {})(std::move(outcome));
}

}  // namespace tidemark::admin
