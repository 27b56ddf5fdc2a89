#include "history/measuring.h"

#include "history/sending.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

constexpr Nanos kReportInterval = 1s;

std::uint64_t bytes_of(const std::vector<Extent>& extents) {
  std::uint64_t bytes = 0;
  for (const Extent& extent : extents) bytes += extent.length;
  return bytes;
}

}  // namespace

Measuring::Measuring(env::Loop& loop, store::Store& store,
                     const std::shared_ptr<Snapshot>& snapshot,
                     const std::shared_ptr<PartnerView>& partner,
                     const compare::VolumeSizes& volumes)
    : timer_(loop.timer([this] {
        if (asker_) std::exchange(asker_, {})(found_);
      })),
      stall_watch_(loop, steps_,
                   [this](const Error& stall) {
                     if (!has_ended()) found_ = std::unexpected(stall);
                   }),
      comparer_(loop, volumes,
                compare::ask_of(
                    loop, original_of(snapshot, store::OnBad::kFail, partner).compared(), volumes),
                compare::ask_of(loop, ship::Original(store).compared(), volumes), {}) {
  comparer_.set_most_read_bytes(undo::kAheadBytes);
  step();
}

void Measuring::ask(Callback<Result<proto::Sent>> done) {
  asker_ = std::move(done);
  timer_->set(has_ended() ? 0ns : kReportInterval);
}

void Measuring::step() {
  comparer_.next([this](const Result<compare::Differences>& next) {
    if (has_ended()) return;
    ++*steps_;
    if (next) {
      const std::uint64_t bytes = bytes_of(next->extents);
      found_->set_moved_bytes(found_->moved_bytes() + bytes);
      found_->set_hole_bytes(found_->hole_bytes() + bytes - bytes_of(next->contested));
      found_->set_is_done(!comparer_.place());
    } else {
      found_ = std::unexpected(next.error());
    }
    has_ended() ? timer_->set(0ns) : step();
  });
}

}  // namespace tidemark::history
