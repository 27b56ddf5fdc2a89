#include "admin/observer.h"

#include "wire/record.h"

namespace tidemark::admin {
namespace {

constexpr Nanos kPatienceHere = 1s;
constexpr Nanos kPatienceThere = 500ms;

// A survey keeps the highest record that it ever saw. A site that lost etcd and its disks starts
// lower, and numbers its cuts again, so no copy would seem to hold the committed one.
bool is_ahead_of_the_nodes(const Answers& answers) {
  wire::SiteRecord present;
  for (const auto& [name, node] : answers.nodes) wire::raise(present, node.record());
  return !answers.nodes.empty() && wire::raise(present, answers.highest);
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
    note(std::move(answers), std::move(done));
  });
}

void Observer::Side::ask_afresh(Callback<> done) {
  auto then = [this, done = std::move(done)](Answers answers) mutable {
    note(std::move(answers), std::move(done));
  };
  survey.emplace(env, config, site, stall_grace).ask_afresh(std::move(then), patience);
}

void Observer::Side::note(Answers answers, Callback<> done) {
  is_asking = false;
  seen.progress = meter.add(answers);
  seen.answers = std::make_shared<const Answers>(std::move(answers));
  done();
}

Observer::Observer(env::Env env, const config::Config& config, const std::string& site,
                   Nanos stall_grace)
    : here_(env, config, site, kPatienceHere, stall_grace),
      there_(env, config, config.other_site(site), kPatienceThere, 0ns) {}

void Observer::ask_here(Callback<> done) { here_.ask(std::move(done)); }

void Observer::ask_there(Callback<> done) { there_.ask(std::move(done)); }

}  // namespace tidemark::admin
