#include "undo/view.h"

#include <cerrno>

#include "base/rules.h"
#include "config/quantity.h"
#include "store/cut_cells.h"
#include "undo/checked_scratch.h"
#include "undo/protocol.h"

namespace tidemark::undo {
namespace {

constexpr std::size_t kMostPatchesInLook = 512;  // Of each span.
constexpr std::size_t kMostPartsInJob = 4096;

// The shard's other copy may have what this one has lost of its old content.
Status as_bad_block(Error error, const Extent& extent, std::span<char> out, store::OnBad on_bad) {
  if (error.code != 0 && error.code != ENOENT) return std::unexpected(error);
  error.code = store::kBadBlock;
  if (on_bad == store::OnBad::kFail || store::whole_cells(extent) != extent) {
    return std::unexpected(error);
  }
  store::fill_with_mark(extent.volume, extent.offset, out);
  return {};
}

// An image as it will be after one change.
class Mended final : public store::Image {
 public:
  Mended(store::Image& below, const store::Change& change) : below_(below), change_(change) {}

  Status read(VolumeId volume, std::uint64_t offset, std::span<char> out) override {
    const Extent part = store::intersection({volume, offset, out.size()}, change_.extent);
    if (part.length < out.size()) TRY(below_.read_marking(volume, offset, out));
    change_.slice(part.offset, part.end()).data.copy(&out[part.offset - offset], part.length);
    return {};
  }
  Result<std::optional<Extent>> next_data(const Extent& extent) override { return extent; }

 private:
  store::Image& below_;
  store::Change change_;
};

}  // namespace

Status View::health() const {
  if (is_broken_) return std::unexpected(broken_because_);
  return hold_->health();
}

ViewLimits View::raise_limits(ViewLimits least) {
  most_disk_bytes_ = std::max(most_disk_bytes_.load(), least.disk_bytes);
  most_memory_bytes_ = std::max(most_memory_bytes_.load(), least.memory_bytes);
  return {most_disk_bytes_, most_memory_bytes_};
}

Status View::break_on_error(Status status) {
  if (!status && !is_broken_) {
    broken_because_ = status.error();
    is_broken_ = true;
  }
  return status;
}

Status View::check_memory() const {
  if (patches_.memory_bytes() + written_.memory_bytes() <= most_memory_bytes_) return {};
  return fail("it needs more memory than history.view_memory ({})",
              config::format_size(most_memory_bytes_));
}

Status View::before_apply(store::Image& /*image*/, std::span<const store::Record> records) {
  if (!health()) return {};
  const backlog::ExtentSet changed = changed_by(records);
  for (backlog::ExtentSet::Reader reader(changed); const auto extent = reader.next();) {
    written_.add(*extent);
  }
  std::ignore = break_on_error(check_memory());
  return {};
}

Error too_large(const ViewLimits& limits) {
  return {fmt::format("it needs more disk than history.view_size ({})",
                      config::format_size(limits.disk_bytes)),
          ENOSPC};
}

Status View::append(const Extent& extent, ByteView data) {
  if (scratch_bytes_ + data.size() > most_disk_bytes_)
    return std::unexpected(too_large({most_disk_bytes_}));
  TRY(check_memory());
  if (!scratch_) {
    auto file = make_scratch_();
    TRY(file);
    scratch_ = checked_scratch(std::move(*file));
  }
  if (!data.empty()) TRY(scratch_->write(scratch_bytes_, data));
  patches_.lay_over(extent,
                    {.file = data.empty() ? nullptr : scratch_.get(), .at = scratch_bytes_});
  scratch_bytes_ += data.size();
  return {};
}

Result<std::vector<Patchwork::Part>> View::cover(const Extent& extent, std::size_t most) {
  std::vector<Patchwork::Part> parts;
  for (const Patchwork::Part& own : patches_.cover(extent, most)) {
    const auto below = own.patch ? std::vector{own} : rewind_.cover(own.extent, most);
    TRY(below);
    parts.insert(parts.end(), below->begin(), below->end());
    if (parts.back().extent.end() < own.extent.end()) break;
  }
  return parts;
}

Result<Bytes> View::read(store::Image& image, const Extent& extent, store::OnBad on_bad) {
  TRY(health());
  const Extent wide = store::whole_cells(extent);
  Bytes out(wide.length, '\0');
  store::CutCells cut;
  auto parts = cover(wide);
  if (!parts) TRY(as_bad_block(std::exchange(parts, {}).error(), wide, out, on_bad));
  for (const auto& [part, patch] : *parts) {
    const auto slice = std::span(out).subspan(part.offset - wide.offset, part.length);
    if (!patch) {
      TRY(cut.read(image, part, slice, on_bad));
    } else if (const Status read = rewind_.read(*patch, slice); !read) {
      if (patch->file == nullptr) {
        Suspects block;
        block[patch->layer].add({part.volume, part.offset - patch->skip, patch->piece_bytes});
        log_->suspect(std::move(block));
      }
      TRY(as_bad_block(read.error(), part, slice, on_bad));
    }
  }
  TRY(cut.finish(wide, out, on_bad));  // A bad block may have been saved.
  if (wide == extent) return out;
  return out.substr(extent.offset - wide.offset, extent.length);
}

void View::prefetch(store::Image& image, std::span<const Extent> extents) {
  std::vector<Extent> live;
  for (const Extent& extent : extents) {
    const auto parts = cover(extent);
    if (!parts) continue;
    rewind_.prefetch(*parts);
    for (const auto& [part, patch] : *parts) {
      if (!patch) live.push_back(part);
    }
  }
  if (!live.empty()) image.prefetch(live);
}

// Each look goes into every span, so it takes more patches each time.
Result<View::DataRuns> View::data_runs(store::Image& image, const Extent& extent,
                                       std::size_t most) {
  TRY(health());
  DataRuns found{.end = extent.offset};
  auto add = [&](const Extent& run) {  // False if there is no room for it.
    const bool follows = !found.runs.empty() && found.runs.back().end() == run.offset;
    if (!follows && found.runs.size() == most) return false;
    if (!follows) found.runs.push_back({run.volume, run.offset, 0});
    found.runs.back().length += run.length;
    found.end = run.end();
    return true;
  };
  std::size_t seen = 0;
  for (std::size_t patches = 1; patches <= kMostPatchesInLook && found.end < extent.end();
       patches *= 2) {
    const auto parts = cover({extent.volume, found.end, extent.end() - found.end}, patches);
    TRY(parts);
    for (const auto& [part, patch] : *parts) {
      if (patch && !patch->is_zeroes() && !add(part)) return found;
      while (!patch && found.end < part.end()) {
        const auto live = image.next_data({part.volume, found.end, part.end() - found.end});
        TRY(live);
        if (!*live) break;
        if (!add(**live) || ++seen >= kMostPartsInJob) return found;
      }
      found.end = part.end();
      if (++seen >= kMostPartsInJob) return found;
    }
  }
  return found;
}

Status View::fill_digests(store::Image& image, std::vector<store::DigestPage>& pages) {
  TRY(health());
  TRY(image.fill_digests(pages));
  Status listed;
  auto first_patch = [&](Extent rest) -> std::optional<store::Cover::Part> {
    while (rest.length != 0) {
      const auto parts = cover(rest, 1);
      if (!parts) listed = std::unexpected(parts.error());
      if (!parts) break;
      for (const auto& [part, patch] : *parts) {
        if (patch) return store::Cover::Part{part, patch->is_zeroes()};
        rest = {rest.volume, part.end(), rest.end() - part.end()};
      }
    }
    return std::nullopt;
  };
  for (store::DigestPage& page : pages) store::Cover(page, first_patch).lay_over(page);
  return listed;
}

Status View::write(store::Image& image, const Extent& extent, ByteView data) {
  TRY(health());
  for (const std::uint64_t edge : {extent.offset, extent.end()}) {
    if (edge % store::kMarkCellBytes == 0) continue;
    // The rest of a mark's cell would pass for data.
    TRY(read(image, {extent.volume, edge, 1}, store::OnBad::kFail));
  }
  if (data.empty()) return break_on_error(append(extent, {}));
  for (const auto& [part, patch] : patches_.cover(extent)) {
    const ByteView slice = data.substr(part.offset - extent.offset, part.length);
    const bool is_in_scratch = patch && scratch_ && patch->file == scratch_.get();
    TRY(break_on_error(is_in_scratch ? scratch_->write(patch->at, slice) : append(part, slice)));
  }
  return {};
}

// What cannot be read has no content to keep.
Status View::freeze(store::Image& image, const Extent& extent) {
  const Extent cells = store::whole_cells(extent);
  const auto content = read(image, cells);
  if (content || content.error().code != store::kBadBlock) {
    return break_on_error(content ? write(image, cells, *content)
                                  : std::unexpected(content.error()));
  }
  if (cells.length <= store::kMarkCellBytes) return {};
  const std::uint64_t half = cells.length / store::kMarkCellBytes / 2 * store::kMarkCellBytes;
  TRY(freeze(image, {cells.volume, cells.offset, half}));
  return freeze(image, {cells.volume, cells.offset + half, cells.length - half});
}

void View::go_back(OlderContent older) {
  patches_ = std::move(older.patches);
  kept_files_ = std::move(older.files);
}

Status View::mend(store::Image& image, const Extent& extent, ByteView data, Recorder& recorder) {
  TRY(health());
  const bool spares = rule_holds("mend-only-the-unchanged");
  for (const Extent& gap : spares ? gaps_in(written_, extent) : std::vector{extent}) {
    const store::Change change = store::Change{extent, data}.slice(gap.offset, gap.end());
    Mended mended(image, change);
    const Extent cells = store::whole_cells(gap);
    TRY(recorder.before_repair(hold_->lsn(), mended, {&cells, 1}));
    TRY(image.mend(gap, change.data));
  }
  return image.sync();
}

}  // namespace tidemark::undo
