#include "site/fitness.h"

#include <algorithm>
#include <vector>

namespace tidemark::site {
namespace {

// A timer as slow as the beats would fall into step with a scheduler's period, and never be late.
constexpr Nanos kTick = 25ms;
constexpr Nanos kFullStall = 20ms;   // A shorter one counts for less than its length.
constexpr Nanos kMostOfOne = 500ms;  // A longer stall is a pause.
constexpr Nanos kSoundSpell = 1s;
constexpr Nanos kMemory = 5s;
constexpr double kHarmlessStalling = 0.03;
constexpr double kMostTimesTheLeastInACrowd = 30;
constexpr double kMostStallingInACrowd = 0.6;
constexpr Nanos kPriceOfAChange = 750ms;
constexpr int kMostDoublings = 4;
constexpr Nanos kPriceHalvesIn = 30s;

template <typename Value>
Value lower_median(std::vector<Value> values) {
  if (values.empty()) return {};
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

double ratio(Nanos part, Nanos whole) { return to_seconds(part) / to_seconds(whole); }

}  // namespace

void Followers::add(const std::string& node, const proto::Report& report) {
  is_empty_ = false;
  const double stalling = report.fitness().stalling();
  if (report.has_fitness() && stalling >= 0 && stalling <= 1) known_[node] = report.fitness();
}

double Followers::usual_stalling() const {
  std::vector<double> all;
  all.reserve(known_.size());
  for (const auto& [node, fitness] : known_) all.push_back(fitness.stalling());
  return lower_median(std::move(all));
}

// Where nodes crowd one machine, even the best of them stalls, and whichever leads stalls five to
// ten times as much as is usual, because it has more to do.
bool Followers::would_lead_better(double leaders_stalling) const {
  const std::string best = fittest();
  const double least = best.empty() ? usual_stalling() : known_.at(best).stalling();
  return !is_empty_ && stalls_far_more(leaders_stalling, usual_stalling()) &&
         leaders_stalling > std::min(kMostTimesTheLeastInACrowd * least, kMostStallingInACrowd);
}

// A node on a slow network has punctual timers too.
std::string Followers::fittest(const std::string& favourite) const {
  std::vector<std::uint64_t> reads_us;
  for (const auto& [node, fitness] : known_) {
    if (fitness.has_etcd_read_us()) reads_us.push_back(fitness.etcd_read_us());
  }
  const std::uint64_t slowest_us = 2 * lower_median(std::move(reads_us)) + 1000;
  auto is_near = [&](const proto::Fitness& fitness) {
    return fitness.has_etcd_read_us() && fitness.etcd_read_us() <= slowest_us;
  };
  std::string best;
  for (const auto& [node, fitness] : known_) {
    if (!is_near(fitness)) continue;
    if (best.empty() || fitness.stalling() < known_.at(best).stalling()) best = node;
  }
  const auto kept = known_.find(favourite);
  if (kept == known_.end() || !is_near(kept->second)) return best;
  return stalls_far_more(kept->second.stalling(), known_.at(best).stalling()) ? best : favourite;
}

bool stalls_far_more(double stalling, double usual_stalling) {
  return stalling > kHarmlessStalling + 3 * usual_stalling;
}

StallMeter::StallMeter(env::Env env, Callback<> on_worse)
    : env_(env),
      on_worse_(std::move(on_worse)),
      timer_(env.loop.timer([this] { tick(); })),
      ticked_at_(env.clock.steady()) {
  timer_->set(kTick);
}

void StallMeter::tick() {
  timer_->set(kTick);
  const Nanos now = env_.clock.steady();
  const Nanos late = std::clamp(now - std::exchange(ticked_at_, now) - kTick, 0ns, kMostOfOne);
  const auto lost = duration_cast<Nanos>(late * std::min(ratio(late, kFullStall), 1.0));
  // A pause between spells of sound running is an everyday stall, which costs no election.
  const bool is_pause = late == kMostOfOne;
  if (!is_pause || run_since_pause_ < kSoundSpell) unweighed_ += lost;
  run_since_pause_ = is_pause ? 0ns : run_since_pause_ + kTick;
  stalling_ += ratio(lost, kMemory) - stalling_ * ratio(kTick + late, kMemory);
  if (stalling_ > reported_ * 1.25 + kHarmlessStalling / 3) on_worse_();
}

void StallMeter::begin_term() {
  unweighed_ = excess_ = 0ns;
  weighed_at_ = env_.clock.steady();
}

double StallMeter::weigh(double usual_stalling) {
  const Nanos now = env_.clock.steady();
  const Nanos passed = std::max(now - std::exchange(weighed_at_, now), 0ns);
  const auto excused = duration_cast<Nanos>(passed * (kHarmlessStalling + 2 * usual_stalling));
  const Nanos price = kPriceOfAChange * (1 << doublings());
  excess_ = std::clamp(excess_ + std::exchange(unweighed_, 0ns) - excused, 0ns, price);
  return ratio(excess_, price);
}

int StallMeter::doublings() const {
  const auto halvings = std::max(env_.clock.steady() - changed_at_, 0ns) / kPriceHalvesIn;
  return halvings < doublings_ ? doublings_ - static_cast<int>(halvings) : 0;
}

void StallMeter::note_change() {
  doublings_ = std::min(doublings() + 1, kMostDoublings);
  changed_at_ = env_.clock.steady();
}

}  // namespace tidemark::site
