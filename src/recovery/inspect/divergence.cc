#include "inspect/divergence.h"

namespace tidemark::inspect {
namespace {
constexpr Nanos kPatience = 10s;
}

Divergence::Divergence(env::Env env, const config::Config& config, const std::vector<Pair>& pairs,
                       Events events)
    : events_(std::move(events)), running_(pairs.size()) {
  for (const Pair& pair : pairs) {
    const std::vector<config::Volume>& volumes = config.shards.at(pair.shard).volumes;
    for (const config::Volume& volume : volumes) total_bytes_ += static_cast<double>(volume.size);
    Job& job = jobs_.emplace_back(env, pair);
    job.check.emplace(env, volumes, CheckOptions{.fetch = true},
                      [this, &job](const Finding& found) {
                        if (job.saved) job.saved = events_.save(job.deposed.shard(), found);
                      });
    start(job);
  }
}

double Divergence::share() const {
  double passed = 0;
  for (const Job& job : jobs_) passed += static_cast<double>(job.check->passed_bytes());
  return passed / total_bytes_;
}

void Divergence::start(Job& job) {
  const history::Lines lines{&job.deposed, &job.promoted};
  history::proto::Request request;
  request.mutable_pin()->set_as_applied(true);
  ask_all(lines, request, kPatience, [this, &job, lines](const history::Answers& pinned) {
    if (Status all = history::check_all(pinned); !all) return end(job, std::move(all));
    job.check->run(lines, [this, &job](Status compared) { end(job, std::move(compared)); });
  });
}

void Divergence::end(Job& job, Status outcome) {
  if (outcome) outcome = job.saved;
  if (outcome) outcome = events_.finish(job.deposed.shard());
  if (outcome_) outcome_ = std::move(outcome);
  if (--running_ == 0) std::exchange(events_.done, {})(outcome_);
}

}  // namespace tidemark::inspect
