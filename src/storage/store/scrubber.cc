#include "store/scrubber.h"

#include "base/unfilled.h"

namespace tidemark::store {
namespace {

constexpr Nanos kWatchInterval = 1s;
constexpr Nanos kRestBetweenPasses = 24h;
constexpr Nanos kPauseAfterFailure = 5s;
constexpr std::uint64_t kStepBlocks = 256;
constexpr std::uint64_t kAheadBytes = 24 * kMiB;
constexpr Nanos kPauseForCheckpoint = 50ms;
constexpr std::uint64_t kBlocksBetweenSaves = 256 * kStepBlocks;

// A pause is a multiple of what the step took, so a busy disk gets longer ones.
struct Pace {
  std::uint64_t bytes_per_second;
  int pause_per_step;
};
constexpr Pace kSlow{8 * kMiB, 19};
constexpr Pace kBrisk{64 * kMiB, 3};  // For blocks with no checksum, near damage, and when late.
constexpr Pace kAmidDamage{kGiB, 0};

// The least pace reads all volumes in a third of the period. On a disk that is too slow or too busy
// for that, a volume gets late, and the rest of the period is left to catch up.
constexpr std::chrono::seconds kTimeForAll =
    std::chrono::floor<std::chrono::seconds>(kScrubPeriod / 3);
constexpr Nanos kLate = kScrubPeriod / 2;

std::uint64_t least_bytes_per_second(const Volumes::Table& table) {
  std::uint64_t rate = 0;
  for (const auto& [id, volume] : table) rate += volume->size() / kTimeForAll.count();
  return rate;
}

// A time in the future came from a wrong clock, and must not put the next pass off.
Nanos age_of(const pb::Checksums& record, Nanos now) {
  if (record.has_unknown()) return Nanos::max();
  return std::chrono::abs(now - Nanos(record.scrubbed_at()));
}

// By path, what is amiss with files. True if one is being put back.
bool keep_up(const Volumes::Table& table, std::map<std::string, std::string>& troubles) {
  bool is_copying = false;
  for (const auto& [id, volume] : table) {
    for (KeptFile* file : {&volume->file(), &volume->sums_file(), volume->spare_sums_file()}) {
      if (file == nullptr) continue;
      const Result<bool> has_more = file->keep_up();
      if (has_more && !*has_more) continue;
      if (!has_more) volume->doubt_files();
      is_copying |= has_more.has_value();
      troubles[file->path()] =
          has_more ? "it was deleted or replaced while in use, and is being put back"
                   : has_more.error().message;
    }
  }
  return is_copying;
}

// An older file nearly always lacks the newest write.
Status look_at(Volume& volume) {
  TRY(volume.check_length());
  const pb::Checksums record = volume.record();
  if (!record.has_watched_block()) return {};
  Bytes content(kBlockBytes, '\0');
  TRY(volume.read_blocks(record.watched_block(), content));
  return {};
}

// A first pass need not read what the first copy has read, or clients have written, since it began.
bool is_fresh(Volume& volume, std::uint64_t first, std::uint64_t end) {
  if (!volume.record().has_unknown() || volume.is_in_doubt()) return false;
  std::vector<Sum> sums(end - first);
  return volume.sums().get(first, sums) && std::ranges::all_of(sums, &Sum::has_checksum);
}

// Gives how many bytes of data there were.
Result<std::uint64_t> check(Volume& volume, std::uint64_t first, std::uint64_t end,
                            bool has_replayed, bool is_read_ahead) {
  const env::Range range{first * kBlockBytes, (end - first) * kBlockBytes};
  Bytes content;
  resize_unfilled(content, range.length);
  const bool was_cached = !is_read_ahead && volume.file().read_cached(range.offset, content);
  const Bytes cached = was_cached ? content : Bytes();
  if (!is_read_ahead) volume.evict(range);
  const auto all = volume.read_blocks(first, content);
  TRY(all);
  // The cache may have had the only sound copy.
  for (std::uint64_t at = 0; at < cached.size(); at += kBlockBytes) {
    if ((*all)[at / kBlockBytes].state != BlockState::kBad) continue;
    const std::uint64_t length = std::min(kBlockBytes, volume.size() - range.offset - at);
    TRY(volume.put_back(first + at / kBlockBytes, ByteView(cached).substr(at, length)));
  }
  if (std::ranges::count(*all, BlockState::kUnknown, &BlockFacts::state) != 0) {
    TRY(volume.adopt(first, end, has_replayed));
  }
  if (!was_cached) volume.file().evict(range);  // The cache is the engine's.
  return kBlockBytes * std::ranges::count_if(*all, [](const BlockFacts& facts) {
           return facts.sum != kSumOfZeroes || facts.state == BlockState::kUnknown;
         });
}

}  // namespace

Scrubber::Scrubber(env::Env env, std::shared_ptr<Volumes> volumes, Hooks hooks)
    : env_(env),
      volumes_(std::move(volumes)),
      hooks_(std::move(hooks)),
      watch_timer_(env.loop.timer([this] { watch(); })),
      pause_(env.loop.timer([this] { start_step(); })),
      worker_(env.loop.worker("scrub", env::Priority::kLeisurely)) {
  watch_timer_->set(kWatchInterval);
}

void Scrubber::hurry() {
  for (const auto& [id, volume] : volumes_->present()) volume->suspect();
  if (!is_stepping_) pause_->set(0ns);
}

void Scrubber::watch() {
  worker_->compute(
      [table = volumes_->present()] {
        Troubles troubles;
        const bool is_copying = keep_up(table, troubles);
        for (const auto& [id, volume] : table) std::ignore = look_at(*volume);
        return std::pair(is_copying, std::move(troubles));
      },
      [this](std::pair<bool, Troubles> seen) {
        auto& [is_copying, troubles] = seen;
        for (const auto& [path, trouble] : troubles) {
          if (troubles_[path] != trouble) env_.log.warn("{}: {}", path, trouble);
        }
        troubles_ = std::move(troubles);
        watch_timer_->set(is_copying ? 1ms : kWatchInterval);
        if (!is_stepping_ && !pause_->is_set()) start_step();
        hooks_.on_step();
      });
}

// The oldest stays the oldest until its pass ends. Those that are hurried or late may be so for
// ever, so they take turns: each that is hurried, the oldest, and one that lacks checksums.
std::shared_ptr<Volume> Scrubber::choose() {
  Volumes::Table turns;
  std::shared_ptr<Volume> oldest;
  std::shared_ptr<Volume> first_pass;
  Nanos greatest_age = Nanos::min();
  std::erase_if(failed_, [&](const auto& entry) { return entry.second <= env_.clock.steady(); });
  for (const auto& [id, volume] : volumes_->present()) {
    if (volume->take_suspicion()) hurried_[volume->serial()] = blocks_to_hold(volume->size());
    if (failed_.contains(volume->serial())) continue;
    const pb::Checksums record = volume->record();
    if (record.has_unknown() && volume->is_adopted() && hooks_.awaits_unjudged_replay()) continue;
    if (record.has_unknown()) volume->adopt_while_copied();
    const Nanos age = age_of(record, env_.clock.wall());
    if (hurried_.contains(volume->serial())) {
      turns[id] = volume;
    } else if (age == Nanos::max()) {
      if (!first_pass) first_pass = turns[id] = volume;
    } else if (age > greatest_age && (age > kRestBetweenPasses || record.scrub_next() != 0)) {
      std::tie(oldest, greatest_age) = std::pair(volume, age);
    }
  }
  if (oldest && (turns.empty() || greatest_age > kLate)) turns[oldest->id()] = oldest;
  if (turns.empty()) return nullptr;
  const auto next = turns.upper_bound(last_chosen_);
  const std::shared_ptr<Volume> chosen = (next == turns.end() ? turns.begin() : next)->second;
  last_chosen_ = chosen->id();
  return chosen;
}

void Scrubber::start_step() {
  const std::shared_ptr<Volume> volume = choose();
  if (!volume) return;
  is_stepping_ = true;
  is_flat_out_ =
      !lull_.is_broken(hooks_.last_write(), env_.clock.steady()) && volume->record().has_unknown();
  if (is_flat_out_) read_ahead(volume);
  worker_->compute(
      [volume, has_replayed = hooks_.has_replayed(), is_read_ahead = is_flat_out_,
       now = env_.clock.wall()] { return take_step(*volume, has_replayed, is_read_ahead, now); },
      [this, volume, began = env_.clock.steady()](const Result<Step>& step) {
        finish_step(*volume, step, env_.clock.steady() - began);
      });
}

void Scrubber::read_ahead(const std::shared_ptr<Volume>& volume) {
  const std::uint64_t at = volume->record().scrub_next() * kBlockBytes;
  const auto [serial, until] = started_until_;
  const std::uint64_t from = serial == volume->serial() ? std::max(at, until) : at;
  const std::uint64_t to = std::min(at + kAheadBytes, volume->size());
  if (from >= to) return;
  started_until_ = {volume->serial(), to};
  if (!ahead_) ahead_ = env_.loop.worker("scrub-ahead", env::Priority::kLeisurely);
  ahead_->run(
      [=] {
        if (volume->record().scrub_next() * kBlockBytes >= to) return;  // The steps were quicker.
        const auto data = volume->file().next_data(from).value_or(std::nullopt);
        if (!data || data->offset >= to) return;
        volume->file().evict({data->offset, to - data->offset});
        volume->file().prefetch({data->offset, to - data->offset});
      },
      {});
}

Result<Scrubber::Step> Scrubber::take_step(Volume& volume, bool has_replayed, bool is_read_ahead,
                                           Nanos now) {
  const std::uint64_t blocks = blocks_to_hold(volume.size());
  const std::uint64_t first = std::min(volume.record().scrub_next(), blocks);
  if (volume.record().has_unknown() && volume.has_adopted_too_much()) {
    return Step{.awaits_checkpoint = true};
  }
  Step step;
  std::uint64_t end = first;
  if (first < blocks) {
    TRY(volume.sums().heal(first));
    const auto passed = volume.pass_without_reading(first, blocks);
    TRY(passed);
    end = *passed;
    if (end == first) {
      // Within one leaf of checksums, so that each leaf is healed.
      end = std::min((first / kStepBlocks + 1) * kStepBlocks, blocks);
      const Result<std::uint64_t> bytes =
          !is_read_ahead && is_fresh(volume, first, end)
              ? 0
              : check(volume, first, end, has_replayed, is_read_ahead);
      TRY(bytes);
      step.read_bytes = *bytes;
    }
  }
  step.blocks = end - first;
  step.found_damage = volume.take_suspicion();
  const auto advance = [&](pb::Checksums& record) {
    record.set_scrub_next(end < blocks ? end : 0);
    if (end < blocks) return;
    record.set_scrubbed_at(now.count());
    record.set_has_unknown(false);
    // Only a store in use lists all that differs.
    if (record.doubted_passes() > 0 && volume.is_in_use() && volume.bad_blocks() == 0) {
      record.set_doubted_passes(record.doubted_passes() - 1);
    }
    record.set_passes_until_spared(std::max(record.passes_until_spared(), 1U) - 1);
    record.set_had_bad_blocks(volume.bad_blocks() != 0);
  };
  volume.edit_record(advance,
                     end == blocks || first / kBlocksBetweenSaves != end / kBlocksBetweenSaves);
  return step;
}

void Scrubber::finish_step(Volume& volume, const Result<Step>& step, Nanos took) {
  is_stepping_ = false;
  if (!step) {
    volume.doubt_files();
    env_.log.warn("cannot scrub volume {}: {}", volume.name(), step.error().message);
    failed_[volume.serial()] = env_.clock.steady() + kPauseAfterFailure;
    return pause_->set(0ns);
  }
  if (step->awaits_checkpoint) return pause_->set(kPauseForCheckpoint);
  scrubbed_bytes_ += step->read_bytes;
  const auto hurried = hurried_.find(volume.serial());
  const bool is_hurried = hurried != hurried_.end();
  if (step->found_damage && (!is_hurried || volume.is_list_full())) volume.suspect();
  if (is_hurried && hurried->second <= step->blocks) {
    hurried_.erase(hurried);
    volume.end_doubt();
  } else if (is_hurried) {
    hurried->second -= step->blocks;
  }
  Pace pace = is_hurried || age_of(volume.record(), env_.clock.wall()) > kLate ? kBrisk : kSlow;
  if (step->found_damage && !volume.is_list_full()) pace = kAmidDamage;
  pace.bytes_per_second =
      std::max(pace.bytes_per_second, least_bytes_per_second(volumes_->present()));
  pause_->set(is_flat_out_ ? 0ns
                           : std::max(Nanos(1s) * static_cast<std::int64_t>(step->read_bytes) /
                                          static_cast<std::int64_t>(pace.bytes_per_second),
                                      std::min(took * pace.pause_per_step, kPauseAfterFailure)));
  hooks_.on_step();
}

}  // namespace tidemark::store
