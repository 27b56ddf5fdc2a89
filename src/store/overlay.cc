#include "store/overlay.h"

#include <algorithm>
#include <cerrno>

#include "store/cut_cells.h"

namespace tidemark::store {
namespace {

using enum Piece::Source;

constexpr int kRetiredPerTurn = 256;
constexpr std::ptrdiff_t kMostUnmapped = 2048;  // Bounds the work that a read finds left.
constexpr std::ptrdiff_t kMappedAtOnce = 64;
constexpr std::ptrdiff_t kAll = PTRDIFF_MAX;
// Larger reads would keep the loop too long, even from the cache.
constexpr std::uint64_t kMaxInlineBytes = 256 * kKiB;
constexpr std::size_t kMaxInlinePieces = 32;
constexpr std::size_t kJobsOfAColdVolume = 4;
constexpr std::uint64_t kLongestLastRun = 4 * kMiB;  // Or a full volume would be walked to its end.
constexpr std::size_t kMaxPiecesForRuns = 4096;      // What follows them counts as data.

// A piece of a read. If it lies in the journal, its whole record is read, to verify it.
struct Fetch {
  Piece piece;
  Boundary record_begin;
  Boundary record_end;

  std::uint64_t record_bytes() const { return record_end.lsn - record_begin.lsn; }
  std::span<char> part_of(std::span<char> out, const Extent& whole) const {
    return out.subspan(piece.extent.offset - whole.offset, piece.extent.length);
  }
  bool copy_if_intact(ByteView record, std::span<char> part) const {
    const auto take = [](const Record&, const Header&, ByteView) { return true; };
    if (decode_records(record, record_begin, take) != record_end) return false;
    record.copy(part.data(), part.size(), piece.at - record_begin.lsn);
    return true;
  }
  void find_cut_cells(ByteView record, CutCells& cut) const {
    const Header header = header_at(record);
    cut.look(piece.extent, header.offset, record.substr(sizeof header, header.length));
  }
};

std::optional<Bytes> read_cached(const Extent& extent, std::span<const Fetch> fetches,
                                 const Ring& ring, Volumes* volumes) {
  Bytes out(extent.length, '\0');
  Bytes record;
  CutCells cut;
  for (const Fetch& fetch : fetches) {
    const std::span<char> part = fetch.part_of(out, extent);
    if (fetch.piece.source == kJournal) {
      record.resize(fetch.record_bytes());
      if (!ring.read_cached(fetch.record_begin.lsn, record)) return std::nullopt;
      if (!fetch.copy_if_intact(record, part)) return std::nullopt;
      fetch.find_cut_cells(record, cut);
    } else if (fetch.piece.source == kBelow) {
      if (volumes == nullptr) return std::nullopt;
      if (!volumes->read_cached(extent.volume, fetch.piece.extent.offset, part))
        return std::nullopt;
    }
  }
  if (!cut.finish(extent, out, OnBad::kFail)) return std::nullopt;
  return out;
}

Result<Bytes> read_blocking(const Extent& extent, std::span<const Fetch> fetches, const Ring& ring,
                            Image& below, OnBad on_bad) {
  Bytes out(extent.length, '\0');
  Bytes record;
  CutCells cut;
  if (fetches.size() > 2) {
    std::vector<Extent> parts;
    for (const Fetch& fetch : fetches) {
      if (fetch.piece.source == kBelow) parts.push_back(fetch.piece.extent);
    }
    below.prefetch(parts);
  }
  for (const Fetch& fetch : fetches) {
    const std::span<char> part = fetch.part_of(out, extent);
    if (fetch.piece.source == kJournal) {
      record.resize(fetch.record_bytes());
      TRY(ring.read(fetch.record_begin.lsn, record));
      if (!fetch.copy_if_intact(record, part)) return ring.damaged_at(fetch.record_begin.lsn);
      fetch.find_cut_cells(record, cut);
    } else if (fetch.piece.source == kBelow) {
      TRY(cut.read(below, fetch.piece.extent, part, on_bad));
    }
  }
  TRY(cut.finish(extent, out, on_bad));
  return out;
}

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
    : loop_(loop),
      host_(host),
      journal_(journal),
      volumes_(std::move(volumes)),
      retired_(journal.tail()),
      mapped_(journal.tail()) {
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

template <typename Work, typename Done>
void Overlay::compute(Work work, Done done) {
  Reader& reader = *std::ranges::min_element(readers_, {}, &Reader::jobs);
  if (!reader.worker) reader.worker = loop_.worker("store-read", env::Priority::kUrgent);
  ++reader.jobs;
  ++jobs_;
  reader.worker->compute(std::move(work),
                         [this, &reader, done = std::move(done)](auto result) mutable {
                           --reader.jobs;
                           --jobs_;
                           done(std::move(result));
                         });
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
  compute(
      [first = journal_.record_after(std::min(retired_, lsn)), last = journal_.record_after(lsn)] {
        ExtentMap map;
        for (auto record = first; record != last; ++record) map.add(*record);
        return map;
      },
      [this, lsn, done = std::move(done)](ExtentMap map) mutable {
        // Freeing a large map takes long, too.
        compute([old = std::exchange(map_, std::move(map))]() mutable { return old = {}, true; },
                [](bool) {});
        retired_ = std::min(retired_, lsn);
        mapped_ = journal_.head();  // The dropped records stay in the journal until `done`.
        // Reads under way may be using them, and new ones will overwrite them.
        after_earlier_reads(0, [this, lsn, done = std::move(done)]() mutable {
          mapped_ = lsn;
          unmapped_ = 0;
          done();
        });
      });
}

void Overlay::after_earlier_reads(std::size_t first_reader, Callback<> done) {
  if (first_reader == readers_.size() || !readers_[first_reader].worker) return done();
  readers_[first_reader].worker->run([] {},
                                     [this, first_reader, done = std::move(done)]() mutable {
                                       after_earlier_reads(first_reader + 1, std::move(done));
                                     });
}

void Overlay::read(const Extent& extent, std::shared_ptr<Image> below, OnBad on_bad,
                   Callback<Result<Bytes>> done) {
  map_records(kAll);
  std::vector<Fetch> fetches;
  Lsn oldest = journal_.head();
  std::uint64_t bytes = extent.length;
  map_.cover(extent, [&](const Piece& piece) {
    Fetch& fetch = fetches.emplace_back(piece);
    if (piece.source != kJournal) return true;
    const auto record = journal_.record_after(piece.at);
    fetch.record_begin = journal_.boundary_before(record);
    fetch.record_end = {record->end, record->hash};
    bytes += fetch.record_bytes();
    oldest = std::min(oldest, record->begin);
    return true;
  });
  if (host_.is_halted()) {
    // Not at once, so that the owner hears the cause first.
    return compute([]() -> Result<Bytes> { return fail("the store has failed"); }, std::move(done));
  }

  if (bytes <= kMaxInlineBytes && fetches.size() <= kMaxInlinePieces) {
    // Only a worker may ask staging what it covers. A try that misses the cache has the loop start
    // the device's read, so while reads are missing it idle workers do that side by side.
    const bool tries_volumes =
        below == volumes_ && (jobs_ < kJobsOfAColdVolume || jobs_ >= readers_.size());
    auto out =
        read_cached(extent, fetches, journal_.ring(), tries_volumes ? volumes_.get() : nullptr);
    if (out) return done(std::move(*out));
  }
  compute(
      [extent, on_bad, fetches = std::move(fetches), &ring = journal_.ring(),
       pin = journal_.pin(oldest), below = std::move(below)]() mutable {
        const Journal::Pin held = std::move(pin);
        return read_blocking(extent, fetches, ring, *below, on_bad);
      },
      [this, done = std::move(done)](Result<Bytes> bytes) mutable {
        if (!bytes && bytes.error().code == EBADMSG) host_.halt(bytes.error());
        if (!bytes) host_.wake();  // The journal may have latched damage, or a block be listed.
        done(std::move(bytes));
      });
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
  compute([pieces = std::move(pieces), max_runs,
           below = std::move(below)] { return find_runs(pieces, max_runs, *below); },
          std::move(done));
}

}  // namespace tidemark::store
