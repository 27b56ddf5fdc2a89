#include "repair/mender.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::repair {
namespace {

constexpr std::uint64_t kAttemptBytes = 1 * kMiB;
constexpr std::size_t kLanes = 8;  // Of a pass. Readers get as many bytes, in more requests.
constexpr std::size_t kMostRunningErrands = 32;
constexpr std::size_t kMostErrands = 16384;  // Their readers may have given up long ago.
constexpr Nanos kShortestPause = 200ms;
constexpr Nanos kLongestPause = 10s;

}  // namespace

Mender::Mender(Copy copy)
    : copy_(std::move(copy)), pass_timer_(copy_.env.loop.timer([this] { begin_pass(); })) {
  copy_.store.blocks().set_on_bad([this] { on_bad(); });
  copy_.store.set_mender({std::bind_front(&Mender::mend, this), [this] { return peers_.help(); }});
  pass_timer_->set(0ns);
}

Mender::~Mender() {
  copy_.store.blocks().set_on_bad({});
  copy_.store.set_mender({});
}

void Mender::mend(const Extent& extent, Callback<> done) {
  const std::uint64_t size = copy_.store.volume_size(extent.volume).value_or(0);
  if (extent.length == 0 || !extent.lies_within(size) || errands_.size() >= kMostErrands ||
      !rule_holds("mend-before-marking")) {
    return copy_.env.loop.post(lifetime_.guard(std::move(done)));
  }
  errands_.push_back({store::whole_blocks(extent, size), std::move(done)});
  run_errands();
}

void Mender::run_errands() {
  for (; running_errands_ < kMostRunningErrands && errand_bytes_ < kLanes * kAttemptBytes &&
         !errands_.empty();
       ++running_errands_) {
    Errand errand = std::move(errands_.front());
    errands_.pop_front();
    Extent range = errand.left;
    range.length = std::min(range.length, kAttemptBytes);
    errand.left = {range.volume, range.end(), errand.left.length - range.length};
    errand_bytes_ += range.length;
    attempt(range, [this, range, errand = std::move(errand)](bool is_alone) mutable {
      errand_bytes_ -= range.length;
      --running_errands_;
      if (errand.left.length == 0 || is_alone) {
        copy_.env.loop.post(lifetime_.guard(std::move(errand.done)));
      } else {
        errands_.push_back(std::move(errand));
      }
      run_errands();
    });
  }
}

void Mender::attempt(const Extent& range, Callback<bool> done) {
  const auto place = attempts_.emplace(attempts_.end());
  place->emplace(copy_, peers_, range,
                 [this, place, done = std::move(done)](bool is_alone) mutable {
                   attempts_.erase(place);
                   done(is_alone);
                 });
}

void Mender::on_bad() {
  if (!is_in_pass_) pass_timer_->set(0ns);
}

void Mender::begin_pass() {
  is_in_pass_ = true;
  passed_ = Extent{};
  before_pass_ = copy_.store.blocks().counts();
  continue_pass();
}

void Mender::continue_pass() {
  while (passed_ && lanes_ < kLanes) {
    const auto runs = copy_.store.blocks().bad(passed_->volume, passed_->end(),
                                               kAttemptBytes / store::kBlockBytes / 2);
    if (runs.empty()) break;
    Extent range{runs.front().volume, runs.front().offset};
    if (range.volume == passed_->volume) range.offset = std::max(range.offset, passed_->end());
    for (const Extent& run : runs) {
      if (run.volume != range.volume || run.offset >= range.offset + kAttemptBytes) break;
      range.length = std::min(run.end() - range.offset, kAttemptBytes);
    }
    passed_ = range;
    ++lanes_;
    attempt(range, [this](bool is_alone) {
      --lanes_;
      if (is_alone &&
          std::ranges::all_of(peers_.nodes(), std::bind_front(&Peers::is_down, &peers_))) {
        passed_.reset();
      }
      continue_pass();
    });
  }
  if (lanes_ == 0) end_pass();
}

void Mender::end_pass() {
  is_in_pass_ = false;
  const store::BlockCounts now = copy_.store.blocks().counts();
  const bool has_moved = now.mended != before_pass_.mended || now.found != before_pass_.found;
  pause_ = has_moved ? kShortestPause : std::clamp(2 * pause_, kShortestPause, kLongestPause);
  if (now.bad == 0) pause_ = {};
  if (now.bad > 0) pass_timer_->set(pause_);
  if (now.bad == 0 && std::exchange(logged_mends_, now.mended) != now.mended) {
    copy_.env.log.info("{}: has no bad block left", copy_.shard);
  }
}

void Mender::describe(history::proto::State& state) const {
  state.set_follows_a_trust(comparison_.is_awaited());
  state.set_trust_ended_unix_ms(comparison_.trust_ended_unix_ms());
  state.set_is_uncompared(comparison_.is_uncompared());
}

void Mender::describe(admin::proto::BlockHealth& health) const {
  const store::BlockCounts counts = copy_.store.blocks().counts();
  health.set_bad(counts.bad);
  health.set_found(counts.found);
  health.set_mended(counts.mended);
  health.set_unknown_bytes(counts.unknown_bytes);
  if (counts.last_scrub) {
    health.set_scrub_age_ns(std::max(copy_.env.clock.wall() - *counts.last_scrub, 0ns).count());
  }
  health.set_disputed_files(comparison_.disputed_files());
  health.set_follows_a_trust(comparison_.follows_a_trust());
  health.set_awaits_comparison(comparison_.is_awaited());
  for (const Extent& first : copy_.store.blocks().bad({}, 0, 1)) {
    for (const config::Volume& volume : copy_.config.shards.at(copy_.shard).volumes) {
      if (volume_id(volume.name) != first.volume) continue;
      health.set_first_bad(fmt::format("{} at {}", volume.name, first.offset));
    }
  }
}

}  // namespace tidemark::repair
