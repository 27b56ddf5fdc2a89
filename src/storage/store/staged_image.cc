#include "store/staged_image.h"

#include <algorithm>

namespace tidemark::store {
namespace {

class Zeroes final : public Image {
 public:
  Status read(VolumeId /*volume*/, std::uint64_t /*offset*/, std::span<char> out) override {
    std::ranges::fill(out, '\0');
    return {};
  }
  Result<std::optional<Extent>> next_data(const Extent& /*extent*/) override { return {}; }
};

// Asks staging first: an extent leaves it only after it has reached the volume.
class StagedImage final : public Image {
 public:
  StagedImage(std::shared_ptr<Image> below, std::shared_ptr<Staging> staging)
      : below_(std::move(below)), staging_(std::move(staging)) {}

  Status read(VolumeId volume, std::uint64_t offset, std::span<char> out) override {
    return read({volume, offset, out.size()}, out, OnBad::kFail);
  }
  Status read_marking(VolumeId volume, std::uint64_t offset, std::span<char> out) override {
    return read({volume, offset, out.size()}, out, OnBad::kMark);
  }
  void prefetch(std::span<const Extent> extents) override { below_->prefetch(extents); }
  void evict(std::span<const Extent> extents) override { below_->evict(extents); }
  Status mend(const Extent& extent, ByteView data) override { return below_->mend(extent, data); }
  Status sync() override { return below_->sync(); }

  Result<std::optional<Extent>> next_data(const Extent& extent) override {
    for (Extent rest = extent;;) {
      const auto staged = staging_->first_in(rest);
      TRY(staged);
      const std::uint64_t uncovered =
          *staged ? (*staged)->extent.offset - rest.offset : rest.length;
      auto stored = below_->next_data({rest.volume, rest.offset, uncovered});
      if (!stored || *stored || !*staged) return stored;
      const auto& [part, is_zero] = **staged;
      if (!is_zero) return part;
      rest = {rest.volume, part.end(), rest.end() - part.end()};
    }
  }

  Status fill_digests(std::vector<DigestPage>& pages) override {
    std::vector<Cover> covers;
    for (const DigestPage& page : pages) {
      const auto cover = staging_->cover_of(page);
      TRY(cover);
      covers.push_back(*cover);
    }
    TRY(below_->fill_digests(pages));
    for (std::size_t index = 0; index < pages.size(); ++index) covers[index].lay_over(pages[index]);
    return {};
  }

 private:
  Status read(const Extent& extent, std::span<char> out, OnBad on_bad) {
    const auto others = staging_->read(extent, out);
    TRY(others);
    CutCells cut;
    const Change asked{extent};
    TRY(staging_->find_cut_cells({&asked, 1}, cut));
    for (const Extent& other : *others) {
      TRY(cut.read(*below_, other, out.subspan(other.offset - extent.offset, other.length),
                   on_bad));
    }
    return cut.finish(extent, out, on_bad);
  }

  std::shared_ptr<Image> below_;
  std::shared_ptr<Staging> staging_;
};

}  // namespace

std::shared_ptr<Image> staged_over(std::shared_ptr<Image> below, const Stagings& layers) {
  if (!below) below = std::make_shared<Zeroes>();
  for (const auto& layer : layers) below = std::make_shared<StagedImage>(std::move(below), layer);
  return below;
}

}  // namespace tidemark::store
