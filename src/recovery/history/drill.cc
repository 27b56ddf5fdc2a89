#include "history/drill.h"

#include "nbd/runs.h"
#include "store/cut_cells.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

constexpr std::size_t kMaxDataRuns = 256;

Result<std::vector<nbd::Run>> runs_of(undo::View& view, store::Image& image, const Extent& asked) {
  auto found = view.data_runs(image, asked, kMaxDataRuns);
  TRY(found);
  // The answer may stop short, but not inside a sector.
  const std::uint64_t end =
      std::min(asked.end(), store::blocks_to_hold(found->end) * store::kBlockBytes);
  if (found->end < end) found->runs.push_back({asked.volume, found->end, end - found->end});
  return nbd::runs_of({asked.volume, asked.offset, end - asked.offset}, found->runs, SIZE_MAX);
}

}  // namespace

class Drill::Volume : public nbd::Export {
 public:
  Volume(std::shared_ptr<Drill> drill, VolumeId id, std::uint64_t size,
         std::shared_ptr<nbd::Bitmap> bitmap)
      : drill_(std::move(drill)), id_(id), size_(size), bitmap_(std::move(bitmap)) {}

  std::uint64_t size() const override { return size_; }
  bool read_only() const override { return drill_->access_ == Access::kReadOnly; }
  std::string made_by() const override { return drill_->made_by_; }

  void read(std::uint64_t offset, std::uint32_t length, Callback<Result<Bytes>> done) override {
    drill_->read({id_, offset, length}, std::move(done));
  }

  void write(std::uint64_t offset, ByteView data, bool /*fua*/, Callback<Status> done) override {
    change({id_, offset, data.size()}, Bytes(data), std::move(done));
  }

  void zero(std::uint64_t offset, std::uint64_t length, bool /*fua*/,
            Callback<Status> done) override {
    change({id_, offset, length}, {}, std::move(done));
  }

  void flush(Callback<Status> done) override { done(drill_->snapshot().health()); }

  void block_status(std::uint64_t offset, std::uint64_t length,
                    Callback<Result<std::vector<nbd::Run>>> done) override {
    auto work = [extent = Extent{id_, offset, length}](undo::View& view, store::Image& image) {
      return runs_of(view, image, extent);
    };
    drill_->snapshot().run(undo::kTurnBytes / 4, work, std::move(done));
  }

  std::shared_ptr<nbd::Bitmap> bitmap() override { return bitmap_; }

 private:
  void change(const Extent& extent, Bytes data, Callback<Status> done) {
    if (read_only()) return done(std::unexpected(Error{"a snapshot is read-only", EPERM}));
    if (extent.length == 0) return done({});
    drill_->written_bytes_ += extent.length;
    const std::uint64_t bytes = data.size();
    auto work = [extent, data = std::move(data)](undo::View& view, store::Image& image) {
      return view.write(image, extent, data);
    };
    drill_->snapshot().run(bytes, std::move(work), std::move(done));
  }

  std::shared_ptr<Drill> drill_;
  VolumeId id_;
  std::uint64_t size_;
  std::shared_ptr<nbd::Bitmap> bitmap_;
};

void Drill::read(const Extent& extent, Callback<Result<Bytes>> done) {
  auto on_read = [self = shared_from_this(), extent,
                  done = std::move(done)](Result<Bytes> content) mutable {
    const bool is_lost = !content && content.error().code == store::kBadBlock;
    if (!is_lost || !self->partner_) return done(std::move(content));
    self->partner_->read_with(
        *self->snapshot_, extent,
        [self, done = std::move(done)](Result<Bytes> whole) mutable { done(std::move(whole)); });
  };
  snapshot_->warm(extent, [this, extent, on_read = std::move(on_read)](const Status&) mutable {
    snapshot_->read(extent, store::OnBad::kFail, std::move(on_read));
  });
}

std::shared_ptr<nbd::Export> Drill::open(VolumeId volume, std::uint64_t size,
                                         std::shared_ptr<nbd::Bitmap> bitmap) {
  return std::make_shared<Volume>(shared_from_this(), volume, size, std::move(bitmap));
}

}  // namespace tidemark::history
