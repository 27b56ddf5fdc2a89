#include "store/watched_image.h"

namespace tidemark::store {
namespace {

constexpr std::size_t kPrefetchedAtOnce = 128;  // Starting a read waits while the queue is full.

class WatchedImage final : public Image {
 public:
  WatchedImage(std::shared_ptr<Image> image, std::shared_ptr<Volumes> volumes)
      : image_(std::move(image)), volumes_(std::move(volumes)) {}

  Status read(VolumeId volume, std::uint64_t offset, std::span<char> out) override {
    return noted(image_->read(volume, offset, out));
  }
  Status read_marking(VolumeId volume, std::uint64_t offset, std::span<char> out) override {
    return noted(image_->read_marking(volume, offset, out));
  }
  void prefetch(std::span<const Extent> extents) override {
    while (!extents.empty()) {
      const std::size_t count = std::min(extents.size(), kPrefetchedAtOnce);
      image_->prefetch(extents.first(count));
      volumes_->note_work();
      extents = extents.subspan(count);
    }
  }
  void evict(std::span<const Extent> extents) override { image_->evict(extents); }
  Result<std::optional<Extent>> next_data(const Extent& extent) override {
    return image_->next_data(extent);
  }
  Status fill_digests(std::vector<DigestPage>& pages) override {
    return noted(image_->fill_digests(pages));
  }
  Status mend(const Extent& extent, ByteView data) override { return image_->mend(extent, data); }
  Status sync() override { return image_->sync(); }

 private:
  Status noted(Status status) {
    if (status) volumes_->note_work();
    return status;
  }

  std::shared_ptr<Image> image_;
  std::shared_ptr<Volumes> volumes_;
};

}  // namespace

std::shared_ptr<Image> watched(std::shared_ptr<Image> image, std::shared_ptr<Volumes> volumes) {
  return std::make_shared<WatchedImage>(std::move(image), std::move(volumes));
}

}  // namespace tidemark::store
