#include "rejoin/overwritten.h"

namespace tidemark::rejoin {
namespace {

constexpr std::uint64_t kStepBytes = 1 * kMiB;

ship::proto::Layout layout_of(const ship::proto::Volume& volume) {
  ship::proto::Layout layout;
  *layout.add_volumes() = volume;
  return layout;
}

}  // namespace

// The applier's own image would lack what is only in the journal, so these are read through the
// store. Each question lies within one of them.
class Overwritten::Steps final : public store::Image {
 public:
  void add(const Extent& step, Bytes data) {
    bytes += data.size();
    if (!data.empty()) data_[step.offset] = std::move(data);
    extents.push_back(step);
  }

  Status read(VolumeId, std::uint64_t offset, std::span<char> out) override {
    const auto& [begin, data] = *std::prev(data_.upper_bound(offset));
    data.copy(out.data(), out.size(), offset - begin);
    return {};
  }

  Result<std::optional<Extent>> next_data(const Extent& extent) override {
    const auto after = data_.upper_bound(extent.offset);
    if (after == data_.begin()) return std::nullopt;
    const auto& [begin, data] = *std::prev(after);
    return extent.offset < begin + data.size() ? std::optional(extent) : std::nullopt;
  }

  std::vector<Extent> extents;  // They do not overlap.
  std::uint64_t bytes = 0;

 private:
  std::map<std::uint64_t, Bytes> data_;  // By offset. A hole has none.
};

Overwritten::Overwritten(env::Disk& disk, store::Store& store, const std::string& shard_folder,
                         std::uint64_t epoch, const ship::proto::Volume& volume,
                         std::uint64_t spare_bytes)
    : disk_(disk),
      store_(store),
      shard_folder_(shard_folder),
      spare_bytes_(spare_bytes),
      files_(std::make_shared<SetAside>(disk, folder_of(shard_folder, epoch, volume), store,
                                        layout_of(volume), layout_of(volume))),
      unsaved_(std::make_shared<Steps>()) {}

std::string Overwritten::folder_of(const std::string& shard_folder, std::uint64_t epoch,
                                   const ship::proto::Volume& volume) {
  return fmt::format("{}-rolled-back-{}", SetAside::folder_of(shard_folder, epoch),
                     volume.restores().rbegin()->from());
}

void Overwritten::keep(Extent extent, Callback<Status> done) {
  if (extent.length == 0) return done({});
  auto on_runs = [this, extent,
                  done = std::move(done)](const Result<std::vector<Extent>>& runs) mutable {
    if (!runs) return done(std::unexpected(runs.error()));
    Extent step = extent;
    step.length = (runs->empty() ? extent.end() : runs->front().offset) - extent.offset;
    if (step.length != 0) return add(step, {}, extent, std::move(done));
    step.length = std::min(runs->front().length, kStepBytes);
    auto on_read = [this, step, extent, done = std::move(done)](Result<Bytes> data) mutable {
      data ? add(step, std::move(*data), extent, std::move(done))
           : done(std::unexpected(data.error()));
    };
    store_.read(step, lifetime_.guard(std::move(on_read)), store::OnBad::kMark);
  };
  store_.data_runs(extent, 1, lifetime_.guard(std::move(on_runs)));
}

void Overwritten::add(const Extent& step, Bytes data, const Extent& all, Callback<Status> done) {
  unsaved_->add(step, std::move(data));
  auto go_on = [this, rest = Extent{all.volume, step.end(), all.length - step.length},
                done = std::move(done)](const Status& saved) mutable {
    saved ? keep(rest, std::move(done)) : done(saved);
  };
  waiting_.emplace_back(lifetime_.guard(std::move(go_on)));
  save();
}

void Overwritten::save() {
  if (waiting_.empty() || std::exchange(is_saving_, true)) return;
  const auto saved = std::make_shared<Status>();
  auto work = [&disk = disk_, folder = shard_folder_, spare = spare_bytes_, files = files_, saved,
               steps = std::exchange(unsaved_, std::make_shared<Steps>())](store::Image&) {
    *saved = disk.free_bytes(folder).value_or(UINT64_MAX) < spare + steps->bytes
                 ? fail("its disk has no room to set aside what the rollback overwrites: free some")
                 : files->keep(*steps, steps->extents);
  };
  auto on_saved = [this, saved, waiting = std::exchange(waiting_, {})]() mutable {
    is_saving_ = false;
    save();
    for (Callback<Status>& done : waiting) done(*saved);
  };
  store_.run_between_steps(std::move(work), lifetime_.guard(std::move(on_saved)));
}

}  // namespace tidemark::rejoin
