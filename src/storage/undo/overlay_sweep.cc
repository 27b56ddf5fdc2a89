#include "undo/overlay_sweep.h"

#include <algorithm>

namespace tidemark::undo {
namespace {

constexpr std::size_t kPatchesInStep = 256;

}  // namespace

void OverlaySweep::plan(std::vector<Held> holds) {
  std::erase_if(
      holds, [](const Held& hold) { return hold->overlays().empty() || hold->terms().only_lists; });
  decltype(tops_) tops;
  std::map<std::uint64_t, std::shared_ptr<Span>> overlays;
  for (const Held& hold : holds) {
    tops[hold->overlays().back()->first()].merge(std::set(hold->terms().volumes));
  }
  if (std::exchange(tops_, tops) == tops) return;
  holds_ = std::move(holds);
  for (const Held& hold : holds_) {
    for (const auto& overlay : hold->overlays()) overlays[overlay->first()] = overlay;
  }
  work_.clear();
  for (const auto& [number, overlay] : overlays) {
    for (const auto& [volume, share] : overlay->shares()) {
      if (tops[number].contains(volume) || overlay->content_bytes(volume) == 0) continue;
      work_.push_back({overlay, {volume, 0, UINT64_MAX}});
    }
  }
}

// A hold that rests on another reader's top reads no more of it than that one does.
void OverlaySweep::find_readers(const Work& work) {
  const auto is_top = [&](const std::shared_ptr<Span>& overlay) {
    const auto top = tops_.find(overlay->first());
    return top != tops_.end() && top->second.contains(work.rest.volume);
  };
  readers_.clear();
  std::set<std::uint64_t> nearest;
  for (const Held& hold : holds_) {
    const Spans& chain = hold->overlays();
    const auto place = std::ranges::find(chain, work.overlay->first(), &Span::first);
    const auto top = std::find_if(place, chain.end(), is_top);
    if (top == chain.end() || !nearest.insert((*top)->first()).second) continue;
    readers_.emplace_back().set({place + 1, top + 1});
  }
}

// In doubt it is: an extent is one block, and so has only a few parts.
Result<bool> OverlaySweep::is_read(const Extent& extent) {
  for (SpanReader& reader : readers_) {
    const auto parts = reader.cover(extent, kPatchesInStep);
    TRY(parts);
    const auto is_hidden = [](const Patchwork::Part& part) { return part.patch.has_value(); };
    if (parts->back().extent.end() < extent.end() || !std::ranges::all_of(*parts, is_hidden)) {
      return true;
    }
  }
  return false;
}

Status OverlaySweep::sweep_some(Work& work) {
  if (work.rest.offset == 0) find_readers(work);
  SpanReader own;
  own.set({work.overlay});
  const auto parts = own.cover(work.rest, kPatchesInStep);
  TRY(parts);
  std::vector<env::Range> holes;
  for (const auto& [extent, patch] : *parts) {
    if (!patch || patch->is_zeroes()) continue;
    const auto is_needed = is_read(extent);
    TRY(is_needed);
    if (*is_needed) {
      work.kept_bytes += extent.length;
    } else if (!holes.empty() && holes.back().offset + holes.back().length == patch->at) {
      holes.back().length += extent.length;
    } else {
      holes.push_back({patch->at, extent.length});
    }
  }
  const auto file =
      folder_.disk.open(folder_.layer(work.overlay->first()), env::OpenMode::kExisting);
  TRY(file);
  for (const env::Range& hole : holes) TRY((*file)->zero(hole));
  const std::uint64_t end = parts->back().extent.end();
  work.rest = {work.rest.volume, end, work.rest.end() - end};
  if (work.rest.length == 0) count_anew(work);
  return {};
}

// After a start, each hold has its own object for one overlay.
void OverlaySweep::count_anew(const Work& work) const {
  for (const Held& hold : holds_) {
    const auto own = std::ranges::find(hold->overlays(), work.overlay->first(), &Span::first);
    if (own != hold->overlays().end()) (*own)->shrink(work.rest.volume, work.kept_bytes);
  }
}

// The next plan sweeps what a failure leaves.
Status OverlaySweep::step() {
  Status swept = sweep_some(work_.back());
  if (!swept || work_.back().rest.length == 0) {
    work_.pop_back();
    readers_.clear();
  }
  return swept;
}

}  // namespace tidemark::undo
