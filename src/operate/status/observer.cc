#include "status/observer.h"

#include <algorithm>

#include "site/coordinator.h"
#include "status/orders.h"
#include "wire/record.h"

namespace tidemark::status {
namespace {

constexpr Nanos kPatienceHere = 1s;
constexpr Nanos kPatienceThere = 500ms;
constexpr Nanos kEtcdPatience = 800ms;  // Enough to pass over a silent member.

// A survey keeps the highest record that it ever saw. A site that lost etcd and its disks starts
// lower, and numbers its cuts again, so no copy would seem to hold the committed one.
bool is_ahead_of_the_nodes(const Answers& answers) {
  wire::SiteRecord present;
  for (const auto& [name, node] : answers.nodes) wire::raise(present, node.record());
  return !answers.nodes.empty() && wire::raise(present, answers.highest);
}

bool has_silent_leader(const Answers& answers) {
  return !answers.silent.empty() && std::ranges::none_of(answers.nodes, [](const auto& node) {
    return node.second.leader() == node.first && node.second.problem().empty();
  });
}

}  // namespace

Observer::Side::Side(env::Env env, const config::Config& config, std::string site, Nanos patience,
                     Nanos stall_grace)
    : env(env),
      config(config),
      site(std::move(site)),
      patience(patience),
      stall_grace(stall_grace),
      meter(config) {}

void Observer::Side::ask(Callback<> done) {
  is_asking = true;
  if (!survey) return ask_afresh(std::move(done));
  survey->ask({}, patience, [this, done = std::move(done)](Answers answers) mutable {
    if (is_ahead_of_the_nodes(answers)) return ask_afresh(std::move(done));
    confirm(std::move(answers), std::move(done));
  });
}

void Observer::Side::ask_afresh(Callback<> done) {
  auto then = [this, done = std::move(done)](Answers answers) mutable {
    confirm(std::move(answers), std::move(done));
  };
  survey.emplace(env, config, site, stall_grace).ask_afresh(std::move(then), patience);
}

// A silent node may have led, and committed cuts that no other has heard of. A promotion goes by
// etcd, so the copies are asked again for the cut that it names.
void Observer::Side::confirm(Answers answers, Callback<> done) {
  has_read_etcd = false;
  if (!has_etcd || answers.silent.empty() || answers.nodes.empty() ||
      wire::role_of(answers.highest, site) != wire::Role::kStandby) {
    return note(std::move(answers), std::move(done));
  }
  etcd_timer = env.loop.timer([this, done = std::move(done)]() mutable {
    etcd_read.renew();
    survey->ask({}, patience, [this, done = std::move(done)](Answers again) mutable {
      note(std::move(again), std::move(done));
    });
  });
  etcd_timer->set(kEtcdPatience + (has_silent_leader(answers) ? stall_grace : 0ns));
  site::read_record(env.etcd, etcd_read.guard([this](const Result<site::StoredRecord>& stored) {
    const wire::SiteRecord& known = survey->highest();
    if (stored && stored->record.epoch().number() == known.epoch().number() &&
        stored->record.committed().number() > known.committed().number()) {
      survey->learn(stored->record);
    }
    has_read_etcd = stored.has_value();
    etcd_timer->set(0ns);
  }));
}

void Observer::Side::note(Answers answers, Callback<> done) {
  is_asking = false;
  answers.may_miss_commits = !has_read_etcd && has_silent_leader(answers);
  seen.progress = meter.add(answers);
  seen.answers = std::make_shared<const Answers>(std::move(answers));
  done();
}

Observer::Observer(env::Env env, const config::Config& config, const std::string& site,
                   Nanos stall_grace)
    : here_(env, config, site, kPatienceHere, stall_grace),
      there_(env, config, config.other_site(site), kPatienceThere, 0ns) {
  here_.has_etcd = true;
}

// With the link down, whoever reaches both sites is the only way for a promotion to be heard of.
void Observer::ask_here(Callback<> done) {
  if (!here_.survey || !there_.seen.answers) return here_.ask(std::move(done));
  const wire::Epoch& theirs = there_.seen.answers->highest.epoch();
  const wire::Epoch& ours = here_.survey->highest().epoch();
  if (!is_deposed_unheard(here_.env.network, here_.site, ours, theirs)) {
    return here_.ask(std::move(done));
  }
  admin::proto::Request order;
  *order.mutable_enter() = theirs;
  here_.survey->ask(order, here_.patience, [this, done = std::move(done)](const Answers&) mutable {
    here_.ask_afresh(std::move(done));
  });
}

void Observer::ask_there(Callback<> done) { there_.ask(std::move(done)); }

}  // namespace tidemark::status
