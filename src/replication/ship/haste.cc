#include "ship/haste.h"

#include "base/rules.h"

namespace tidemark::ship {
namespace {
constexpr Nanos kSampleInterval = 1s;
constexpr Nanos kPromptJob = 25ms;  // Each cut takes a job.
constexpr Nanos kCalm = 30s;
}  // namespace

Haste::Haste(env::Env env)
    : env_(env),
      worker_(env.loop, "ship", env::Priority::kBackground, env::Priority::kUrgent),
      timer_(env.loop.timer([this] { sample(); })) {}

void Haste::hurry() {
  needed_at_ = env_.clock.steady();
  if (is_on() || !rule_holds("hurry-a-slow-sender")) return;
  worker_.hurry(true);
  sampler_ = env_.loop.worker("ship-sample", env::Priority::kBackground);
  timer_->set(kSampleInterval);
}

void Haste::sample() {
  if (env_.clock.steady() - needed_at_ >= kCalm) {
    worker_.hurry(false);
    return sampler_.reset();
  }
  sampler_->run([] {},
                [this, began = env_.clock.steady()] {
                  if (env_.clock.steady() - began > kPromptJob) needed_at_ = env_.clock.steady();
                  timer_->set(kSampleInterval);
                });
}

}  // namespace tidemark::ship
