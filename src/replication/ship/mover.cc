#include "ship/mover.h"

#include <algorithm>

#include "base/zeroes.h"
#include "store/cut_cells.h"

namespace tidemark::ship {
namespace {

using store::kBlockBytes;

constexpr std::size_t kMostParts = 448;  // Each may become two pieces, and each block one more.
// A caller on a source keeps one batch open, which leaves half of the store's readers to clients.
constexpr std::size_t kMostReadsOfBatch = 16;
constexpr std::size_t kMostUnfinishedReads = 128;  // Live batches may be queued behind them.
constexpr std::uint64_t kLongestUnsurveyed =
    64 * kKiB;  // Looking for holes costs as much as a read.
// No read starts during a survey, so after a long run of data, more is taken on trust.
constexpr std::uint64_t kLongRun = 1 * kMiB;
constexpr std::uint64_t kTrustedPerRun = 16;

// Blocks of zeroes are sent as holes.
void add_pieces(Content& content, const Extent& extent, ByteView data) {
  const auto block_at = [&](std::uint64_t at) {
    return data.substr(at, kBlockBytes - (extent.offset + at) % kBlockBytes);
  };
  for (std::uint64_t from = 0, to = 0; from < data.size(); from = to) {
    const bool is_zero = is_zeroes(block_at(from));
    while (to < data.size() && is_zeroes(block_at(to)) == is_zero) to += block_at(to).size();
    const ByteView bytes = is_zero ? ByteView{} : data.substr(from, to - from);
    content.pieces.push_back(
        {{extent.volume, extent.offset + from, to - from}, is_zero, store::checksum_of(bytes)});
    content.data.append(bytes);
  }
}

}  // namespace

Extent Mover::Read::span() const {
  return {parts.front().volume, parts.front().offset, parts.back().end() - parts.front().offset};
}

bool Mover::has_content() const {
  return !owed_.empty() && !is_planning_ && batches_.size() < depth_ &&
         unfinished_reads_ < kMostUnfinishedReads;
}

void Mover::read(Callback<Result<Content>> done) {
  batches_.push_back({.done = std::move(done)});
  is_planning_ = true;
  plan();
}

void Mover::plan() {
  Batch& batch = batches_.back();
  while (!owed_.empty() && batch.parts < kMostParts &&
         batch.bytes + kBlockBytes <= kMaxBatchBytes) {
    Extent next = store::whole_cells(*backlog::ExtentSet::Reader(owed_).next());
    if (next.volume == likely_data_.volume && next.offset >= likely_data_.offset &&
        next.offset < likely_data_.end()) {
      next.length = std::min(next.length, likely_data_.end() - next.offset);
    } else if (next.length > kLongestUnsurveyed) {
      return survey(next);
    }
    if (const std::uint64_t room = kMaxBatchBytes - batch.bytes; next.length > room) {
      next.length = room - (next.offset + room) % kBlockBytes;
    }
    take(next, false);
  }
  is_planning_ = false;
  start_reads(batch);
}

void Mover::survey(const Extent& extent) {
  auto on_runs = [this, extent](const Result<std::vector<Extent>>& runs) {
    if (!runs || runs->empty()) {
      take(extent, true);
      if (!runs) batches_.back().reads.back().data = std::unexpected(runs.error());
    } else {
      likely_data_ = store::whole_cells(runs->front());
      if (likely_data_.length >= kLongRun) likely_data_.length *= kTrustedPerRun;
      const std::uint64_t hole = likely_data_.offset - extent.offset;
      if (hole != 0) take({extent.volume, extent.offset, hole}, true);
    }
    loop_.post(lifetime_.guard([this] { plan(); }));
  };
  original_.data_runs(extent, 1, lifetime_.guard(on_runs));
}

void Mover::take(const Extent& part, bool is_hole) {
  Batch& batch = batches_.back();
  const Read* last = batch.reads.empty() ? nullptr : &batch.reads.back();
  if (last == nullptr || is_hole || last->is_hole || last->span().volume != part.volume ||
      part.offset - last->span().end() >= kBlockBytes || last->span().length >= kMaxBatchBytes) {
    batch.reads.push_back({.is_hole = is_hole});
    ++unfinished_reads_;
  }
  batch.reads.back().parts.push_back(part);
  ++batch.parts;
  if (!is_hole) batch.bytes += part.length;
  backlog::ExtentSet earlier = owed_.take_before(backlog::begin_of(part));  // Came during a survey.
  owed_.take_before(backlog::end_of(part));
  if (!earlier.empty()) owed_.absorb(std::move(earlier));
}

void Mover::start_reads(Batch& batch) {
  if (std::exchange(batch.is_starting, true)) return;  // A read has ended inside its call.
  while (batch.started < std::min(batch.reads.size(), batch.finished + kMostReadsOfBatch)) {
    Read& read = batch.reads[batch.started++];
    auto on_read = [this, &batch, &read](Result<Bytes> data) {
      read.data = std::move(data);
      batch.has_waited |= !batch.is_starting;
      ++batch.finished;
      --unfinished_reads_;
      start_reads(batch);
    };
    read.is_hole ? on_read(read.data)
                 : original_.read_mended(read.span(), lifetime_.guard(on_read));
  }
  batch.is_starting = false;
  if (batch.finished == batch.reads.size()) loop_.post(lifetime_.guard([this] { deliver(); }));
}

void Mover::deliver() {
  const bool is_planned = batches_.size() > (is_planning_ ? 1 : 0);
  if (!is_planned || batches_.front().finished < batches_.front().reads.size()) return;
  Batch batch = std::move(batches_.front());
  batches_.pop_front();
  depth_ = std::clamp<std::size_t>(batch.has_waited ? depth_ + 1 : depth_ - 1, 2, kMostOpenBatches);
  Content content;
  content.data.reserve(batch.bytes);
  for (const Read& read : batch.reads) {
    if (!read.data) {
      lifetime_.renew();
      is_planning_ = true;  // For good, so that it neither goes on nor is done.
      batches_.emplace_back();
      return batch.done(std::unexpected(read.data.error()));
    }
    for (const Extent& part : read.parts) {
      if (read.is_hole) content.pieces.push_back({part, true, store::checksum_of({})});
      add_pieces(content, part,
                 ByteView(*read.data).substr(part.offset - read.span().offset, part.length));
    }
  }
  loop_.post(lifetime_.guard([this] { deliver(); }));
  batch.done(std::move(content));
}

}  // namespace tidemark::ship
