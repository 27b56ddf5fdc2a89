#include "undo/unwind.h"

#include <ranges>

namespace tidemark::undo {
namespace {

// Old content that is put back together.
class Step {
 public:
  Step(store::Image& image, const SetAside& set_aside, std::uint64_t most_bytes)
      : image_(image), set_aside_(set_aside), most_bytes_(most_bytes) {}

  Status add(Extent extent, ByteView data) {
    if (extent.length <= kMaxPieceBytes) return add(extent, data, extent.length);
    // A long hole, which may hold any amount of new data.
    while (extent.length != 0) {
      const auto run = image_.next_data(extent);
      TRY(run);
      const std::uint64_t bytes = *run ? std::min((*run)->length, most_bytes_) : 0;
      const std::uint64_t end =
          *run ? std::min(store::blocks_to_hold((*run)->offset + bytes) * store::kBlockBytes,
                          extent.end())
               : extent.end();
      TRY(add({extent.volume, extent.offset, end - extent.offset}, {}, bytes));
      extent = {extent.volume, end, extent.end() - end};
    }
    return {};
  }

  Status take() {
    TRY(set_aside_(image_, extents_));
    for (std::size_t i = 0; i < extents_.size(); ++i) TRY(image_.mend(extents_[i], contents_[i]));
    extents_.clear();
    contents_.clear();
    bytes_ = 0;
    return image_.sync();
  }

 private:
  Status add(const Extent& extent, ByteView data, std::uint64_t bytes) {
    extents_.push_back(extent);
    contents_.emplace_back(data);
    bytes_ += std::max<std::uint64_t>(bytes, store::kBlockBytes);
    return data.empty() && bytes_ >= most_bytes_ ? take() : Status{};
  }

  store::Image& image_;
  const SetAside& set_aside_;
  const std::uint64_t most_bytes_;
  std::vector<Extent> extents_;
  std::vector<Bytes> contents_;
  std::uint64_t bytes_ = 0;
};

}  // namespace

Status unwind(Layer& layer, const std::function<bool(VolumeId)>& counts, store::Image& image,
              const SetAside& set_aside, std::uint64_t step_bytes) {
  const auto entries = layer.list(layer.length(), [](const auto&) { return Status{}; });
  TRY(entries);
  Step step(image, set_aside, step_bytes);
  for (const std::uint64_t at : std::views::reverse(*entries)) {
    TRY(layer.read_entry(at, [&](const Extent& extent, ByteView data) {
      return counts(extent.volume) ? step.add(extent, data) : Status{};
    }));
    if (layer.length() - at < step_bytes && at != entries->front()) continue;
    TRY(step.take());
    TRY(layer.cut_back(at));
  }
  return {};
}

}  // namespace tidemark::undo
