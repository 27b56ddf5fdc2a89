#include "undo/rewind.h"

#include <algorithm>
#include <cerrno>

namespace tidemark::undo {
namespace {

constexpr std::size_t kMostOpenFiles = 64;
constexpr std::size_t kPatchesAtOnce = 1024;

Status check_has(const Hold& hold, VolumeId volume) {
  if (const Status health = hold.health(); !health) {
    return std::unexpected(Error{health.error().message, EIO});
  }
  if (hold.has(volume)) return {};
  return std::unexpected(Error{"nothing was kept of that volume for that cut", EPERM});
}

}  // namespace

Result<std::vector<Patchwork::Part>> Rewind::cover(const Extent& extent, std::size_t most) {
  if (const std::uint64_t version = log_->version(); std::exchange(version_, version) != version) {
    Spans spans = log_->spans(hold_->layer());
    spans.insert(spans.end(), hold_->overlays().begin(), hold_->overlays().end());
    since_.set(spans);
  }
  // Only now: spans are thinned once the hold has ended.
  TRY(check_has(*hold_, extent.volume));
  return since_.cover(extent, most);
}

Result<env::File*> Rewind::file_of(const Patch& patch) {
  if (!files_.contains(patch.layer)) {
    if (files_.size() == kMostOpenFiles) files_.erase(std::prev(files_.end()));
    const UndoFolder folder =
        patch.layer >= kFirstOverlay ? log_->folder().of_overlays() : log_->folder();
    auto file = folder.disk.open(folder.layer(patch.layer), env::OpenMode::kExisting);
    TRY(file);
    files_[patch.layer] = std::move(*file);
  }
  return files_.at(patch.layer).get();
}

Status Rewind::read(Patch patch, std::span<char> out) {
  if (!patch.is_zeroes() && patch.file == nullptr) {
    const auto file = file_of(patch);
    TRY(file);
    patch.file = *file;
  }
  return patch.read(out);
}

void Rewind::prefetch(std::span<const Patchwork::Part> parts) {
  std::vector<Patch> runs;
  for (const auto& [extent, patch] : parts) {
    if (!patch || patch->is_zeroes()) continue;
    const bool follows = !runs.empty() && runs.back().layer == patch->layer &&
                         runs.back().file == patch->file &&
                         runs.back().at + runs.back().length == patch->at;
    if (!follows) runs.emplace_back(*patch).length = 0;
    runs.back().length += std::max<std::uint64_t>(patch->piece_bytes, extent.length);
  }
  for (const Patch& run : runs) {
    const auto file = run.file != nullptr ? run.file : file_of(run);
    if (file) (*file)->prefetch({run.at, run.length});
  }
}

Status Rewind::replay(PieceVisitor visit) {
  Bytes data;
  for (const VolumeId volume : hold_->terms().volumes) {
    for (std::uint64_t at = 0; at != UINT64_MAX;) {
      const auto parts = cover({volume, at, UINT64_MAX - at}, kPatchesAtOnce);
      TRY(parts);
      prefetch(*parts);
      for (const auto& [extent, patch] : *parts) {
        at = extent.end();
        if (!patch) continue;
        data.resize(patch->is_zeroes() ? 0 : extent.length);
        TRY(read(*patch, data));
        TRY(visit(extent, data));
      }
    }
  }
  return {};
}

Result<std::vector<Extent>> Rewind::changed_since(const Hold& earlier, Extent extent,
                                                  std::size_t most) {
  // A regained snapshot may rest on a later moment than the other's.
  Spans between = log_->spans(std::min(earlier.layer(), hold_->layer()),
                              std::max(earlier.layer(), hold_->layer()));
  std::ranges::set_symmetric_difference(earlier.overlays(), hold_->overlays(),
                                        std::back_inserter(between), std::greater(), &Span::first,
                                        &Span::first);
  before_.set(between);
  for (const Hold* hold : {&earlier, hold_.get()}) TRY(check_has(*hold, extent.volume));
  std::vector<Extent> changed;
  while (extent.length != 0) {
    const auto parts = before_.cover(extent, kPatchesAtOnce);
    TRY(parts);
    for (const auto& [part, patch] : *parts) {
      extent = {extent.volume, part.end(), extent.end() - part.end()};
      if (!patch) continue;
      if (!changed.empty() && changed.back().end() == part.offset) {
        changed.back().length += part.length;
      } else if (changed.size() < most) {
        changed.push_back(part);
      } else {
        return changed;
      }
    }
  }
  return changed;
}

}  // namespace tidemark::undo
