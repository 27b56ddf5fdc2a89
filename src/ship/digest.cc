#include "ship/digest.h"

#include <xxhash.h>

#include <algorithm>

#include "backlog/read_ahead.h"

namespace tidemark::ship {
namespace {

constexpr std::uint64_t kBlockBytes = 64 * kKiB;
constexpr std::size_t kBlocksPerReply = 256;
constexpr std::size_t kRunsInWindow = 4096;
constexpr std::uint64_t kMostBytesInRead = 512 * kKiB;
constexpr std::uint64_t kMostReadingBytes = 2 * kMiB;
constexpr std::size_t kMaxDifferences = 16384;

// Compares one range, and says how far it came.
class RangeComparison {
 public:
  RangeComparison(store::Image& image, VolumeId volume, std::vector<Extent>& differences)
      : image_(image), volume_(volume), differences_(differences) {}

  Result<std::uint64_t> run(const proto::DigestRange& range, std::uint64_t size,
                            std::uint64_t seed) {
    at_ = range.begin();
    std::vector<Extent> blocks;
    for (const std::uint64_t offset : range.block_offsets()) {
      if (offset < size) blocks.push_back(digest_block_at(volume_, size, offset));
    }
    backlog::start_reading(image_, std::move(blocks), kBlocksPerReply * kBlockBytes);
    Bytes content;
    for (int i = 0; i < range.block_offsets_size(); ++i) {
      const std::uint64_t offset = range.block_offsets(i);
      if (offset < at_ || offset >= range.end() || offset % kBlockBytes != 0) {
        return fail("the standby sent checksums out of order");
      }
      TRY(pass_hole(offset));
      if (at_ < offset) return at_;
      const Extent block = digest_block_at(volume_, size, offset);
      content.resize(block.length);
      TRY(image_.read_marking(volume_, offset, content));
      const XXH128_hash_t theirs{range.hashes(2 * i), range.hashes(2 * i + 1)};
      if (XXH128_isEqual(XXH3_128bits_withSeed(content.data(), content.size(), seed), theirs) ==
          0) {
        differences_.push_back(block);
      }
      at_ = block.end();
    }
    TRY(pass_hole(range.end()));
    return at_;
  }

 private:
  // The peer has zeroes up to `end`, so any data here differs. May stop early, at a whole block.
  Status pass_hole(std::uint64_t end) {
    while (at_ < end) {
      const auto run = image_.next_data({volume_, at_, end - at_});
      TRY(run);
      if (!*run) break;
      const std::uint64_t block_begin = (*run)->offset - (*run)->offset % kBlockBytes;
      if (differences_.size() >= kMaxDifferences && block_begin >= at_) {
        at_ = block_begin;
        return {};
      }
      differences_.push_back(**run);
      at_ = (*run)->end();
    }
    at_ = std::max(at_, end);
    return {};
  }

  store::Image& image_;
  VolumeId volume_;
  std::vector<Extent>& differences_;
  std::uint64_t at_ = 0;
};

}  // namespace

Extent digest_block_at(VolumeId volume, std::uint64_t volume_size, std::uint64_t offset) {
  const std::uint64_t begin = offset - offset % kBlockBytes;
  return {volume, begin, std::min(kBlockBytes, volume_size - begin)};
}

DigestScan::DigestScan(env::Loop& loop, Original original, const VolumeSizes& volumes,
                       const proto::DigestRequest& request, Callback<Result<proto::Digests>> done)
    : loop_(loop),
      original_(std::move(original)),
      volumes_(volumes),
      volume_(volumes.lower_bound(VolumeId{request.from().volume()})),
      seed_(request.seed()),
      done_(std::move(done)) {
  if (volume_ != volumes_.end() && volume_->first == VolumeId{request.from().volume()}) {
    offset_ = std::min(request.from().offset(), volume_->second);
  }
  step_soon();
}

void DigestScan::step_soon() {
  loop_.post(lifetime_.guard([this] { step(); }));
}

void DigestScan::step() {
  if (volume_ == volumes_.end() || blocks_ >= kBlocksPerReply) return end_with(std::move(digests_));
  const auto [volume, size] = *volume_;
  if (digests_.ranges().empty() || VolumeId{digests_.ranges().rbegin()->volume()} != volume) {
    digests_.add_ranges()->set_volume(std::to_underlying(volume));
    range().set_begin(offset_);
  }
  find_data({volume, offset_, size - offset_}, 1, &DigestScan::open_window);
}

void DigestScan::find_data(const Extent& extent, std::size_t max_runs,
                           void (DigestScan::*then)(const std::vector<Extent>&)) {
  if (extent.length == 0) return (this->*then)({});
  original_.data_runs(extent, max_runs,
                      lifetime_.guard([this, then](const Result<std::vector<Extent>>& runs) {
                        runs ? (this->*then)(*runs) : end_with(std::unexpected(runs.error()));
                      }));
}

// As much as the reply has room for, so that finding its runs is bounded too.
void DigestScan::open_window(const std::vector<Extent>& first) {
  const auto [volume, size] = *volume_;
  if (first.empty()) {
    range().set_end(size);
    ++volume_;
    offset_ = 0;
    return step_soon();
  }
  offset_ = digest_block_at(volume, size, first.front().offset).offset;
  window_end_ = std::min(size, offset_ + (kBlocksPerReply - blocks_) * kBlockBytes);
  find_data({volume, offset_, window_end_ - offset_}, kRunsInWindow, &DigestScan::list_blocks);
}

void DigestScan::list_blocks(const std::vector<Extent>& runs) {
  next_read_ = range().block_offsets_size();
  for (const Extent& run : runs) {
    offset_ = std::max(offset_, run.offset - run.offset % kBlockBytes);
    for (; offset_ < run.end(); offset_ += kBlockBytes, ++blocks_) {
      range().add_block_offsets(offset_);
    }
  }
  offset_ = runs.size() < kRunsInWindow ? window_end_ : std::min(offset_, window_end_);
  range().set_end(offset_);
  range().mutable_hashes()->Resize(2 * range().block_offsets_size(), 0);
  read_more();
}

void DigestScan::read_more() {
  const auto& offsets = range().block_offsets();
  if (next_read_ == offsets.size() && reading_bytes_ == 0) return step_soon();
  while (next_read_ < offsets.size() && reading_bytes_ < kMostReadingBytes) {
    const int first = next_read_;
    Extent blocks{volume_->first, offsets[first]};
    while (next_read_ < offsets.size() && offsets[next_read_] == blocks.end() &&
           blocks.length < kMostBytesInRead) {
      blocks.length +=
          digest_block_at(blocks.volume, volume_->second, offsets[next_read_++]).length;
    }
    reading_bytes_ += blocks.length;
    // In a turn of its own, since a read may end at once.
    original_.read(blocks, lifetime_.guard([this, blocks, first](Result<Bytes> content) {
      loop_.post(lifetime_.guard([this, blocks, first, content = std::move(content)] {
        content ? hash(blocks, first, *content) : end_with(std::unexpected(content.error()));
      }));
    }));
  }
}

void DigestScan::hash(const Extent& blocks, int first, ByteView content) {
  for (int at = 2 * first; !content.empty(); at += 2) {
    const ByteView block = content.substr(0, kBlockBytes);
    const XXH128_hash_t hash = XXH3_128bits_withSeed(block.data(), block.size(), seed_);
    range().set_hashes(at, hash.low64);
    range().set_hashes(at + 1, hash.high64);
    content.remove_prefix(block.size());
  }
  reading_bytes_ -= blocks.length;
  read_more();
}

void DigestScan::end_with(Result<proto::Digests> digests) {
  lifetime_.renew();
  std::exchange(done_, {})(std::move(digests));
}

Result<Differences> find_differences(store::Image& image, const VolumeSizes& volumes,
                                     const proto::DigestRequest& request,
                                     const proto::Digests& digests) {
  Differences found;
  auto volume = volumes.lower_bound(VolumeId{request.from().volume()});
  const bool is_same_volume =
      volume != volumes.end() && volume->first == VolumeId{request.from().volume()};
  std::uint64_t offset = is_same_volume ? request.from().offset() : 0;
  for (const proto::DigestRange& range : digests.ranges()) {
    if (volume == volumes.end() || VolumeId{range.volume()} != volume->first ||
        range.begin() != offset || range.end() < offset || range.end() > volume->second ||
        range.hashes_size() != 2 * range.block_offsets_size()) {
      return fail("the standby sent checksums of a range that was not asked for");
    }
    const auto reached = RangeComparison(image, volume->first, found.extents)
                             .run(range, volume->second, request.seed());
    TRY(reached);
    offset = *reached;
    if (offset < volume->second) break;
    ++volume;
    offset = 0;
  }
  if (volume != volumes.end()) found.next = {.volume = volume->first, .offset = offset};
  return found;
}

}  // namespace tidemark::ship
