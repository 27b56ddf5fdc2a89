#include "restore/carry_check.h"

#include "store/block.h"

namespace tidemark::restore {
namespace {

using store::kBlockBytes;

constexpr std::uint64_t kKeepStepBytes = 8 * kMiB;  // The applier waits meanwhile.
constexpr std::size_t kMostMarks = 1U << 20U;

}  // namespace

void CarryCheck::note_marks(const Extent& extent, ByteView data) {
  marked_.erase(marked_.lower_bound({extent.volume, extent.offset}),
                marked_.lower_bound({extent.volume, extent.end()}));
  for (std::uint64_t at = extent.offset; !data.empty() && at < extent.end();) {
    const auto block = store::find_mark(extent.volume, at, data.substr(at - extent.offset));
    if (!block) break;
    marked_.emplace(extent.volume, *block);
    at = *block + kBlockBytes;
  }
}

void CarryCheck::note_holes(const Extent& extent, const std::vector<Extent>& data_runs) {
  std::uint64_t holes = extent.length;
  for (const Extent& run : data_runs) holes -= std::min(holes, run.length);
  hole_bytes_[extent.volume] += holes;
}

void CarryCheck::keep(const Extent& extent, Callback<Status> done) {
  if (marked_.size() > kMostMarks) return done(fail("gigabytes of what has crossed are bad"));
  unkept_.push_back(extent);
  unkept_bytes_ += extent.length;
  unkept_bytes_ < kKeepStepBytes ? done({}) : finish(std::move(done));
}

void CarryCheck::finish(Callback<Status> done) {
  unkept_bytes_ = 0;
  keep_(std::exchange(unkept_, {}), std::move(done));
}

void CarryCheck::describe(const config::Shard& shard, proto::Reply& reply) const {
  for (const config::Volume& volume : shard.volumes) {
    const auto holes = hole_bytes_.find(volume_id(volume.name));
    // An adopted file may lie on any disk.
    if (holes != hole_bytes_.end() && volume.paths.empty()) {
      reply.set_wanted_bytes(reply.wanted_bytes() + holes->second);
    }
    proto::Lost* run = nullptr;
    for (const auto& [id, offset] : marked_) {
      if (id != volume_id(volume.name)) continue;
      if (run == nullptr || run->offset() + run->length() != offset) {
        run = reply.add_lost();
        run->set_volume(volume.name);
        run->set_offset(offset);
      }
      run->set_length(std::min(offset + kBlockBytes, volume.size) - run->offset());
    }
  }
}

void fill_in_marks(const Extent& extent, Bytes& data, ByteView own) {
  for (std::uint64_t at = -extent.offset % kBlockBytes; at < data.size(); at += kBlockBytes) {
    const ByteView version = own.substr(at, kBlockBytes);
    store::fill_in_mark(extent.volume, extent.offset + at,
                        std::span(data).subspan(at, version.size()), version);
  }
}

}  // namespace tidemark::restore
