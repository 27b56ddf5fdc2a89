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
  if (events_.unvouched_in == nullptr || found.contested.empty()) return owe(found.extents);
  auto on_listed = [this, extents = std::move(found.extents)](
                       const Result<std::vector<store::FoundBlock>>& blocks) {
    if (!blocks) return events_.on_compared(std::unexpected(blocks.error()));
    if (blocks->empty()) return owe(extents);
    proto::DigestRequest request;
    for (const auto& [volume, offset, sum] : *blocks) {
      proto::DigestRequest::Unvouched& block = *request.add_unvouched();
      block.set_volume(std::to_underlying(volume));
      block.set_offset(offset);
      block.set_sum(std::to_underlying(sum));
    }
    line_.ask(std::move(request), [this, extents](const proto::Digests&) { owe(extents); });
  };
  events_.unvouched_in->list_unvouched(std::move(found.contested),
                                       lifetime_.guard(std::move(on_listed)));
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
