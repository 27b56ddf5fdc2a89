#include "history/window.h"

#include <algorithm>
#include <bit>
#include <cerrno>
#include <ranges>

#include "base/rules.h"
#include "config/quantity.h"
#include "wire/pack.h"

namespace tidemark::history {
namespace {

constexpr std::int64_t kMaxPoints = 500;  // A view of the past keeps a file open for each.
constexpr Nanos kLongestCutPeriod = 250ms;
constexpr std::uint64_t kMaxStride = 32;  // A source that is behind keeps such cuts longest.
constexpr std::size_t kMaxSteps = 2 * kMaxPoints + 8;  // A round cut and a stop in each turn.
constexpr Nanos kLongestWaitForStop = 20s;
constexpr Nanos kPauseAfterDrop = 10s;
constexpr const char* kPledgeName = "pledged";
constexpr std::size_t kMostReasonBytes = 400;  // A layer's header has one page.

Nanos interval_of(const config::History& settings) {
  return std::max(settings.interval, settings.window / kMaxPoints);
}

std::uint64_t stride_of(Nanos interval) {
  const auto cuts = static_cast<std::uint64_t>(interval / kLongestCutPeriod);
  return std::clamp<std::uint64_t>(std::bit_floor(cuts), 1, kMaxStride);
}

}  // namespace

Nanos longest_gap(const config::History& settings) {
  const Nanos interval = interval_of(settings);
  return interval + kLongestCutPeriod * static_cast<std::int64_t>(stride_of(interval));
}

bool is_same_turn(const config::History& settings, const wire::CutName& a, const wire::CutName& b) {
  const Nanos interval = interval_of(settings);
  return a.term() == b.term() && Nanos{a.time_ns()} / interval == Nanos{b.time_ns()} / interval;
}

bool has_later_turn_before(const config::History& settings, const wire::CutName& point,
                           const wire::CutName& end) {
  if (end.number() <= point.number()) return false;
  const std::uint64_t stride = stride_of(interval_of(settings));
  const std::uint64_t number = (end.number() - 1) / stride * stride;
  if (number <= point.number()) return false;
  const auto period =
      (end.time_ns() - point.time_ns()) / static_cast<std::int64_t>(end.number() - point.number());
  wire::CutName last = end;
  last.set_time_ns(end.time_ns() - period * static_cast<std::int64_t>(end.number() - number));
  return !is_same_turn(settings, point, last);
}

Result<std::unique_ptr<Window>> Window::open(env::Env env, store::Store& store,
                                             env::Worker& cleaner, const config::History& settings,
                                             std::string folder, std::uint64_t epoch) {
  auto window = std::make_unique<Window>(env, store, cleaner, settings, std::move(folder), epoch);
  const auto names = env.disk.list(window->folder_);
  if (!names && names.error().code == ENOENT) return window;
  if (!names || std::ranges::count(*names, kPledgeName) > 0) {
    window->pledged_until_ = env.clock.steady() + kReserveTime;
  }
  auto newest = window->load();
  if (newest) {
    window->last_round_ = newest->header().point().cut();
    window->record(std::move(*newest));
    return window;
  }
  if (std::exchange(window->pledged_until_, std::nullopt) && is_disk_error(newest)) {
    return std::unexpected(
        Error{fmt::format("{}. A promotion may need that history; if none does, remove {}",
                          newest.error().message, window->folder_),
              newest.error().code});
  }
  TRY(remove_mark(env.disk, window->folder_));
  window->discard(newest.error().message);
  window->steps_.clear();
  return window;
}

Window::Window(env::Env env, store::Store& store, env::Worker& cleaner,
               const config::History& settings, std::string folder, std::uint64_t epoch)
    : env_(env),
      store_(store),
      cleaner_(cleaner),
      settings_(settings),
      folder_(std::move(folder)),
      epoch_(epoch) {
  settings_.interval = interval_of(settings);
}

Window::~Window() {
  if (recorder_) store_.remove_observer(recorder_);
}

// Keeps the newest layers, as far back as they are sound and follow each other.
Result<Layer> Window::load() {
  if (settings_.window == 0ns) return fail("history.window is not set");
  auto lose = [this](Error error) {
    note_loss(error.message);
    return std::unexpected(std::move(error));
  };
  auto names = env_.disk.list(folder_);
  if (!names) return lose(names.error());
  const bool is_whole = std::erase(*names, kMarkName) != 0;
  std::erase(*names, "new");
  std::erase(*names, kPledgeName);
  // The first layer comes before the mark.
  if (!is_whole && names->size() <= 1) return fail("it had not begun");
  if (!is_whole) return lose({"it is not whole"});
  if (names->empty()) return lose({"it has no files"});
  auto newest = Layer::open(env_.disk, folder_ + "/" + names->back());
  if (!newest) return lose(newest.error());
  const proto::LayerHeader& header = newest->header();
  if (header.store_id() != store_.id() || header.epoch() != epoch_) {
    return fail("it is of another disk or epoch");
  }
  if (Lsn{header.lsn()} > store_.head() || newest->covered() < store_.tail()) {
    return lose({"the volumes have changed without it"});
  }
  if (const Status recovered = newest->recover_tail(); !recovered) return lose(recovered.error());
  loss_ = header.loss();
  steps_.push_back({header.point()});
  std::string wanted = Layer::name_of(header.previous());
  for (const std::string& name : *names | std::views::reverse | std::views::drop(1)) {
    const auto layer = Layer::open(env_.disk, folder_ + "/" + name);
    if (pledged_until_ && is_disk_error(layer)) TRY(layer);
    if (layer && name == wanted) {
      steps_.push_front({layer->header().point(), layer->length()});
      wanted = Layer::name_of(layer->header().previous());
      continue;
    }
    if (name == wanted) note_loss(layer.error().message);
    const Status removed = env_.disk.remove(folder_ + "/" + name);
    if (!removed) return lose(removed.error());
  }
  return newest;
}

void Window::record(std::optional<Layer> newest) {
  // Records before the newest point may be applied again, but their old content is saved.
  const Lsn from = std::max(store_.imaged(), Lsn{newest ? newest->header().lsn() : 0});
  recorder_ = std::make_shared<Recorder>(env_.disk, folder_, settings_.size, std::move(newest));
  recorder_->set_pledged(pledged_until_.has_value());
  store_.add_observer(recorder_, from);
}

std::string Window::path_of(const Step& step) const {
  return folder_ + "/" + Layer::name_of(step.point.cut().number());
}

std::vector<proto::Point> Window::points() const {
  if (is_dropping_ || !recorder_ || !recorder_->health()) return {};
  const auto points = std::views::transform(steps_, &Step::point);
  return {points.begin(), points.end()};
}

std::optional<proto::Point> Window::point_at(const wire::CutName& cut) const {
  for (const proto::Point& point : points()) {
    if (wire::cut_of(point.cut()) == wire::cut_of(cut)) return point;
  }
  return std::nullopt;
}

std::string Window::loss() const {
  const bool is_recent = loss_.unix_ms() * 1ms + settings_.window > env_.clock.wall();
  return is_recent && !is_past_window(0) ? loss_.reason() : "";
}

void Window::describe(admin::proto::History& history) const {
  if (is_dropping_ || steps_.empty()) return;
  const Nanos reach = std::max(0ns, env_.clock.wall() - steps_[0].point.unix_ms() * 1ms);
  history.set_reach_ns(reach.count());
  // A history's first point may be in mid-turn, and so no other shard's.
  Nanos left = longest_gap(settings_) + kLongestWaitForStop;
  if (reach < left) return;
  for (std::size_t step = steps_.size(); step-- > 0 && left >= 0ns;) {
    history.add_recent_cuts(steps_[step].point.cut().number());
    // Another copy may have yet to make the newest.
    if (step > 0 && step + 1 < steps_.size()) left -= time_before(step);
  }
}

// Two terms have two clocks. Only the dates tell then, so they are believed for one turn at most.
Nanos Window::time_before(std::size_t step) const {
  const proto::Point& before = steps_[step - 1].point;
  const proto::Point& point = steps_[step].point;
  if (before.cut().term() == point.cut().term()) {
    return Nanos{point.cut().time_ns() - before.cut().time_ns()};
  }
  return std::clamp<Nanos>((point.unix_ms() - before.unix_ms()) * 1ms, 0ns, longest_gap(settings_));
}

bool Window::is_past_window(std::size_t step) const {
  Nanos by_cuts{};
  Nanos by_wall = Nanos::min();
  const Nanos now = env_.clock.wall();
  for (std::size_t later = step; later < steps_.size(); ++later) {
    if (later > step) by_cuts += time_before(later);
    // A later point counts too, in case this one was dated by a clock that was ahead.
    by_wall = std::max<Nanos>(by_wall, now - steps_[later].point.unix_ms() * 1ms);
  }
  return by_wall >= settings_.window && by_cuts >= settings_.window;
}

std::uint64_t Window::bytes() const {
  std::uint64_t bytes = recorder_ ? recorder_->layer_bytes() : 0;
  for (const Step& step : steps_) bytes += step.bytes;
  return bytes;
}

void Window::on_cut(const proto::Point& point, Lsn lsn, bool is_stop) {
  if (settings_.window == 0ns || is_dropping_ || env_.clock.steady() < paused_until_) return;
  if (!end_pledge_if_due()) return;
  const wire::CutName& cut = point.cut();
  const std::uint64_t newest = std::max(last_round_.number(), last_stop_.number());
  if (cut.number() < newest) return;
  if (cut.number() % stride_of(settings_.interval) == 0 &&
      !is_same_turn(settings_, cut, last_round_)) {
    last_round_ = cut;
  }
  if (is_stop && !is_same_turn(settings_, cut, last_stop_)) last_stop_ = cut;
  if (std::max(last_round_.number(), last_stop_.number()) == newest) return;
  if (!recorder_) record(std::nullopt);
  proto::LayerHeader header;
  header.set_store_id(store_.id());
  header.set_epoch(epoch_);
  header.set_lsn(std::to_underlying(lsn));
  *header.mutable_point() = point;
  if (!loss().empty()) *header.mutable_loss() = loss_;
  auto closed = std::make_shared<Result<std::optional<std::uint64_t>>>();
  store_.run_at(
      lsn,
      [closed, header, recorder = recorder_](store::Image&) {
        *closed = recorder->begin_layer(header);
      },
      lifetime_.guard([this, closed, point, recorder = std::weak_ptr(recorder_)] {
        if (!recorder_ || recorder.lock() != recorder_) return;
        if (!*closed) return lose_all(closed->error().message);
        if (!**closed) return;
        if (!steps_.empty()) steps_.back().bytes = ***closed;
        steps_.push_back({point});
      }));
}

void Window::reserve(Nanos duration) {
  reserved_until_ = std::max(reserved_until_, env_.clock.steady() + duration);
}

void Window::pledge(Nanos duration, Callback<Status> done) {
  if (!rule_holds("pledge-the-history")) return done({});
  if (points().empty()) return done(fail("it keeps no history"));
  pledged_until_ = env_.clock.steady() + duration;
  recorder_->set_pledged(true);
  cleaner_.compute(
      [&disk = env_.disk, folder = folder_]() -> Status {
        TRY(disk.open(folder + "/" + kPledgeName, env::OpenMode::kCreate));
        return disk.sync_folder(folder);
      },
      lifetime_.guard(std::move(done)));
}

bool Window::is_pledged_for(Nanos duration) const {
  return pledged_until_ > env_.clock.steady() + duration || !rule_holds("pledge-the-history");
}

bool Window::end_pledge_if_due() {
  if (!pledged_until_) return true;
  if (env_.clock.steady() < *pledged_until_) return false;
  pledged_until_.reset();
  recorder_->set_pledged(false);
  // If this fails or is lost, the next start only keeps the history for as long again.
  cleaner_.run(
      [&disk = env_.disk, path = folder_ + "/" + kPledgeName] { std::ignore = disk.remove(path); },
      {});
  return true;
}

void Window::give_up_oldest(const std::string& reason) {
  if (!end_pledge_if_due()) return;
  if (steps_.size() <= 1) return lose_all(reason);
  note_loss(reason);
  drop_oldest();
}

void Window::note_loss(const std::string& reason) {
  loss_.set_reason(reason.substr(0, kMostReasonBytes));
  loss_.set_unix_ms(env_.clock.wall() / 1ms);
}

void Window::lose_all(const std::string& reason) {
  if (!is_dropping_) note_loss(reason);
  discard(reason);
}

void Window::expire() {
  if (!recorder_) return;
  if (const Status health = recorder_->health(); !health) return lose_all(health.error().message);
  if (pledged_until_ || env_.clock.steady() < reserved_until_) return;
  while (steps_.size() > 1 && is_past_window(1)) drop_oldest();
  while (steps_.size() > 1 && (bytes() > settings_.size || steps_.size() > kMaxSteps)) {
    note_loss(bytes() > settings_.size
                  ? fmt::format("more was overwritten than history.size ({}) holds",
                                config::format_size(settings_.size))
                  : "it has too many points");
    drop_oldest();
  }
}

void Window::drop_oldest() {
  // If this fails or is lost, the next start finds the layer again or removes it.
  cleaner_.run([&disk = env_.disk, path = path_of(steps_[0])] { std::ignore = disk.remove(path); },
               {});
  steps_.pop_front();
}

// The recorder goes on until the mark is gone.
void Window::discard(const std::string& reason) {
  if (std::exchange(is_dropping_, true)) return;
  pledged_until_.reset();
  env_.log.warn("{}: the history is dropped: {}", folder_, reason);
  cleaner_.compute(
      [&disk = env_.disk, folder = folder_, recorder = recorder_]() -> Status {
        TRY(remove_mark(disk, folder));
        if (recorder) recorder->abandon();
        std::ignore = disk.remove(folder);
        return {};
      },
      lifetime_.guard([this](const Status& unmarked) {
        is_dropping_ = false;
        if (!unmarked) return;
        steps_.clear();
        if (!recorder_) return;
        store_.remove_observer(recorder_);
        cleaner_.run([recorder = std::exchange(recorder_, nullptr)]() mutable { recorder.reset(); },
                     {});
        paused_until_ = env_.clock.steady() + kPauseAfterDrop;
      }));
}

void Window::find(const wire::CutName& cut, Lsn lsn, Callback<Result<LayerFiles>> done) {
  auto newest_bytes = std::make_shared<Result<std::uint64_t>>(fail("it keeps no history"));
  auto measure = [newest_bytes, recorder = recorder_](store::Image&) {
    if (recorder && recorder->health()) *newest_bytes = recorder->layer_bytes();
  };
  auto list = [this, cut, newest_bytes, recorder = recorder_, done = std::move(done)]() mutable {
    if (!*newest_bytes) return done(std::unexpected(newest_bytes->error()));
    LayerFiles layers;
    for (const Step& step : steps_) {
      if (layers.empty() && wire::cut_of(step.point.cut()) != wire::cut_of(cut)) continue;
      layers.push_back({path_of(step), step.bytes});
    }
    if (layers.empty() || is_dropping_ || recorder != recorder_) {
      return done(fail("its history does not hold cut {}", cut.number()));
    }
    layers.back().length = **newest_bytes;
    done(std::move(layers));
  };
  store_.run_at(std::max(lsn, store_.scheduled()), measure, lifetime_.guard(std::move(list)));
}

}  // namespace tidemark::history
