#include "history/view.h"

#include <cerrno>

#include "base/rules.h"
#include "config/quantity.h"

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
  while (const auto extent = reader.next()) {
    if (!break_on_error(save(image, *extent))) break;
  }
  return {};
}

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
  if (patches_.memory_bytes() > limits_.memory_bytes) {
    return fail("it needs more memory than history.view_memory ({})",
                config::format_size(limits_.memory_bytes));
  }
  if (!data.empty()) TRY(scratch_->write(used_bytes_, data));
  patches_.lay_over(extent, {.file = data.empty() ? nullptr : scratch_.get(), .at = used_bytes_});
  used_bytes_ += data.size();
  return {};
}

Result<Bytes> View::read(store::Image& image, const Extent& extent) {
  TRY(health());
  Bytes out(extent.length, '\0');
  for (const auto& [part, patch] : patches_.cover(extent)) {
    const auto slice = std::span(out).subspan(part.offset - extent.offset, part.length);
    TRY(patch ? patch->read(slice) : image.read(part.volume, part.offset, slice));
  }
  return out;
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

Status View::write(const Extent& extent, ByteView data) {
  TRY(health());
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
}

Status View::mend(store::Image& image, const Extent& extent, ByteView data) {
  TRY(health());
  if (store::VolumeOffset{extent.volume, extent.offset} < needed_from_) {
    return fail("the view no longer knows what has changed in that range");
  }
  for (const auto& [part, patch] : patches_.cover(extent)) {
    if (patch && rule_holds("mend-only-the-unchanged")) continue;
    TRY(image.mend(part, data.substr(part.offset - extent.offset, part.length)));
  }
  return image.sync();
}

}  // namespace tidemark::history
