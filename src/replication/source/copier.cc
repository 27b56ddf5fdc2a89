#include "source/copier.h"

#include <algorithm>
#include <cerrno>

#include "base/rules.h"
#include "source/exports.h"
#include "store/block.h"

namespace tidemark::source {
namespace {

// Together these keep it under 64 MiB a second.
constexpr std::uint64_t kStepBytes = 128 * kKiB;
constexpr Nanos kStepDelay = 2ms;
// So that a slow disk's reads and syncs do not set the pace.
constexpr std::uint64_t kCachingBytes = 1 * kMiB;  // In one read.
constexpr std::uint64_t kCachedAheadBytes = 3 * kMiB;
constexpr std::size_t kMostUnanswered = 12;
constexpr Nanos kBacklogDelay = 20ms;
constexpr Nanos kRetryDelay = 1s;
constexpr std::uint64_t kLookAheadBytes = 4 * kGiB;
constexpr std::uint64_t kReportBytes = 256 * kMiB;
constexpr int kMostMarksInStep = 8;
constexpr int kRestPerVainWait = 10;  // For a block that no copy gave.

// A mark that is rewritten replaces the only copy of its block. So many in a row are likelier a
// verdict on the whole file, which may be wrong, than bad sectors. One that names a version stands
// for bytes that failed their checksum or could not be read, and leaves them as they are.
bool is_condemned(VolumeId volume, std::uint64_t offset, ByteView data) {
  int marks = 0;
  for (std::uint64_t at = 0; at < data.size(); at += store::kBlockBytes) {
    const ByteView block = data.substr(at, store::kBlockBytes);
    if (store::find_mark(volume, offset + at, block) &&
        store::named_by_mark(volume, offset + at, block) == store::kSumOfZeroes) {
      ++marks;
    }
  }
  return marks > kMostMarksInStep;
}

}  // namespace

class Copier::Watched : public ForwardingExport {
 public:
  Watched(std::shared_ptr<nbd::Export> inner, std::shared_ptr<Writes> writes)
      : ForwardingExport(std::move(inner)), writes_(std::move(writes)) {}

  void write(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) override {
    ForwardingExport::write(offset, data, fua, note({offset, data.size()}, std::move(done)));
  }
  void write_lent(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) override {
    ForwardingExport::write_lent(offset, data, fua, note({offset, data.size()}, std::move(done)));
  }
  void zero(std::uint64_t offset, std::uint64_t length, bool fua, Callback<Status> done) override {
    ForwardingExport::zero(offset, length, fua, note({offset, length}, std::move(done)));
  }

 private:
  Callback<Status> note(env::Range range, Callback<Status> done) {
    const std::uint64_t number = ++writes_->last_number;
    writes_->open[number] = range;
    if (writes_->noted) writes_->noted->push_back(range);
    return [writes = writes_, number, range, done = std::move(done)](Status written) mutable {
      const bool is_refused = !written && written.error().code == EINVAL;
      if (written || is_refused) writes->open.erase(number);
      if (is_refused) writes->refused_from = std::min(writes->refused_from, range.offset);
      done(std::move(written));
    };
  }

  std::shared_ptr<Writes> writes_;
};

Copier::Copier(env::Env env, VolumeId id, std::shared_ptr<nbd::Export> volume, std::uint64_t from,
               Events events)
    : clock_(env.clock),
      id_(id),
      volume_(std::move(volume)),
      at_(from),
      reported_(from),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { step(); })) {
  timer_->set(0ns);
}

std::shared_ptr<nbd::Export> Copier::watched() {
  return std::make_shared<Watched>(volume_, writes_);
}

void Copier::widen(std::shared_ptr<nbd::Export> volume) {
  volume_ = std::move(volume);
  if (std::exchange(is_at_end_, false)) timer_->set(0ns);
}

void Copier::report() {
  const bool is_journaled = writes_->open.empty() || writes_->open.begin()->first > relied_on_;
  if (!is_journaled || !unanswered_.empty()) return timer_->set(kStepDelay);
  volume_->flush(lifetime_.guard([this](const Status& flushed) {
    if (!flushed) return try_again();
    is_at_end_ = at_ >= volume_->size();
    if (!is_at_end_) timer_->set(0ns);
    events_.on_copied(reported_ = at_);
  }));
}

void Copier::step() {
  const std::uint64_t refused =
      std::max(writes_->refused_from / kStepBytes * kStepBytes, reported_);
  if (refused < at_ && !unanswered_.empty()) return timer_->set(kStepDelay);
  at_ = std::min(at_, refused);
  writes_->refused_from = UINT64_MAX;
  if (at_ >= volume_->size() || at_ - reported_ >= kReportBytes) return report();
  if (unanswered_.size() >= kMostUnanswered) return timer_->set(kStepDelay);
  if (!events_.may_go_on()) return timer_->set(kBacklogDelay);
  writes_->noted.emplace();
  for (const auto& [number, range] : writes_->open) writes_->noted->push_back(range);
  if (at_ < data_end_) return read();
  volume_->block_status(at_, std::min(kLookAheadBytes, volume_->size() - at_),
                        lifetime_.guard([this](const Result<std::vector<nbd::Run>>& runs) {
                          runs ? on_run(runs->front()) : try_again();
                        }));
}

// A hole is sent too, since the standby's file may have held something else.
void Copier::on_run(const nbd::Run& run) {
  if (run.is_hole) return rewrite({at_, run.length}, {});
  data_end_ = at_ + run.length;
  read();
}

void Copier::read() {
  const auto length = static_cast<std::uint32_t>(std::min(data_end_ - at_, kStepBytes));
  for (cached_end_ = std::max(cached_end_, at_ + length);
       cached_end_ + kCachingBytes <= std::min(data_end_, at_ + kCachedAheadBytes);
       cached_end_ += kCachingBytes) {
    events_.read_marking({cached_end_, kCachingBytes}, [](const Result<Bytes>&) {});
  }
  const auto on_read = lifetime_.guard([this](const Result<Bytes>& data) {
    data && !is_condemned(id_, at_, *data) ? rewrite({at_, data->size()}, *data) : try_again();
  });
  const Nanos began = clock_.steady();
  if (began < patient_from_) return events_.read_marking({at_, length}, on_read);
  volume_->read(at_, length, lifetime_.guard([=, this](const Result<Bytes>& data) {
    auto then = on_read;
    const bool is_lost = !data && data.error().code == store::kBadBlock;
    if (is_lost) patient_from_ = clock_.steady() + kRestPerVainWait * (clock_.steady() - began);
    is_lost ? events_.read_marking({at_, length}, then) : then(data);
  }));
}

void Copier::rewrite(env::Range range, ByteView data) {
  std::vector<env::Range> taken = *std::exchange(writes_->noted, std::nullopt);
  if (!rule_holds("copy-around-new-writes")) taken.clear();
  relied_on_ = writes_->last_number;
  at_ = range.offset + range.length;
  taken.push_back({at_, 0});
  std::ranges::sort(taken, {}, &env::Range::offset);
  timer_->set(kStepDelay);
  std::uint64_t from = range.offset;
  for (const env::Range& next : taken) {
    if (const std::uint64_t to = std::min(next.offset, at_); from < to) {
      unanswered_.insert(from);
      auto done = lifetime_.guard([this, from](const Status& written) {
        if (!written) return try_again();
        unanswered_.erase(from);
      });
      data.empty() ? volume_->zero(from, to - from, false, done)
                   : volume_->write(from, data.substr(from - range.offset, to - from), false, done);
    }
    from = std::max(from, next.offset + next.length);
  }
}

// From the first write that is not known to be journaled.
void Copier::try_again() {
  lifetime_.renew();
  if (!unanswered_.empty()) at_ = *unanswered_.begin();
  unanswered_.clear();
  writes_->noted.reset();
  timer_->set(kRetryDelay);
}

}  // namespace tidemark::source
