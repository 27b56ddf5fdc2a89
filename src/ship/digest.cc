#include "ship/digest.h"

#include <xxhash.h>

#include <algorithm>

namespace tidemark::ship {
namespace {

constexpr std::uint64_t kBlockBytes = 64 * kKiB;
constexpr std::size_t kBlocksPerReply = 256;
constexpr std::size_t kMaxDifferences = 16384;

// Compares one range, and says how far it came.
class RangeComparison {
 public:
  RangeComparison(store::Image& image, VolumeId volume, std::vector<Extent>& differences)
      : image_(image), volume_(volume), differences_(differences) {}

  Result<std::uint64_t> run(const proto::DigestRange& range, std::uint64_t size,
                            std::uint64_t seed) {
    at_ = range.begin();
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
      TRY(image_.read(volume_, offset, content));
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

DigestScan::DigestScan(env::Loop& loop, store::Store& store, const VolumeSizes& volumes,
                       const proto::DigestRequest& request, Callback<Result<proto::Digests>> done)
    : loop_(loop),
      store_(store),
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
  if (volume_ == volumes_.end() || blocks_ == kBlocksPerReply) {
    return std::exchange(done_, {})(std::move(digests_));
  }
  const auto [volume, size] = *volume_;
  if (digests_.ranges().empty() || VolumeId{digests_.ranges().rbegin()->volume()} != volume) {
    proto::DigestRange& range = *digests_.add_ranges();
    range.set_volume(std::to_underlying(volume));
    range.set_begin(offset_);
  }
  auto on_runs = [this](Result<std::vector<Extent>> runs) {
    if (!runs) return std::exchange(done_, {})(std::unexpected(runs.error()));
    if (!runs->empty()) {
      return hash_block(digest_block_at(volume_->first, volume_->second, runs->front().offset));
    }
    digests_.mutable_ranges()->rbegin()->set_end(volume_->second);
    ++volume_;
    offset_ = 0;
    step_soon();
  };
  if (offset_ == size) return on_runs({});
  store_.data_runs({volume, offset_, size - offset_}, 1, lifetime_.guard(on_runs));
}

void DigestScan::hash_block(const Extent& block) {
  store_.read(block, lifetime_.guard([this, block](Result<Bytes> content) {
    if (!content) return std::exchange(done_, {})(std::unexpected(content.error()));
    const XXH128_hash_t hash = XXH3_128bits_withSeed(content->data(), content->size(), seed_);
    proto::DigestRange& range = *digests_.mutable_ranges()->rbegin();
    range.add_block_offsets(block.offset);
    range.add_hashes(hash.low64);
    range.add_hashes(hash.high64);
    range.set_end(block.end());
    offset_ = block.end();
    ++blocks_;
    step_soon();
  }));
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
