#include "ship/outbox.h"

#include <algorithm>
#include <bit>

#include "base/rules.h"

namespace tidemark::ship {
namespace {

// Cycles by reference close at cuts whose number is a multiple of this, on every shard alike.
constexpr std::uint64_t kAnchorStride = 32;
// A shard with this many cuts unsent hands its records to the chain, where they fold.
constexpr std::size_t kFoldBehindCuts = 2 * kAnchorStride;
constexpr Nanos kNewsDelay = 100ms;

}  // namespace

Result<std::unique_ptr<Outbox>> Outbox::open(env::Env env, store::Store& store, cut::Gate& gate,
                                             backlog::Options options, Lsn epoch_begin) {
  const Lsn limit = std::max(store.scheduled(), epoch_begin);
  auto chain = backlog::Chain::open(env.disk, std::move(options), limit);
  TRY(chain);
  return std::make_unique<Outbox>(env, store, gate, std::move(*chain), limit);
}

Outbox::Outbox(env::Env env, store::Store& store, cut::Gate& gate,
               std::shared_ptr<backlog::Chain> chain, Lsn limit)
    : store_(store),
      gate_(gate),
      chain_(std::move(chain)),
      summary_(chain_->summary()),
      limit_(limit),
      fuzzy_until_(store.head()),
      news_timer_(env.loop.timer([this] { pass_on_news(); })) {
  // Never removed: what the applier still has to do must be tracked even if shipping has stopped.
  store_.add_observer(chain_, limit_);
  store_.set_apply_limit(limit_);
}

Lsn Outbox::settled() const {
  return std::min(store_.durable(), gate_.first_undecided().value_or(store_.durable()));
}

std::uint64_t Outbox::bytes_after(Lsn exact, bool owes_marked) const {
  if (exact >= limit_ && !owes_marked) return store_.head() - exact;
  std::uint64_t bytes = summary_.open_bytes + (store_.head() - limit_);
  for (const backlog::CycleInfo& cycle : summary_.closed) {
    if (cycle.end > exact || owes_marked) bytes += cycle.bytes;
  }
  return bytes;
}

void Outbox::fold_if_behind(std::optional<Lsn> sent) {
  if (cuts_.count_from(sent.value_or(limit_)) < kFoldBehindCuts) return;
  const auto* anchor = cuts_.first_from(Lsn{}, cuts_.last_number() / kAnchorStride * kAnchorStride);
  if (anchor == nullptr || anchor->lsn <= limit_ || anchor->lsn > settled()) return;
  pass_on_news();
  if (anchor->lsn > limit_) apply_by_reference(anchor->lsn, sent);
}

void Outbox::make_room(std::optional<Lsn> sent) {
  fold_if_behind(sent);
  const std::uint64_t capacity = store_.capacity();
  if (store_.head() - limit_ <= capacity / 2) return;
  pass_on_news();
  const std::uint64_t held = store_.head() - limit_;
  if (held <= capacity / 2) return;

  const std::uint64_t step = held - capacity / 2 + std::min(capacity / 16, 4 * kMiB);
  Lsn to = store_.boundary_within(limit_, store_.durable(), step);
  if (to == store_.durable()) store_.request_sync();
  if (held > capacity / 8 * 5) {
    if (rule_holds("withdraw-undecided-cuts")) gate_.withdraw_before(to);
  } else {
    to = std::min(to, settled());
  }
  if (to > limit_) apply_by_reference(to, sent);
}

void Outbox::leave_fuzzy_range() {
  if (limit_ < fuzzy_until_ && rule_holds("no-cycle-in-fuzzy-range")) {
    apply_by_reference(fuzzy_until_, std::nullopt);
  }
}

void Outbox::apply_by_reference(Lsn to, std::optional<Lsn> sent) {
  std::map<Lsn, std::uint64_t> boundaries;
  // The sender carries on from the chain, and must not be given again what it has sent.
  if (sent && *sent >= limit_ && *sent < to) boundaries[*sent] = 0;
  for (const auto* cut = cuts_.first_from(limit_, 0); cut != nullptr && cut->lsn <= to;
       cut = cuts_.first_from(limit_, (cut->cut.number / kAnchorStride + 1) * kAnchorStride)) {
    const std::uint64_t number = cut->cut.number;
    if (number % kAnchorStride != 0) continue;
    std::uint64_t& best = boundaries[cut->lsn];
    if (best == 0 || std::countr_zero(number) > std::countr_zero(best)) best = number;
  }
  for (const auto& [lsn, number] : boundaries) close_at(lsn, number);
  limit_ = to;
  store_.set_apply_limit(to);
  run_job(to, [](backlog::Chain&, store::Image&) {}, {});  // Refreshes the summary.
}

void Outbox::close_at(Lsn lsn, std::uint64_t cut_number) {
  if (lsn < fuzzy_until_ || last_closed_ == lsn) return;
  last_closed_ = lsn;
  // A cycle that fails to close stays open and joins the next, which costs only a cut.
  run_job(lsn,
          [=](backlog::Chain& chain, store::Image&) { std::ignore = chain.close(lsn, cut_number); },
          {});
}

void Outbox::on_delivered(const backlog::Delivery& delivery) {
  delivered_ = delivery;
  const bool frees_something = !summary_.closed.empty() || summary_.open_bytes > 0;
  if (frees_something) pass_on_news_soon();
}

void Outbox::on_committed(Lsn lsn) {
  if (lsn <= newest_committed_) return;
  committed_ = newest_committed_ = lsn;
  pass_on_news_soon();
}

void Outbox::pass_on_news_soon() {
  if (!news_timer_->is_set()) news_timer_->set(kNewsDelay);
}

void Outbox::pass_on_news() {
  if (!delivered_ && !committed_) return;
  const auto delivered = std::exchange(delivered_, std::nullopt);
  const auto committed = std::exchange(committed_, std::nullopt);
  run_job(limit_,
          [=](backlog::Chain& chain, store::Image&) {
            if (delivered) chain.deliver(*delivered);
            if (committed) chain.commit(*committed);
          },
          {});
  if (committed > limit_) {
    limit_ = *committed;
    store_.set_apply_limit(limit_);
  }
}

void Outbox::run_job(Lsn at, Callback<backlog::Chain&, store::Image&> work, Callback<> done) {
  auto summary = std::make_shared<backlog::Summary>();
  store_.run_at(
      at,
      [chain = chain_, summary, work = std::move(work)](store::Image& image) mutable {
        work(*chain, image);
        *summary = chain->summary();
      },
      lifetime_.guard([this, summary, done = std::move(done)]() mutable {
        summary_ = std::move(*summary);
        if (done) done();
      }));
}

}  // namespace tidemark::ship
