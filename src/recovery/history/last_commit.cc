#include "history/last_commit.h"

#include "base/rules.h"
#include "history/snapshot.h"
#include "wire/pack.h"

namespace tidemark::history {
namespace {

constexpr Nanos kStall = 300ms;
constexpr Nanos kIdle = 2s;
constexpr std::size_t kMostUncommitted = 1024;  // Past it, the oldest is forgotten.

}  // namespace

LastCommit::LastCommit(env::Loop& loop, const store::Store& store, Take take)
    : store_(store),
      take_(std::move(take)),
      stall_timer_(loop.timer([this] {
        if (rule_holds("keep-the-last-commit-in-view")) std::ignore = view();
      })),
      idle_timer_(loop.timer([this] { std::ignore = view(); })) {}

void LastCommit::on_complete(const cut::CompleteCut& cut) {
  if (uncommitted_.size() == kMostUncommitted) uncommitted_.pop_front();
  uncommitted_.push_back(cut);
}

void LastCommit::on_commit(const wire::CutName& cut) {
  if (committed_ && committed_->cut == wire::cut_of(cut)) return;
  const auto before = std::exchange(committed_, std::nullopt);
  view_.reset();
  for (; !uncommitted_.empty() && uncommitted_.front().cut.number <= cut.number();
       uncommitted_.pop_front()) {
    if (uncommitted_.front().cut == wire::cut_of(cut)) committed_ = uncommitted_.front();
  }
  stall_timer_->set(kStall);
  if (committed_ && (!before || before->lsn != committed_->lsn)) idle_timer_->set(kIdle);
}

// The applier passes what is half a journal behind, and a burst may need less time than a stall.
void LastCommit::on_store_progress() {
  if (view_ || !cut()) return;
  const Lsn head = store_.head();
  if (store_.boundary_within(committed_->lsn, head, store_.capacity() / 4) == head) return;
  if (rule_holds("keep-the-last-commit-in-view")) std::ignore = view();
}

std::optional<cut::CompleteCut> LastCommit::cut() const {
  const bool is_at_hand = view_ ? has_view() : committed_ && committed_->lsn >= store_.imaged();
  return is_at_hand ? committed_ : std::nullopt;
}

Result<std::shared_ptr<Snapshot>> LastCommit::view() {
  if (!cut()) return fail("it no longer has its volumes at the committed cut");
  if (view_) return view_;
  proto::Point point;
  *point.mutable_cut() = wire::name_of(committed_->cut);
  auto taken = take_(point, committed_->lsn);
  view_ = taken.value_or(nullptr);
  return taken;
}

bool LastCommit::has_view() const { return view_ && view_->health(); }

void LastCommit::end_view(const Error& reason) {
  if (view_) view_->end(reason);
}

}  // namespace tidemark::history
