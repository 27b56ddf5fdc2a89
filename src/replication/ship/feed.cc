#include "ship/feed.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "backlog/extent_set.h"
#include "base/join.h"
#include "base/rules.h"
#include "ship/batch.h"

namespace tidemark::ship {
namespace {

// Each batch costs wake-ups at both ends. But all shards send what is left at the same cut, which
// then waits for the link to carry it.
constexpr std::uint64_t kWorthwhileBytes = 128 * kKiB;
constexpr std::uint64_t kSpoolAheadBytes = 8 * kMiB;
constexpr std::uint64_t kBehindCuts = 8;
// Reads take turns with the applier. To catch up with a busy shard, one may go on for longer than
// it has waited.
constexpr int kReadingToWaiting = 2;
constexpr Nanos kLeastTimeOfRead = 300ms;
constexpr Nanos kMostTimeOfRead = 5s;

struct ChainRead {
  Result<std::vector<backlog::Chunk>> chunks;  // None if it must wait.
  std::uint64_t merges = 0;
  std::set<Extent> marked;
};

// The pieces that hold a mark for a bad block.
std::set<Extent> marked_in(const std::vector<backlog::Chunk>& chunks) {
  std::set<Extent> marked;
  for (const backlog::Chunk& chunk : chunks) {
    ByteView rest = chunk.data;
    for (const backlog::Piece& piece : chunk.pieces) {
      const Extent& extent = piece.extent;
      if (piece.is_zero) continue;
      if (store::find_mark(extent.volume, extent.offset, rest.substr(0, extent.length))) {
        marked.insert(extent);
      }
      rest.remove_prefix(extent.length);
    }
  }
  return marked;
}

// The next chunk, closing the open cycle at `applied` if no closed one is left. None if that is not
// known.
Result<std::optional<backlog::Chunk>> read_chain(backlog::Chain& chain, store::Image& image,
                                                 const backlog::Delivery& sent,
                                                 std::optional<Lsn> applied,
                                                 std::uint64_t max_bytes) {
  auto chunk = chain.read(image, sent.exact, sent.partial, max_bytes);
  if (!chunk || *chunk || !applied) return chunk;
  TRY(chain.close(*applied, 0));
  chunk = chain.read(image, sent.exact, sent.partial, max_bytes);
  if (!chunk || *chunk) return chunk;
  if (*applied > sent.exact && chain.summary().open_bytes != 0) {
    return fail("the backlog has changes that it cannot give yet");
  }
  return backlog::Chunk{.cycle = {.end = *applied}, .next = sent.partial, .ends_cycle = true};
}

// The next chunk, and more of the same cycle while it `may_go_on` after so many.
Result<std::vector<backlog::Chunk>> read_chunks(backlog::Chain& chain, store::Image& image,
                                                backlog::Delivery sent, std::optional<Lsn> applied,
                                                std::uint64_t max_bytes,
                                                absl::FunctionRef<bool(std::size_t)> may_go_on) {
  std::vector<backlog::Chunk> chunks;
  do {
    auto read = read_chain(chain, image, sent, applied, max_bytes);
    TRY(read);
    if (!*read) break;
    backlog::Chunk& chunk = chunks.emplace_back(std::move(**read));
    set_checksums(chunk.pieces, chunk.data);
    sent.partial = chunk.next;
  } while (!chunks.back().ends_cycle && may_go_on(chunks.size()));
  return chunks;
}

}  // namespace

Status Draft::read_journal() {
  if (!journal) return {};
  data.reserve(bytes);
  return std::exchange(journal, nullptr)->for_each([this](const auto& record, ByteView payload) {
    if (record.kind == store::RecordKind::kNote) return;
    add_piece(head, {record.extent, record.kind == store::RecordKind::kZero, record.checksum});
    data.append(payload);
  });
}

Feed::Feed(Outbox& outbox, proto::Progress start)
    : outbox_(outbox),
      sent_(std::move(start)),
      delivered_batches_(sent_.batches()),
      must_announce_round_(sent_.round() != 0 && rule_holds("announce-each-round")),
      merges_at_last_read_(outbox.summary().merges) {
  sent_.set_format(kVersion);
  sent_.clear_cut();
  // After a restart the journal may begin before the end of a half-delivered cycle.
  if (is_inside_cycle() && rule_holds("no-records-under-a-cycle")) outbox_.leave_fuzzy_range();
}

bool Feed::is_before_journal() const { return sent_.round() != 0 || position() < outbox_.limit(); }

bool Feed::is_inside_cycle() const {
  const backlog::Cursor cursor = from_wire(sent_.partial());
  return sent_.has_newest() && cursor.cycle != backlog::CycleId{} &&
         cursor.offset != backlog::kPastTheEnd.offset;
}

// The chain has only what they have taken, and the journal still has the rest.
bool Feed::outruns_volumes() const {
  return sent_.round() == 0 && !is_inside_cycle() && position() >= outbox_.store().tail() &&
         position() < outbox_.settled() && outbox_.are_volumes_behind();
}

bool Feed::reads_spool() const {
  if (!spans_.empty()) return true;
  if (sent_.round() != 0 || (is_inside_cycle() && rule_holds("no-spans-under-a-cycle")))
    return false;
  return position() < outbox_.limit() && outbox_.spool().holds_record_after(position());
}

const cut::CompleteCut* Feed::next_cut() const {
  const Lsn fuzzy_until{rule_holds("no-cut-under-newer-content") ? sent_.newest().lsn() : 0};
  return outbox_.cuts().first_from(std::max(position(), fuzzy_until), sent_.next_cut());
}

Feed::Supply Feed::supply() const {
  if (awaits_disk() || (waits_after_merge_ && has_unacknowledged())) return Supply::kNothing;
  if (must_announce_round_) return Supply::kNoData;
  const cut::CompleteCut* cut = next_cut();
  if (cut != nullptr && cut->lsn == position() && sent_.round() == 0) return Supply::kNoData;
  if (is_before_journal()) return Supply::kPlenty;
  const Lsn settled = outbox_.settled();
  if (settled <= position()) return Supply::kNothing;
  // The outbox may take these out of the journal now, and they would then have to come from disk.
  const store::Store& store = outbox_.store();
  if (store.head() - position() > store.capacity() / 16 * 7) return Supply::kPlenty;
  const bool reaches_cut = cut != nullptr && cut->lsn <= settled;
  return reaches_cut || settled - position() >= kWorthwhileBytes ? Supply::kPlenty
                                                                 : Supply::kTrickle;
}

Draft Feed::without_data() {
  must_announce_round_ = false;
  Draft draft;
  stamp(draft);
  return draft;
}

void Feed::next(std::uint64_t max_bytes, Callback<Result<std::optional<Draft>>> done,
                std::uint64_t room_bytes) {
  waits_after_merge_ = false;
  max_bytes = std::min(max_bytes, kMaxBatchBytes);
  if (supply() == Supply::kNoData) return done(without_data());
  if (reads_spool()) {
    read_spool_ahead();
    if (!spans_.empty()) return done(from_span(max_bytes));
    awaits_spans_ = std::move(done);
    return;
  }
  if (!is_before_journal() || outruns_volumes()) return done(from_journal(max_bytes));

  is_reading_ = true;
  outbox_.leave_fuzzy_range();
  outbox_.flush_limit();
  const std::optional<Lsn> applied = outbox_.where_to_read(position(), Lsn{sent_.newest().lsn()});
  outbox_.with_chain(
      applied,
      [sent = delivery_of(sent_), applied, max_bytes, most_chunks = room_bytes / max_bytes,
       &clock = outbox_.clock(), asked_at = outbox_.clock().steady(),
       is_in_flight = has_unacknowledged(),
       known = merges_at_last_read_](backlog::Chain& chain, store::Image& image) {
        const std::uint64_t merges = chain.summary().merges;
        if (is_in_flight && merges != known) return ChainRead{{}, known};
        const Nanos now = clock.steady();
        const Nanos until = now + std::clamp(kReadingToWaiting * (now - asked_at), kLeastTimeOfRead,
                                             kMostTimeOfRead);
        auto may_go_on = [&](std::size_t chunks) {
          return chunks < most_chunks && clock.steady() < until;
        };
        ChainRead read{read_chunks(chain, image, sent, applied, max_bytes, may_go_on), merges};
        if (read.chunks) read.marked = marked_in(*read.chunks);
        return read;
      },
      lifetime_.guard([this, done = std::move(done)](ChainRead read) mutable {
        merges_at_last_read_ = read.merges;
        if (read.chunks && !std::ranges::includes(asked_for_, read.marked)) {
          return mend(read.marked, [done = std::move(done)]() mutable { done(std::nullopt); });
        }
        is_reading_ = false;
        if (!read.chunks) return done(std::unexpected(read.chunks.error()));
        asked_for_.clear();
        waits_after_merge_ = read.chunks->empty();
        if (waits_after_merge_) return done(std::nullopt);
        for (backlog::Chunk& chunk : *read.chunks) done(from_chunk(std::move(chunk)));
      }));
}

// The standby may have the only good copy of a block, which a mark would overwrite.
void Feed::mend(const std::set<Extent>& marked, Callback<> done) {
  const auto one_done = join(
      marked.size(), lifetime_.guard([this, marked, done = std::move(done)](const Status&) mutable {
        asked_for_.insert(marked.begin(), marked.end());
        is_reading_ = false;
        done();
      }));
  for (const Extent& extent : marked) outbox_.store().mend(extent, one_done);
}

void Feed::read_spool_ahead() {
  const Lsn from = spans_.empty() ? position() : spans_.back()->end();
  if (is_reading_spool_ || from - position() >= kSpoolAheadBytes) return;
  if (!outbox_.spool().holds_record_after(from)) return;
  is_reading_spool_ = true;
  outbox_.spool().read(from, lifetime_.guard([this, from](const backlog::Spool::Spans& spans) {
    is_reading_spool_ = false;
    // Meanwhile the feed may have gone on by other means.
    const Lsn wanted = spans_.empty() ? position() : spans_.back()->end();
    if (from == wanted && (!spans_.empty() || (!is_reading_ && reads_spool()))) {
      spans_.insert(spans_.end(), spans.begin(), spans.end());
    }
    if (awaits_spans_) std::exchange(awaits_spans_, {})(std::nullopt);
  }));
}

// A span lacks what it later overwrites, so no cut inside it is whole.
Draft Feed::from_span(std::uint64_t max_bytes) {
  const Lsn span_end = spans_.front()->end();
  auto slice = backlog::Span::slice(spans_.front(), position(), max_bytes);
  if (slice.end == span_end) spans_.pop_front();
  Draft draft{.journal = std::move(slice.records), .bytes = slice.data_bytes};
  if (rule_holds("no-cut-inside-a-span")) reach(span_end);
  advance_to(slice.end);
  stamp(draft);
  return draft;
}

Draft Feed::from_journal(std::uint64_t max_bytes) {
  const cut::CompleteCut* cut = next_cut();
  const Lsn limit = cut != nullptr ? std::min(cut->lsn, outbox_.settled()) : outbox_.settled();
  const Lsn to = outbox_.store().boundary_within(position(), limit, max_bytes);
  Draft draft{.journal = outbox_.store().read_journal(position(), to), .bytes = to - position()};
  advance_to(to);
  stamp(draft);
  return draft;
}

Draft Feed::from_chunk(backlog::Chunk chunk) {
  Draft draft{.data = std::move(chunk.data)};
  draft.bytes = draft.data.size();
  for (const backlog::Piece& piece : chunk.pieces) add_piece(draft.head, piece);
  *sent_.mutable_partial() = to_wire(chunk.next);
  reach(chunk.cycle.end);
  if (chunk.ends_cycle) {
    // What a comparison marked is always in the first cycle.
    sent_.set_round(0);
    advance_to(std::max(position(), chunk.cycle.end));
  }
  stamp(draft);
  return draft;
}

void Feed::reach(Lsn lsn) {
  if (lsn > Lsn{sent_.newest().lsn()})
    *sent_.mutable_newest() = to_wire(outbox_.store().position(lsn));
}

void Feed::advance_to(Lsn lsn) {
  *sent_.mutable_exact() = to_wire(outbox_.store().position(lsn));
  if (lsn >= Lsn{sent_.newest().lsn()}) sent_.clear_newest();
}

void Feed::stamp(Draft& draft) {
  const cut::CompleteCut* cut = next_cut();
  if (cut != nullptr && cut->lsn == position() && sent_.round() == 0) {
    draft.cut = *cut;
    sent_.set_next_cut(cut->cut.number + 1);
  } else if (cut != nullptr) {
    sent_.set_next_cut(cut->cut.number);
  }
  sent_.set_batches(sent_.batches() + 1);
  *draft.head.mutable_after() = sent_;
  draft.head.set_backlog_bytes(waiting_bytes());
}

void Feed::skip_cuts_below(std::uint64_t number) {
  sent_.set_next_cut(std::max(sent_.next_cut(), number));
}

std::uint64_t Feed::waiting_bytes() const {
  return outbox_.bytes_after(position(), sent_.round() != 0);
}

std::uint64_t Feed::next_cut_number() const {
  return outbox_.cuts().next_number(std::max(position(), Lsn{sent_.newest().lsn()}),
                                    sent_.next_cut());
}

// Numbers alone would not do: they jump to the next round one when a shard has missed the last.
bool Feed::is_behind() const {
  return is_before_journal() || (outbox_.cuts().last_number() > next_cut_number() + kBehindCuts &&
                                 outbox_.cuts().count_from(position()) > kBehindCuts);
}

}  // namespace tidemark::ship
