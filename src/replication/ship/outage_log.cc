#include "ship/outage_log.h"

namespace tidemark::ship {
namespace {

constexpr Nanos kGrace = 5s;
// Outages are in a row unless this much time lies between them.
constexpr Nanos kCalm = 1min;
constexpr int kForgivenInARow = 4;

}  // namespace

OutageLog::OutageLog(env::Env env) : env_(env), grace_(env.loop.timer([this] { warn(); })) {}

void OutageLog::begin(std::string warning) {
  if (!std::exchange(warning_, std::move(warning)).empty()) return;
  const Nanos now = env_.clock.steady();
  if (now - std::exchange(last_began_at_, now) > kCalm) in_a_row_ = 0;
  if (++in_a_row_ > kForgivenInARow) return warn();
  grace_->set(kGrace);
}

void OutageLog::end(const std::string& news) {
  grace_->cancel();
  warning_.clear();
  if (std::exchange(has_warned_, false)) env_.log.info("{}", news);
}

void OutageLog::warn() {
  has_warned_ = true;
  env_.log.warn("{}", warning_);
}

}  // namespace tidemark::ship
