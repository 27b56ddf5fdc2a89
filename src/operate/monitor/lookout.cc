#include "monitor/lookout.h"

#include <algorithm>

#include "site/patience.h"

namespace tidemark::monitor {
namespace {

constexpr Nanos kTick = 2s;
constexpr Nanos kLeastTimeBetweenLooks = 500ms;
constexpr Nanos kPatience = 500ms;
constexpr Nanos kPageLingers = 2min;

}  // namespace

Lookout::Lookout(env::Env env, const config::Config& config, const config::Node& node,
                 Sources sources)
    : env_(env),
      config_(config),
      node_(node),
      sources_(std::move(sources)),
      is_permanent_(std::ranges::count(lookouts_of(config, node.site), node.name) > 0),
      view_(own_view()),
      tick_(env.loop.timer([this] { refresh(); })),
      worker_(env.loop.worker("watch", env::Priority::kBackground)) {
  tick_->set(kTick);
}

std::shared_ptr<View> Lookout::own_view() const {
  auto view = std::make_shared<View>();
  view->now = view->own_at = env_.clock.boot();
  sources_.describe(*view);
  return view;
}

View Lookout::look(Viewer viewer) {
  std::unique_lock lock(mutex_);
  const Nanos now = env_.clock.boot();
  if (viewer == Viewer::kPage) page_open_until_ = now + kPageLingers;
  // At most one request is on its way, so a loop that hangs delays only one look.
  if (!is_wanted_ && now - wanted_at_ >= kLeastTimeBetweenLooks) {
    is_wanted_ = true;
    env_.loop.post(lifetime_.guard([this] { refresh(); }));
    renewed_.wait_for(lock, kPatience, [this] { return !is_wanted_ || is_closed_; });
    wanted_at_ = env_.clock.boot();
  }
  // The last view may be from before a freeze, and a lease have run out since.
  const auto holding = knows_what_is_served(lock) ? std::optional(holding_) : std::nullopt;
  const std::shared_ptr<const View> last = view_;
  const Nanos surveyed_at = last->outlook ? last->outlook->seen.here.answers->asked_at : now;
  const bool can_be_aged = surveyed_at >= now || has_run_since(surveyed_at, lock);
  lock.unlock();
  View view = last->aged_to(env_.clock.boot());
  if (!can_be_aged) view.forget_lags();
  for (admin::proto::ShardStatus& shard : *view.own.mutable_shards()) {
    if (shard.phase() != admin::proto::ShardStatus::SERVING) continue;
    if (!holding || holding->contains(shard.name())) shard.set_holds_writes(true);
  }
  // Otherwise series would come and go with the page's readers.
  if (viewer == Viewer::kScraper && !is_permanent_) view.outlook.reset();
  return view;
}

bool Lookout::has_run_since(Nanos then, std::unique_lock<std::mutex>& lock) {
  if (std::exchange(is_check_wanted_, true)) return false;
  env_.loop.post(lifetime_.guard([this] { check_clock(); }));
  renewed_.wait_for(lock, kPatience, [this] { return !is_check_wanted_ || is_closed_; });
  return !is_check_wanted_ && frozen_at_ < then;
}

void Lookout::check_clock() {
  sources_.check_clock(lifetime_.guard([this](std::optional<Nanos> doubted) {
    const std::scoped_lock lock(mutex_);
    frozen_at_ = doubted.transform([this](Nanos age) { return env_.clock.boot() - age; });
    is_check_wanted_ = false;
    renewed_.notify_all();
  }));
}

Timeline Lookout::timeline() const {
  const std::scoped_lock lock(mutex_);
  return timeline_;
}

bool Lookout::serves(const std::string& database) {
  std::unique_lock lock(mutex_);
  return knows_what_is_served(lock) && served_.contains(database);
}

bool Lookout::knows_what_is_served(std::unique_lock<std::mutex>& lock) {
  if (!is_served_wanted_ && env_.clock.boot() - served_at_ >= kLeastTimeBetweenLooks) {
    is_served_wanted_ = true;
    env_.loop.post(lifetime_.guard([this] { refresh_served(); }));
    renewed_.wait_for(lock, kPatience, [this] { return !is_served_wanted_ || is_closed_; });
  }
  return env_.clock.boot() - served_at_ < site::kLongestStall;
}

void Lookout::refresh_served() {
  const auto view = own_view();
  std::set<std::string> served = status::databases_served_by(config_, view->own);
  std::set<std::string> holding;
  for (const admin::proto::ShardStatus& shard : view->own.shards()) {
    if (shard.phase() != admin::proto::ShardStatus::SERVING || shard.holds_writes())
      holding.insert(shard.name());
  }
  const std::scoped_lock lock(mutex_);
  served_.swap(served);
  holding_.swap(holding);
  served_at_ = view->own_at;
  is_served_wanted_ = false;
  renewed_.notify_all();
}

void Lookout::close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  renewed_.notify_all();
}

bool Lookout::should_survey() {
  const std::scoped_lock lock(mutex_);
  return is_permanent_ || env_.clock.boot() < page_open_until_;
}

void Lookout::refresh() {
  if (std::exchange(is_refreshing_, true)) return;
  if (!should_survey()) {
    observer_.reset();
    return on_answers();
  }
  if (!observer_) observer_.emplace(env_, config_, node_.site);
  observer_->ask_here([this] { on_answers(); });
}

void Lookout::on_answers() {
  const Nanos now = env_.clock.boot();
  const status::Observation seen = observer_ ? observer_->observation() : status::Observation{};
  auto view = own_view();
  auto publish = [this, view, seen] {
    if (seen.here.answers) {
      view->outlook = assess(config_, node_.site, seen);
      view->now = seen.here.answers->answered_at;
    }
    const std::scoped_lock lock(mutex_);
    if (view->outlook) timeline_.add(*view->outlook);
    view_ = view;
    is_wanted_ = false;
    renewed_.notify_all();
  };
  worker_->run(publish, [this] {
    is_refreshing_ = false;
    tick_->set(kTick);
  });
  if (observer_ && config_.replicate && !observer_->is_asking_there() && now >= ask_there_at_) {
    ask_there_at_ = now + kTick / 2;
    observer_->ask_there([] {});
  }
}

}  // namespace tidemark::monitor
