#include "ship/catch_up.h"

namespace tidemark::ship {
namespace {
constexpr std::uint64_t kMaxOwedWhileComparing = 64 * kMiB;
}

CatchUp::CatchUp(env::Loop& loop, const Original& original, const VolumeSizes& volumes,
                 std::optional<backlog::ExtentSet> changes, Events events)
    : events_(std::move(events)),
      mover_(loop, original, changes ? std::move(*changes) : backlog::ExtentSet{}),
      line_(std::move(events_.ask_digests)) {
  if (changes) return;
  comparer_.emplace(loop, volumes, compare::ask_of(loop, original.compared(), volumes),
                    line_.as_side(), compare::Comparer::Options{.sends_ours = true});
  compare_if_idle();
}

void CatchUp::compare_if_idle() {
  if (!comparer_ || has_compared_ || mover_.owed_bytes() > kMaxOwedWhileComparing) return;
  if (std::exchange(is_comparing_, true)) return;
  comparer_->next([this](Result<compare::Differences> found) {
    found ? on_differences(std::move(*found)) : events_.on_compared(std::unexpected(found.error()));
  });
}

void CatchUp::on_digests(proto::Digests theirs) {
  const Status taken = line_.on_digests(std::move(theirs));
  if (!taken) events_.on_compared(taken);
}

void CatchUp::on_differences(compare::Differences found) {
  if (events_.unvouched_in == nullptr) return owe(found.extents);
  line_.have_rivals_kept(*events_.unvouched_in, std::move(found.contested),
                         [this, extents = std::move(found.extents)](const Status& kept) {
                           kept ? owe(extents) : events_.on_compared(kept);
                         });
}

void CatchUp::owe(const std::vector<Extent>& extents) {
  for (const Extent& extent : extents) mover_.owe(extent);
  is_comparing_ = false;
  has_compared_ = !comparer_ || !comparer_->place();
  compare_if_idle();
  events_.on_compared({});
}

std::uint64_t CatchUp::compared_bytes() const {
  const std::uint64_t passed = comparer_ ? comparer_->passed_bytes() : 0;
  return passed - std::min(passed, mover_.owed_bytes());
}

void CatchUp::read(Callback<Result<Content>> done) {
  mover_.read([this, done = std::move(done)](Result<Content> content) mutable {
    if (content) compare_if_idle();
    done(std::move(content));
  });
}

}  // namespace tidemark::ship
