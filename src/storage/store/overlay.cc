#include "store/overlay.h"

#include <algorithm>
#include <cerrno>

#include "base/unfilled.h"

namespace tidemark::store {
namespace {

using enum Piece::Source;

constexpr int kRetiredPerTurn = 256;
constexpr std::ptrdiff_t kMostUnmapped = 2048;  // Bounds the work that a read finds left.
constexpr std::ptrdiff_t kMappedAtOnce = 64;
constexpr std::ptrdiff_t kAll = PTRDIFF_MAX;
// Up to this size, copying from the journal's memory costs the loop less than a hand-over.
constexpr std::uint64_t kMaxInlineBytes = 64 * kKiB;
constexpr std::uint64_t kLongestLastRun = 4 * kMiB;  // Or a full volume would be walked to its end.
constexpr std::size_t kMaxPiecesForRuns = 4096;      // What follows them counts as data.

Result<std::vector<Extent>> find_runs(std::span<const Piece> pieces, std::size_t max_runs,
                                      Image& below) {
  std::vector<Extent> runs;
  for (const Piece& piece : pieces) {
    if (piece.source == kZero) continue;
    Extent rest = piece.extent;
    while (rest.length != 0) {
      const auto found = piece.source == kJournal ? std::optional(rest) : below.next_data(rest);
      TRY(found);
      if (!*found) break;
      const Extent run = **found;
      if (!runs.empty() && runs.back().end() == run.offset) {
        runs.back().length += run.length;
      } else if (runs.size() < max_runs) {
        runs.push_back(run);
      } else {
        return runs;
      }
      if (runs.size() == max_runs && runs.back().length >= kLongestLastRun) return runs;
      rest = {rest.volume, run.end(), rest.end() - run.end()};
    }
  }
  return runs;
}

}  // namespace

Overlay::Overlay(env::Loop& loop, Host& host, Journal& journal, std::shared_ptr<Volumes> volumes)
    : host_(host),
      journal_(journal),
      volumes_(std::move(volumes)),
      retired_(journal.tail()),
      mapped_(journal.tail()),
      readers_(loop, journal.ring(), *volumes_, [this](const Error& error) {
        if (error.code == EBADMSG) host_.halt(error);
        host_.wake();  // The journal may have latched damage, or a block be listed.
      }) {
  map_records(kAll);
}

void Overlay::on_append() {
  if (++unmapped_ > kMostUnmapped) map_records(kMappedAtOnce);
}

void Overlay::map_records(std::ptrdiff_t most) {
  if (mapped_ == journal_.head()) return;
  auto record = journal_.record_after(mapped_);
  for (; most > 0 && record != journal_.records().end(); --most, ++record) {
    map_.add(*record);
    mapped_ = record->end;
  }
  unmapped_ = journal_.records().end() - record;
}

void Overlay::retire(Lsn applied) {
  if (retired_ >= applied) return;
  auto record = journal_.record_after(retired_);
  const Lsn until = std::min(applied, mapped_);
  for (int count = 0; count < kRetiredPerTurn && retired_ < until; ++count, ++record) {
    map_.remove(*record);
    retired_ = record->end;
  }
  if (retired_ < until) return host_.wake();
  if (applied <= mapped_) return;
  retired_ = mapped_ = applied;
  unmapped_ = journal_.records().end() - journal_.record_after(applied);
}

std::optional<Cover::Part> Overlay::first_change(const Extent& extent) {
  map_records(kAll);
  std::optional<Cover::Part> first;
  map_.cover(extent, [&](const Piece& piece) {
    if (piece.source != kBelow) first = {piece.extent, piece.source == kZero};
    return !first;
  });
  return first;
}

void Overlay::truncate(Lsn lsn, Callback<> done) {
  if (lsn == journal_.head()) return done();
  readers_.compute(
      [first = journal_.record_after(std::min(retired_, lsn)), last = journal_.record_after(lsn)] {
        ExtentMap map;
        for (auto record = first; record != last; ++record) map.add(*record);
        return map;
      },
      [this, lsn, done = std::move(done)](ExtentMap map) mutable {
        // Freeing a large map takes long, too.
        readers_.compute(
            [old = std::exchange(map_, std::move(map))]() mutable { return old = {}, true; },
            [](bool) {});
        retired_ = std::min(retired_, lsn);
        mapped_ = journal_.head();  // The dropped records stay in the journal until `done`.
        // Reads under way may be using them, and new ones will overwrite them.
        readers_.after_earlier_reads([this, lsn, done = std::move(done)]() mutable {
          mapped_ = lsn;
          unmapped_ = 0;
          done();
        });
      });
}

void Overlay::read(const Extent& extent, std::shared_ptr<Image> below, OnBad on_bad,
                   Callback<Result<Bytes>> done) {
  if (host_.is_halted()) {
    // Not at once, so that the owner hears the cause first.
    return readers_.compute([]() -> Result<Bytes> { return fail("the store has failed"); },
                            std::move(done));
  }
  map_records(kAll);
  ReadPlan plan{extent, on_bad, std::move(below)};
  Lsn oldest = journal_.head();
  map_.cover(extent, [&](const Piece& piece) {
    ReadPlan::Fetch& fetch = plan.fetches.emplace_back(piece);
    if (piece.source != kJournal) return true;
    const auto record = journal_.record_after(piece.at);
    fetch.record_begin = journal_.boundary_before(record);
    fetch.record_end = {record->end, record->hash};
    oldest = std::min(oldest, record->begin);
    return true;
  });
  if (!plan.needs_below() && plan.bytes_to_handle() <= kMaxInlineBytes) {
    Bytes data;
    resize_unfilled(data, extent.length);
    if (plan.read_cached(journal_.ring(), *volumes_, data)) return done(std::move(data));
  }
  if (oldest != journal_.head()) plan.pin = journal_.pin(oldest);
  readers_.read(std::move(plan), std::move(done));
}

void Overlay::data_runs(const Extent& extent, std::size_t max_runs, std::shared_ptr<Image> below,
                        Callback<Result<std::vector<Extent>>> done) {
  map_records(kAll);
  std::vector<Piece> pieces;
  map_.cover(extent, [&](const Piece& piece) {
    if (pieces.size() < kMaxPiecesForRuns) {
      pieces.push_back(piece);
      return true;
    }
    const std::uint64_t offset = piece.extent.offset;
    pieces.push_back({{extent.volume, offset, extent.end() - offset}, kJournal});
    return false;
  });
  readers_.compute([pieces = std::move(pieces), max_runs,
                    below = std::move(below)] { return find_runs(pieces, max_runs, *below); },
                   std::move(done));
}

}  // namespace tidemark::store
