#include "cli/lasting_observer.h"

namespace tidemark::cli {
namespace {

// Apart from the samples, which a silent node would otherwise delay.
constexpr Nanos kConfigInterval = 200ms;
constexpr group::Lines::Patience kPatience{.in_all = 1s, .after_an_edition = 0s};

}  // namespace

LastingObserver::LastingObserver(Session& session)
    : session_(session),
      observer_(std::in_place, session.env(), session.config(), session.site()),
      lines_(session.env()),
      timer_(session.env().loop.timer([this] { ask_for_config(); })) {
  timer_->set(kConfigInterval);
}

void LastingObserver::ask_for_config() {
  lines_.ask(session_.config().nodes_of(session_.site()), session_.request_for_later_config(),
             kPatience, [this](const group::Replies& replies) {
               is_outdated_ = session_.is_outdated_by(replies);
               if (!is_outdated_) timer_->set(kConfigInterval);
             });
}

Status LastingObserver::ask_here() {
  auto ask = [this] { session_.waiter()([this](const auto& done) { observer_->ask_here(done); }); };
  ask();
  if (!std::exchange(is_outdated_, false)) return {};
  observer_.reset();
  const Status taken = session_.retake_group_config(0s);
  observer_.emplace(session_.env(), session_.config(), session_.site());
  timer_->set(kConfigInterval);
  TRY(taken);
  ask();
  return {};
}

}  // namespace tidemark::cli
