#include "ship/outbox.h"

#include <algorithm>
#include <bit>

#include "base/rules.h"
#include "ship/first_anchor.h"

namespace tidemark::ship {
namespace {

// A shard with this many cuts unsent takes its records out of the journal, so that they fold.
constexpr std::size_t kFoldBehindCuts = 2 * kAnchorStride;
constexpr Nanos kNewsDelay = 100ms;
constexpr Nanos kSpaceInterval = 100ms;  // The journal's free half lasts longer.
// A cold read costs the mail engine about as much as reading this many bytes in a row.
constexpr std::uint64_t kSeekBytes = 64 * kKiB;
// Without the spool's cuts the whole group's image stands still, so folding must save a lot.
constexpr std::uint64_t kLeastFoldingGain = 4;
constexpr std::uint64_t kLeastJournalsToFold = 2;
constexpr std::uint64_t kMostAwaitedBytes = 4 * kMiB;  // A few seconds of a hard disk.

}  // namespace

backlog::Wanted Outbox::wants(const store::Store& store, backlog::Options options,
                              Lsn epoch_begin) {
  options.yields_to_writes = rule_holds("no-write-waits-for-the-list-of-changes");
  return {std::move(options), std::max(store.scheduled(), epoch_begin)};
}

Outbox::Outbox(env::Env env, store::Store& store, cut::Gate& gate, const backlog::Folder& folder)
    : env_(env),
      store_(store),
      gate_(gate),
      chain_(folder.chain),
      jobs_(store, chain_),
      spool_(std::make_unique<backlog::Spool>(env, store, folder.spool, folder.spooled,
                                              folder.wanted.options.spool_bytes)),
      summary_(chain_->summary()),
      limit_(folder.wanted.applied),
      fuzzy_until_(store.head()),
      news_timer_(env.loop.timer([this] { pass_on_news(); })),
      space_timer_(env.loop.timer([this] {
        spool_->ask_if_space_is_short([this](bool is_short) {
          if (is_short || store_.space_wanted() != 0) give_space_back();
          is_watching_space_ = false;
          watch_space();
        });
      })) {
  // Never removed: what the applier still has to do must be tracked even if shipping has stopped.
  store_.add_observer(chain_, limit_);
  store_.set_apply_limit(limit_);
  recover_spool();
}

void Outbox::recover_spool() {
  for (const auto& [lsn, stored] : spool_->take_recovered_cuts()) {
    if (stored.cut.number <= cuts_.last_number() || !rule_holds("cuts-outlast-a-restart")) continue;
    const bool is_dated =
        stored.boot_id == env_.clock.boot_id() || !rule_holds("a-reboot-voids-dates");
    cuts_.add(
        {.cut = stored.cut, .lsn = lsn, .not_before = is_dated ? stored.not_before : kUndated});
    gate_.raise_number(stored.cut.number);
  }
  apply_spooled();
}

void Outbox::inherit(std::unique_ptr<backlog::Legacy> legacy, const CutList& cuts) {
  while (const auto* cut = cuts.first_from(Lsn{}, cuts_.last_number() + 1)) {
    if (cut->lsn > store_.head() || cuts_.count_from(cut->lsn + 1) != 0) break;
    cuts_.add(*cut);
    gate_.raise_number(cut->cut.number);
  }
  gate_.raise_number(number_to_go_on_from(cuts, legacy->end()));
  const bool has_records = legacy->begin() < legacy->end();
  if (has_records && limit_ == legacy->end() && spool_->empty()) spool_->inherit(std::move(legacy));
}

void Outbox::set_space(std::uint64_t save_bytes, std::uint64_t spool_bytes) {
  spool_->set_max_bytes(spool_bytes);
  run_job(limit_, [=](backlog::Chain& chain, store::Image&) { chain.set_save_bytes(save_bytes); },
          {});
}

Lsn Outbox::settled() const {
  return std::min(store_.durable(), gate_.first_undecided().value_or(store_.durable()));
}

Lsn Outbox::reached() const {
  return std::max({summary_.base, summary_.delivered.exact, last_delivered_});
}

std::uint64_t Outbox::bytes_after(Lsn exact, bool owes_marked) const {
  if (exact >= limit_ && !owes_marked) return store_.head() - exact;
  std::uint64_t bytes = store_.head() - limit_;
  if (spool_->holds_record_after(exact) && !owes_marked) {
    bytes += spool_->data_bytes_after(exact);
    exact = spool_->end();
    if (exact >= limit_) return bytes;
  } else if (spool_->empty() || exact < spool_->end()) {
    bytes += summary_.spooled_bytes;
  }
  for (const backlog::CycleInfo& cycle : summary_.closed) {
    if (cycle.end > exact || owes_marked) bytes += cycle.bytes;
  }
  return bytes + summary_.open_bytes;
}

void Outbox::make_room(std::optional<Lsn> sent) {
  sent_ = sent;
  jobs_.overtake_if_stuck();
  watch_space();
  if (!spool_->is_appending()) take_out_if_behind();
  if (!spool_->is_appending()) take_out_if_half_full();
  if (!spool_->is_appending() && wanted_limit_ > limit_) take_out(wanted_limit_);
}

void Outbox::apply_up_to(Lsn lsn) {
  wanted_limit_ = lsn;
  make_room(sent_);
}

void Outbox::take_out_if_behind() {
  if (cuts_.count_from(sent_.value_or(limit_)) < kFoldBehindCuts) return;
  const auto* anchor = cuts_.first_from(Lsn{}, cuts_.last_number() / kAnchorStride * kAnchorStride);
  if (anchor == nullptr || anchor->lsn > std::min(settled(), store_.durable())) return;
  if (spared_ >= store_.tail() && spared_ < anchor->lsn) return;
  if (anchor->lsn > limit_) pass_on_news();
  take_out(anchor->lsn);
}

void Outbox::take_out_if_half_full() {
  const std::uint64_t capacity = store_.capacity();
  // Tiny records count for more than their bytes.
  auto holds_over = [this](std::uint64_t bytes) {
    const Lsn head = store_.head();
    return store_.boundary_within(std::clamp(limit_, store_.tail(), head), head, bytes) < head;
  };
  if (!holds_over(capacity / 2)) return;
  pass_on_news();
  if (!holds_over(capacity / 2) || limit_ >= store_.durable()) return;

  const std::uint64_t held = std::max(store_.head() - limit_, capacity / 2);
  const std::uint64_t step = held - capacity / 2 + std::min(capacity / 16, 4 * kMiB);
  Lsn to = store_.boundary_within(limit_, store_.durable(), step);
  const bool is_urgent = holds_over(capacity / 8 * 5);
  if (is_urgent && rule_holds("withdraw-undecided-cuts")) gate_.withdraw_before(to);
  // All that is taken out gets shipped, and a seal may end where the answerable records do.
  if (!is_urgent || rule_holds("ship-only-what-is-answerable")) to = std::min(to, settled());
  take_out(to);
}

// At limit() itself there may still be cuts to store.
void Outbox::take_out(Lsn to) {
  if (to >= limit_ && should_spool(to)) return append_to_spool(to);
  if (to > limit_) apply_by_reference(to, sent_);
}

// Behind cycles by reference it begins only while they drain: in an outage they would merge over
// it.
bool Outbox::should_spool(Lsn to) const {
  if (!summary_.may_spool || !spool_->may_append(limit_)) return false;
  if (!spool_->empty()) return true;
  const bool has_standby = summary_.is_base_committed || reached() > summary_.base;
  return has_standby && (sent_ ? reached() < to : reached() >= limit_);
}

// One span, up to the next anchor. The applier passes its records only once they are in the spool.
void Outbox::append_to_spool(Lsn to) {
  const auto* anchor = cuts_.first_anchor_from(limit_, spool_->last_cut_number() + 1);
  if (anchor != nullptr) to = std::min(to, anchor->lsn);
  to = store_.boundary_within(limit_, to, backlog::kMaxSpanBytes);
  backlog::StoredCut stored;
  if (anchor != nullptr && anchor->lsn == to) {
    stored = {anchor->cut, anchor->not_before, env_.clock.boot_id()};
  } else if (to == limit_) {
    return;
  }
  if (spool_->empty() && reached() < limit_) close_at(limit_, 0);
  spool_->append(limit_, to, stored, [this] {
    apply_spooled();
    make_room(sent_);
  });
}

void Outbox::apply_spooled() {
  if (spool_->empty() || spool_->end() <= limit_) return;
  limit_ = spool_->end();
  store_.set_apply_limit(limit_);
  run_job(
      limit_,
      [begin = spool_->begin(), end = limit_](backlog::Chain& chain, store::Image&) {
        chain.note_spooled(begin, end);
      },
      [this, end = limit_] { drop_spool_if_folding_pays(end); });
}

// The chain has just listed all up to `listed`.
void Outbox::drop_spool_if_folding_pays(Lsn listed) {
  if (!summary_.closed.empty() || summary_.open_bytes != 0) return;
  const std::uint64_t spooled =
      spool_->data_bytes_after(std::min(reached(), listed)) - spool_->data_bytes_after(listed);
  const std::uint64_t folded = summary_.spooled_bytes + kSeekBytes * summary_.spooled_extents;
  if (spooled / kLeastFoldingGain <= folded ||
      spooled / kLeastJournalsToFold <= store_.capacity()) {
    return;
  }
  drop_spool();
}

void Outbox::drop_spool() {
  spool_->drop();
  run_job(limit_, [](backlog::Chain& chain, store::Image&) { chain.note_spool_dropped(); }, {});
}

// Other shards, and anything else on the disk, may be what needs the space.
void Outbox::watch_space() {
  if (spool_->empty() && summary_.saved_bytes == 0 && store_.space_wanted() == 0) return;
  if (!rule_holds("give-space-back") || std::exchange(is_watching_space_, true)) return;
  space_timer_->set(kSpaceInterval);
}

void Outbox::give_space_back() {
  // The chain's own file goes last, since a restart without it reads the volumes in full.
  const bool is_last_resort = spool_->empty() && store_.space_wanted() != 0;
  if (!spool_->empty()) drop_spool();
  run_job(limit_,
          [wanted = is_last_resort ? store_.space_wanted() : UINT64_MAX](
              backlog::Chain& chain, store::Image&) { chain.give_space_back(wanted); },
          {});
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
  if (!spool_->empty() && spool_->end() == limit_) boundaries[limit_] = 0;
  for (const auto* cut = cuts_.first_anchor_from(limit_, 0); cut != nullptr && cut->lsn <= to;
       cut = cuts_.first_anchor_from(limit_, cut->cut.number + 1)) {
    const std::uint64_t number = cut->cut.number;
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
  last_delivered_ = delivery.exact;
  spool_->release(delivery.exact);
  const bool frees_something =
      !summary_.closed.empty() || summary_.open_bytes > 0 || summary_.spooled_bytes > 0;
  if (frees_something) pass_on_news_soon();
}

void Outbox::on_committed(Lsn lsn, bool is_whole) {
  is_whole |= !rule_holds("keep-changes-back-to-the-whole-cut");
  if (lsn <= (is_whole ? newest_whole_ : newest_committed_)) return;
  // A restore may need the volumes at the second copies' cut: see history/last_commit.h.
  if (keeps_changes_ && rule_holds("keep-changes-for-the-rejoin")) return spare_from(lsn);
  committed_ = newest_committed_ = std::max(newest_committed_, lsn);
  if (is_whole) committed_whole_ = newest_whole_ = lsn;
  pass_on_news_soon();
}

void Outbox::pass_on_news_soon() {
  if (!news_timer_->is_set()) news_timer_->set(kNewsDelay);
}

void Outbox::pass_on_news() {
  if (!delivered_ && !committed_) return;
  const auto delivered = std::exchange(delivered_, std::nullopt);
  const auto committed = std::exchange(committed_, std::nullopt);
  const auto whole = std::exchange(committed_whole_, std::nullopt);
  run_job(std::nullopt,
          [=](backlog::Chain& chain, store::Image&) {
            if (delivered) chain.deliver(*delivered);
            if (whole) chain.commit(*whole);
          },
          {});
  if (committed > limit_) {
    limit_ = *committed;
    store_.set_apply_limit(limit_);
  }
}

bool Outbox::are_volumes_behind() const {
  return limit_ - std::min(limit_, store_.applied()) >
             std::min(store_.capacity() / 8, kMostAwaitedBytes) &&
         rule_holds("ship-before-the-volumes-catch-up");
}

std::optional<Lsn> Outbox::where_to_read(Lsn exact, Lsn newest) const {
  if (waiting_calls_ != 0 || !are_volumes_behind()) return limit_;
  const bool has_cycle = !summary_.closed.empty() && summary_.closed.back().end > exact;
  if (has_cycle && !jobs_.has_overtaken()) return std::nullopt;
  return std::min(std::max({exact, newest, jobs_.earliest(), fuzzy_until_}), limit_);
}

void Outbox::run_in_turn(std::optional<Lsn> at, ChainWork work, Callback<> done) {
  pass_on_news();
  if (!at && waiting_calls_ == 0) return run_job(at, std::move(work), std::move(done));
  ++waiting_calls_;
  run_job(at.value_or(limit_), std::move(work), [this, done = std::move(done)]() mutable {
    --waiting_calls_;
    done();
  });
}

void Outbox::run_job(std::optional<Lsn> at, ChainWork work, Callback<> done) {
  auto after = std::make_shared<std::pair<std::uint64_t, backlog::Summary>>();
  auto run = [chain = chain_, count = jobs_run_, after,
              work = std::move(work)](store::Image& image) mutable {
    work(*chain, image);
    *after = {++*count, chain->summary()};
  };
  auto finish = lifetime_.guard([this, after, done = std::move(done)]() mutable {
    if (after->first > summarized_after_) std::tie(summarized_after_, summary_) = std::move(*after);
    if (done) done();
  });
  at ? jobs_.run_at(*at, std::move(run), std::move(finish))
     : store_.run_between_steps(std::move(run), std::move(finish));
}

}  // namespace tidemark::ship
