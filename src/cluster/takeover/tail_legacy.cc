#include "takeover/tail_legacy.h"

#include <algorithm>
#include <ranges>

#include "base/rules.h"

namespace tidemark::takeover {
namespace {

// The shard's clients wait meanwhile.
constexpr Nanos kPatienceWithAllTails = 200ms;
constexpr Nanos kHeirsPatienceWithAnyTail = 1s;  // It has no other way to the cuts.

constexpr Nanos kLongestSilence = 5s;  // A neighbour may be restarting.
// One for each round trip. A larger one would hold up the writes of both nodes' loops.
constexpr std::uint64_t kFetchBytes = kMiB;

class FetchedRecords final : public store::JournalReader {
 public:
  explicit FetchedRecords(std::span<const mirror::Record> records) : records_(records) {}

  Status for_each(const std::function<void(const store::Record&, ByteView)>& visit) override {
    for (const mirror::Record& record : records_) {
      visit({record.begin, record.end, record.kind, record.extent, 0, record.checksum},
            record.payload);
    }
    return {};
  }

 private:
  std::span<const mirror::Record> records_;
};

}  // namespace

TailLegacy::TailLegacy(env::Env env, mirror::ShardKey seal, const ship::VolumeSizes& volumes,
                       Callback<> on_heard)
    : clock_(env.clock),
      seal_(std::move(seal)),
      on_heard_(std::move(on_heard)),
      hearing_timer_(env.loop.timer([this] { hear(); })),
      reading_timer_(env.loop.timer([this] {
        std::exchange(on_read_, {})(fail("no neighbour hands over the last owner's writes"));
      })) {
  auto add = [&](const mirror::ShardKey& key, Lsn tails_end) {
    mirror::Collector::Events events{[this] { on_heard_ ? hear() : fetch(); },
                                     std::bind_front(&TailLegacy::on_records, this, tails_end)};
    tails_.push_back(
        {tails_end, std::make_unique<mirror::Collector>(env, key, volumes, std::move(events))});
  };
  if (is_an_heirs() && rule_holds("an-heir-reads-the-trail")) {
    for (const auto& earlier : seal_.trail().earlier()) {
      add(earlier.key(), std::min(Lsn{earlier.end()}, end()));
    }
  }
  add(seal_, end());
  hearing_timer_->set(kPatienceWithAllTails);
}

bool TailLegacy::has_all_answers() const {
  return std::ranges::all_of(tails_, &mirror::Collector::has_all_answers, &Tails::collector);
}

void TailLegacy::hear() {
  const bool needs_any = is_an_heirs() && !tails_.back().collector->begin();
  const Nanos patience =
      began_at_ + (needs_any ? kHeirsPatienceWithAnyTail : kPatienceWithAllTails) - clock_.steady();
  if (!has_all_answers() && patience > 0ns) return hearing_timer_->set(patience);
  hearing_timer_->cancel();
  for (const Tails& tails : tails_) tails.collector->add_cuts(seal_, cuts_);
  const Lsn begin = unbroken_from();
  const cut::CompleteCut* first = cuts_.first_from(begin, 0);
  if (is_an_heirs() && first != nullptr && first->lsn < end()) begin_ = begin;
  std::exchange(on_heard_, {})();
}

Lsn TailLegacy::unbroken_from() const {
  Lsn from = end();
  for (const Tails& tails : std::views::reverse(tails_)) {
    const Lsn begin = tails.collector->begin().value_or(from);
    if (std::min(tails.collector->end_from(begin), tails.end) >= from) from = std::min(from, begin);
  }
  return from;
}

void TailLegacy::read(Lsn from, Callback<Result<backlog::Spans>> done) {
  from_ = from;
  on_read_ = std::move(done);
  // A read that this one replaces has had part of the neighbours' time.
  if (!reading_timer_->is_set()) reading_timer_->set(kLongestSilence);
  fetch();
}

void TailLegacy::fetch() {
  if (!on_read_) return;
  const std::uint64_t bytes = rule_holds("an-heir-fetches-long-parts") ? kFetchBytes : 0;
  for (const Tails& tails : tails_) {
    if (from_ < tails.end && tails.collector->fetch(from_, bytes)) return;
  }
  if (has_all_answers()) reading_timer_->set(0ns);
}

void TailLegacy::on_records(Lsn tails_end, const std::vector<mirror::Record>& records) {
  if (!on_read_) return;
  if (records.front().begin != from_) return fetch();
  reading_timer_->cancel();
  std::exchange(on_read_, {})(spans_of(records, tails_end));
}

Result<backlog::Spans> TailLegacy::spans_of(std::span<const mirror::Record> records,
                                            Lsn tails_end) const {
  backlog::Spans spans;
  while (!records.empty() && records.front().begin < tails_end) {
    const Lsn begin = records.front().begin;
    const cut::CompleteCut* cut = cuts_.first_from(begin + 1, 0);
    const Lsn until = cut != nullptr ? std::min(cut->lsn, tails_end) : tails_end;
    const auto taken = std::span(
        records.begin(), std::ranges::upper_bound(records, until, {}, &mirror::Record::end));
    if (taken.empty()) return fail("a cut lies inside one of the last owner's writes");
    FetchedRecords journal(taken);
    auto span = backlog::Span::fold(journal, begin, taken.back().end);
    TRY(span);
    spans.push_back(std::make_shared<backlog::Span>(std::move(*span)));
    records = records.subspan(taken.size());
  }
  return spans;
}

}  // namespace tidemark::takeover
