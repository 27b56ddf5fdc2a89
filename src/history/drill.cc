#include "history/drill.h"

#include "history/protocol.h"
#include "nbd/runs.h"

namespace tidemark::history {
namespace {

constexpr std::size_t kMaxDataRuns = 256;

Result<std::vector<nbd::Run>> runs_of(View& view, store::Image& image, const Extent& asked) {
  std::vector<Extent> data;
  for (std::uint64_t at = asked.offset; data.size() < kMaxDataRuns; at = data.back().end()) {
    const auto found = view.next_data(image, {asked.volume, at, asked.end() - at});
    TRY(found);
    if (!*found) break;
    data.push_back(**found);
  }
  return nbd::runs_of(asked, data, kMaxDataRuns);
}

}  // namespace

class Drill::Volume : public nbd::Export {
 public:
  Volume(std::shared_ptr<Drill> drill, VolumeId id, std::uint64_t size)
      : drill_(std::move(drill)), id_(id), size_(size) {}

  std::uint64_t size() const override { return size_; }
  bool read_only() const override { return false; }

  void read(std::uint64_t offset, std::uint32_t length, Callback<Result<Bytes>> done) override {
    auto work = [extent = Extent{id_, offset, length}](View& view, store::Image& image) {
      return view.read(image, extent);
    };
    drill_->snapshot().run(length, work, std::move(done));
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
    auto work = [extent = Extent{id_, offset, length}](View& view, store::Image& image) {
      return runs_of(view, image, extent);
    };
    drill_->snapshot().run(kTurnBytes / 4, work, std::move(done));
  }

 private:
  void change(const Extent& extent, Bytes data, Callback<Status> done) {
    if (extent.length == 0) return done({});
    drill_->written_bytes_ += extent.length;
    const std::uint64_t bytes = data.size();
    auto work = [extent, data = std::move(data)](View& view, store::Image&) {
      return view.write(extent, data);
    };
    drill_->snapshot().run(bytes, std::move(work), std::move(done));
  }

  std::shared_ptr<Drill> drill_;
  VolumeId id_;
  std::uint64_t size_;
};

std::shared_ptr<nbd::Export> Drill::open(VolumeId volume, std::uint64_t size) {
  return std::make_shared<Volume>(shared_from_this(), volume, size);
}

}  // namespace tidemark::history
