#include "history/lost_blocks.h"

namespace tidemark::history {
namespace {

constexpr Nanos kRestAfterStart = 30s;
constexpr Nanos kRestAfterPass = 24h;
constexpr Nanos kJudgementLasts = 1min;  // A read may have failed for a passing reason.

}  // namespace

LostBlocks::LostBlocks(env::Env env, std::shared_ptr<undo::UndoLog> log)
    : env_(env),
      log_(std::move(log)),
      scrub_(std::make_shared<undo::Scrub>(log_)),
      next_pass_at_(env.clock.steady() + kRestAfterStart) {}

env::Worker& LostBlocks::worker() {
  if (!worker_) worker_ = env_.loop.worker("past", env::Priority::kBackground);
  return *worker_;
}

const undo::Damage* LostBlocks::of(const undo::Held& hold) const {
  const auto found = damaged_.find(hold);
  return found == damaged_.end() ? nullptr : &found->second;
}

bool LostBlocks::has_checked_since(Nanos since) {
  if (checked_since_ < since) {
    wanted_since_ = std::max(wanted_since_, since);
    tend();
    return false;
  }
  return suspicions_ == log_->suspicions() && !next_to_judge();
}

undo::Held LostBlocks::next_to_judge() const {
  if (!judging_since_) return nullptr;
  for (const undo::Held& hold : log_->contents().holds) {
    if (hold->keeps_content() && !judged_.contains(hold)) return hold;
  }
  return nullptr;
}

void LostBlocks::tend() {
  if (is_working_) return;
  const Nanos now = env_.clock.steady();
  std::erase_if(damaged_, [](const auto& one) { return !one.first->health(); });
  if (const undo::Held hold = next_to_judge()) return judge(hold);
  if (suspicions_ != log_->suspicions() ||
      (!damaged_.empty() && now > *judging_since_ + kJudgementLasts)) {
    suspicions_ = log_->suspicions();
    judging_since_ = now;
    judged_.clear();
    if (const undo::Held hold = next_to_judge()) return judge(hold);
  }
  if (judging_since_ && damaged_.empty()) {
    judging_since_.reset();
    judged_.clear();
    worker().run([scrub = scrub_] { scrub->forget_suspects(); }, {});
  }
  if (pass_began_at_ || checked_since_ < wanted_since_ || now >= next_pass_at_) step();
}

void LostBlocks::judge(const undo::Held& hold) {
  is_working_ = true;
  worker().compute([scrub = scrub_, hold] { return scrub->damage_of(hold); },
                   [this, hold](undo::Damage damage) {
                     is_working_ = false;
                     judged_.insert(hold);
                     damaged_.erase(hold);
                     if (!damage.empty()) damaged_[hold] = std::move(damage);
                     tend();
                   });
}

void LostBlocks::step() {
  is_working_ = true;
  const bool begins = pass_began_at_ < wanted_since_;
  if (begins) pass_began_at_ = env_.clock.steady();
  worker().compute(
      [scrub = scrub_, begins] {
        if (begins) scrub->begin_pass();
        return scrub->step();
      },
      [this](bool goes_on) {
        is_working_ = false;
        const bool hurries = checked_since_ < wanted_since_;
        if (!goes_on) {
          checked_since_ = *std::exchange(pass_began_at_, std::nullopt);
          next_pass_at_ = env_.clock.steady() + kRestAfterPass;
        }
        if (hurries) tend();
      });
}

}  // namespace tidemark::history
