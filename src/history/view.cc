#include "history/view.h"

#include <cerrno>

#include "backlog/read_ahead.h"
#include "base/rules.h"
#include "config/quantity.h"
#include "history/layer.h"
#include "history/protocol.h"
#include "store/cut_cells.h"

namespace tidemark::history {

Status View::health() const {
  if (is_broken_) return std::unexpected(broken_because_);
  if (is_abandoned_) return fail("the view has ended");
  return {};
}

Status View::break_on_error(Status status) {
  if (!status && !is_broken_) {
    broken_because_ = status.error();
    is_broken_ = true;
  }
  return status;
}

Status View::before_apply(store::Image& image, std::span<const store::Record> records) {
  if (!health() || !rule_holds("save-for-views")) return {};
  const backlog::ExtentSet changed = changed_by(records);
  backlog::ExtentSet::Reader reader(changed, {needed_from_.first, needed_from_.second});
  std::vector<Extent> unsaved;
  while (const auto extent = reader.next()) {
    written_.add(*extent);
    for (const Patchwork::Part& part : patches_.cover(store::whole_cells(*extent))) {
      if (!part.patch) unsaved.push_back(part.extent);
    }
  }
  backlog::start_reading(image, unsaved, kAheadBytes);
  for (const Extent& extent : unsaved) {
    if (!break_on_error(save(image, extent))) break;
  }
  return {};
}

// Two extents may share a cell, which the first has saved.
Status View::save(store::Image& image, Extent extent) {
  for (const Patchwork::Part& part : patches_.cover(extent)) {
    if (part.patch) continue;
    TRY(read_pieces(image, part.extent,
                    [this](const Extent& piece, ByteView data) { return append(piece, data); }));
  }
  return {};
}

Status View::append(const Extent& extent, ByteView data) {
  TRY(health());
  if (used_bytes_ + data.size() > limits_.disk_bytes) {
    return std::unexpected(Error{fmt::format("it needs more disk than history.view_size ({})",
                                             config::format_size(limits_.disk_bytes)),
                                 ENOSPC});
  }
  if (patches_.memory_bytes() + written_.memory_bytes() > limits_.memory_bytes) {
    return fail("it needs more memory than history.view_memory ({})",
                config::format_size(limits_.memory_bytes));
  }
  if (!data.empty()) TRY(scratch_->write(used_bytes_, data));
  patches_.lay_over(extent, {.file = data.empty() ? nullptr : scratch_.get(), .at = used_bytes_});
  used_bytes_ += data.size();
  return {};
}

Result<Bytes> View::read(store::Image& image, const Extent& extent, store::OnBad on_bad) {
  TRY(health());
  const Extent wide = store::whole_cells(extent);
  Bytes out(wide.length, '\0');
  store::CutCells cut;
  for (const auto& [part, patch] : patches_.cover(wide)) {
    const auto slice = std::span(out).subspan(part.offset - wide.offset, part.length);
    Status read = patch ? patch->read(slice) : cut.read(image, part, slice, on_bad);
    const bool is_damaged = patch && !read && !is_disk_error(read);
    if (is_damaged) read.error().code = store::kBadBlock;
    if (is_damaged && on_bad == store::OnBad::kMark && store::whole_cells(part) == part) {
      store::fill_with_mark(part.volume, part.offset, slice);
    } else {
      TRY(read);
    }
  }
  TRY(cut.finish(wide, out, on_bad));  // A bad block may have been saved.
  if (wide == extent) return out;
  return out.substr(extent.offset - wide.offset, extent.length);
}

void View::prefetch(store::Image& image, std::span<const Extent> extents) const {
  std::vector<Extent> live;
  for (const Extent& extent : extents) {
    for (const auto& [part, patch] : patches_.cover(extent)) {
      if (!patch) {
        live.push_back(part);
      } else if (patch->file != nullptr) {
        patch->file->prefetch(
            {patch->at, std::max<std::uint64_t>(patch->piece_bytes, part.length)});
      }
    }
  }
  if (!live.empty()) image.prefetch(live);
}

Result<std::optional<Extent>> View::next_data(store::Image& image, Extent extent) {
  TRY(health());
  while (extent.length != 0) {
    const auto [part, patch] = patches_.cover(extent, 1).front();
    if (patch && patch->file != nullptr) return part;
    if (!patch) {
      auto run = image.next_data(part);
      if (!run || *run) return run;
    }
    extent = {extent.volume, part.end(), extent.end() - part.end()};
  }
  return std::nullopt;
}

Status View::fill_digests(store::Image& image, std::vector<store::DigestPage>& pages) {
  TRY(health());
  TRY(image.fill_digests(pages));
  for (store::DigestPage& page : pages) patches_.hide_in(page);
  return {};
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
    const bool is_in_scratch = patch && patch->file == scratch_.get();
    TRY(break_on_error(is_in_scratch ? scratch_->write(patch->at, slice) : append(part, slice)));
  }
  return {};
}

void View::go_back(OlderContent older) {
  older.patches.lay_under(patches_);
  patches_ = std::move(older.patches);
  history_files_ = std::move(older.files);
}

void View::forget_before(store::VolumeOffset place) {
  needed_from_ = std::max(needed_from_, place);
  patches_.erase_before(needed_from_);
  written_.take_before({needed_from_.first, needed_from_.second});
}

Status View::mend(store::Image& image, const Extent& extent, ByteView data) {
  TRY(health());
  if (store::VolumeOffset{extent.volume, extent.offset} < needed_from_) {
    return fail("the view no longer knows what has changed in that range");
  }
  for (const auto& [part, patch] : patches_.cover(extent)) {
    const bool is_changed = patch && rule_holds("mend-only-the-unchanged");
    if (is_changed && !history_files_.empty()) continue;  // The history has no exact extents.
    for (const Extent& gap : is_changed ? gaps_in(written_, part) : std::vector{part}) {
      TRY(image.mend(gap, data.substr(gap.offset - extent.offset, gap.length)));
    }
  }
  return image.sync();
}

}  // namespace tidemark::history
