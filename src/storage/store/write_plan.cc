#include "store/write_plan.h"

#include <algorithm>

#include "base/rules.h"
#include "store/cut_cells.h"

namespace tidemark::store {
namespace {

// Joining copies the data, which is not worth while for longer runs than this.
constexpr std::uint64_t kEnoughJoinedBytes = 128 * kKiB;
constexpr std::size_t kReadsAtOnce = 128;  // Starting one waits while the queue is full.

// `earlier` ends a run that begins at `begin`.
bool continues(std::uint64_t begin, const Change& earlier, const Change& later) {
  const std::uint64_t end = earlier.extent.end();
  if (earlier.data.empty() != later.data.empty() || end != later.extent.offset) return false;
  return later.data.empty() || end % kBlockBytes != 0 || end - begin < kEnoughJoinedBytes;
}

// Lays the sorted `parts` over their block, which lies at `offset`.
Status lay_over(Bytes& content, std::uint64_t offset, std::span<const Change> parts) {
  CutCells cut;
  TRY(cut.look_under(parts, [&](const Extent& cell, std::span<char> out) {
    content.copy(out.data(), out.size(), cell.offset - offset);
    return Status{};
  }));
  for (const auto& [extent, data] : cut.lay_over(parts)) {
    content.replace(extent.offset - offset, extent.length,
                    data.empty() ? ByteView(Bytes(extent.length, '\0')) : data);
  }
  return {};
}

}  // namespace

WritePlan::WritePlan(std::shared_ptr<Volume> volume, std::span<const Change> changes)
    : volume_(std::move(volume)), size_(volume_->size()) {
  start_reads(*volume_, changes);
  while (!changes.empty()) {
    std::size_t count = 1;
    Change run = changes.front();
    while (count < changes.size() &&
           continues(run.extent.offset, changes[count - 1], changes[count])) {
      ++count;
    }
    run.extent.length = changes[count - 1].extent.end() - run.extent.offset;
    if (count > 1) {
      Bytes& joined = buffers_.emplace_back();
      if (!run.data.empty()) joined.reserve(run.extent.length);
      for (const Change& change : changes.first(count)) joined.append(change.data);
      run.data = joined;
    }
    add(run);
    changes = changes.subspan(count);
  }
}

// What complete() needs: the blocks that are covered in part, and perhaps each change's first
// checksums.
void WritePlan::start_reads(Volume& volume, std::span<const Change> changes) {
  std::vector<SumRun> parts;
  std::vector<SumRun> sums;
  const auto add = [](std::vector<SumRun>& runs, std::uint64_t first, std::uint64_t end) {
    if (!runs.empty()) first = std::max(first, runs.back().end);
    if (first < end) runs.push_back({first, end});
  };
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const Extent& extent = changes[index].extent;
    const std::uint64_t first = extent.offset / kBlockBytes;
    const std::uint64_t end = blocks_to_hold(extent.end());
    const bool follows = index > 0 && changes[index - 1].extent.end() == extent.offset;
    const bool goes_on =
        index + 1 < changes.size() && changes[index + 1].extent.offset == extent.end();
    if (extent.offset % kBlockBytes != 0 && !follows) add(parts, first, first + 1);
    if (extent.end() % kBlockBytes != 0 && !goes_on) add(parts, end - 1, end);
    add(sums, first, std::min(end, (first / kSumsInPage + 1) * kSumsInPage));
  }
  for (std::span<const SumRun> rest = parts; !rest.empty();) {
    const std::size_t count = std::min(rest.size(), kReadsAtOnce);
    volume.prefetch(rest.first(count));
    volume.note_work();
    rest = rest.subspan(count);
  }
  if (!volume.has_whole_spare()) volume.sums().prefetch(sums);
}

void WritePlan::add(const Change& change) {
  const std::uint64_t begin = change.extent.offset;
  const std::uint64_t end = change.extent.end();
  const std::uint64_t whole_begin = std::min(blocks_to_hold(begin) * kBlockBytes, end);
  const std::uint64_t whole_end =
      std::max(end == size_ ? end : end - end % kBlockBytes, whole_begin);
  if (begin < whole_begin) parts_[begin / kBlockBytes].push_back(change.slice(begin, whole_begin));
  if (whole_begin < whole_end) {
    writes_.push_back(
        {{whole_begin, whole_end - whole_begin}, change.slice(whole_begin, whole_end).data});
  }
  if (whole_end < end) parts_[whole_end / kBlockBytes].push_back(change.slice(whole_end, end));
}

Status WritePlan::complete(Volume::Unreadable unreadable) {
  for (const BlockWrite& write : std::exchange(writes_, {})) {
    TRY(spare_named_blocks(write, unreadable));
  }
  for (const auto& [block, parts] : parts_) {
    TRY(complete_block(block, parts, unreadable));
    volume_->note_work();
  }
  if (!volume_->has_whole_spare()) {
    for (const BlockWrite& write : writes_) TRY(volume_->heal_leaves_under(write.range));
  }
  for (const BlockWrite& write : std::exchange(writes_, {})) TRY(add_sparing_unreadable(write));
  if (!parts_.empty()) {
    std::ranges::sort(writes_, {}, [](const BlockWrite& write) { return write.range.offset; });
  }
  return {};
}

// A mark in a part of a block lands on one that has just been read.
Status WritePlan::add_sparing_unreadable(const BlockWrite& write) {
  const auto [begin, length] = write.range;
  const bool is_whole =
      begin % kBlockBytes == 0 && (length >= kBlockBytes || begin + length == size_);
  if (!is_whole || !find_mark(volume_->id(), begin, write.data)) {
    writes_.push_back(write);
    return {};
  }
  std::uint64_t from = 0;
  const auto write_up_to = [&](std::uint64_t to) {
    if (from >= to) return;
    writes_.push_back({{begin + from, to - from}, write.data.substr(from, to - from), write.sum});
  };
  for (std::uint64_t at = 0; at < length; at += kBlockBytes) {
    const ByteView block = write.data.substr(at, kBlockBytes);
    if (!find_mark(volume_->id(), begin + at, block)) continue;
    const Result<bool> is_kept = volume_->keep_out_of_place((begin + at) / kBlockBytes, block);
    TRY(is_kept);
    if (!*is_kept) continue;
    write_up_to(at);
    const Sum sum = write.sum.value_or(Sum::known(block_sum(block)));
    writes_.push_back({{begin + at, block.size()}, block, sum, true});
    from = at + block.size();
  }
  write_up_to(length);
  return {};
}

Status WritePlan::spare_named_blocks(BlockWrite write, Volume::Unreadable unreadable) {
  if (!find_mark(volume_->id(), write.range.offset, write.data)) {
    writes_.push_back(write);
    return {};
  }
  Bytes& data = buffers_.emplace_back(write.data);
  write.data = data;
  std::uint64_t from = 0;
  const auto write_up_to = [&](std::uint64_t to) {
    if (from >= to) return;
    writes_.push_back({{write.range.offset + from, to - from}, write.data.substr(from, to - from)});
  };
  Bytes held(kBlockBytes, '\0');
  for (std::uint64_t at = 0; at < data.size(); at += kBlockBytes) {
    const std::uint64_t offset = write.range.offset + at;
    const ByteView block = write.data.substr(at, kBlockBytes);
    if (named_by_mark(volume_->id(), offset, block) == kSumOfZeroes) continue;
    // One that reads as this very mark already may only be unreadable for a while.
    Result<bool> is_its_own = volume_->is_own_unread_mark(offset / kBlockBytes, block);
    TRY(is_its_own);
    if (!*is_its_own) {
      const auto facts = volume_->read_blocks(offset / kBlockBytes, held, unreadable);
      TRY(facts);
      is_its_own = facts->front().state == BlockState::kBad && held.starts_with(block);
    }
    if (*is_its_own && rule_holds("leave-a-bad-block-under-its-own-mark")) {
      write_up_to(at);
      from = at + block.size();
      continue;
    }
    fill_in_mark(volume_->id(), offset, std::span(data).subspan(at, block.size()), held);
  }
  write_up_to(data.size());
  return {};
}

Status WritePlan::complete_block(std::uint64_t block, std::span<const Change> parts,
                                 Volume::Unreadable unreadable) {
  const std::uint64_t offset = block * kBlockBytes;
  const std::uint64_t length = std::min(kBlockBytes, size_ - offset);
  Bytes& content = buffers_.emplace_back(kBlockBytes, '\0');
  std::uint64_t covered = 0;
  for (const Change& part : parts) covered += part.extent.length;

  BlockState state = BlockState::kKnown;
  if (covered < length) {
    const auto facts = volume_->read_blocks(block, content, unreadable);
    TRY(facts);
    state = facts->front().state;
    if (!rule_holds("partial-write-blesses-nothing")) TRY(volume_->file().read(offset, content));
  }
  const Bytes held = content;
  TRY(lay_over(content, offset, parts));
  fill_in_mark(volume_->id(), offset, content, held);

  // Unless the rest is on the disk and has a checksum there, it is written too.
  env::Range range{offset, length};
  if (state == BlockState::kKnown || state == BlockState::kAdopted) {
    range.offset = parts.front().extent.offset;
    range.length = parts.back().extent.end() - range.offset;
  }
  const BlockSum sum = block_sum(content);
  const bool is_vouched_for = state != BlockState::kAdopted && state != BlockState::kUnknown;
  writes_.push_back({range, ByteView(content).substr(range.offset - offset, range.length),
                     is_vouched_for ? Sum::known(sum) : Sum::adopted(sum)});
  return {};
}

}  // namespace tidemark::store
