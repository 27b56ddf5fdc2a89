#include "undo/scrub.h"

#include <algorithm>

#include "store/block.h"

namespace tidemark::undo {
namespace {

constexpr std::size_t kPatchesAtOnce = 512;

bool is_sound(Rewind& reader, const Patchwork::Part& part) {
  if (part.patch->is_zeroes()) return true;
  Bytes data(part.extent.length, '\0');
  return insist([&] { return reader.read(*part.patch, data); }) &&
         !store::find_mark(part.extent.volume, part.extent.offset, data);
}

Status add_lost(Rewind& reader, std::uint64_t file, Extent rest, backlog::ExtentSet& lost) {
  while (rest.length != 0) {
    const auto parts = insist([&] { return reader.cover(rest, kPatchesAtOnce); });
    TRY(parts);
    for (const Patchwork::Part& part : *parts) {
      if (part.patch && part.patch->layer == file && !is_sound(reader, part)) lost.add(part.extent);
    }
    rest = {rest.volume, parts->back().extent.end(), rest.end() - parts->back().extent.end()};
  }
  return {};
}

auto list(Span& span, const Extent& extent) {
  std::optional<Index> cursor;
  return insist([&] { return span.list(cursor, extent, kPatchesAtOnce); });
}

}  // namespace

void Scrub::begin_pass() {
  end_layer_ = log_->contents().next_layer;
  next_ = 0;
  layers_ = {};
}

// The tidier may merge spans at any time, so each step looks its span up again.
std::shared_ptr<Span> Scrub::span_to_read() const {
  std::shared_ptr<Span> next;
  auto weigh = [&](const std::shared_ptr<Span>& span) {
    if (span->last() >= next_ && (!next || span->first() < next->first())) next = span;
  };
  std::uint64_t oldest = Hold::kNotBegun;
  for (const Held& hold : log_->contents().holds) {
    if (!hold->keeps_content()) continue;
    oldest = std::min(oldest, hold->layer());
    std::ranges::for_each(hold->overlays(), weigh);
  }
  std::ranges::for_each(log_->spans(oldest, end_layer_), weigh);
  return next;
}

bool Scrub::step() {
  const std::shared_ptr<Span> span = span_to_read();
  if (span) {
    const std::pair layers(span->first(), span->last());
    if (std::exchange(layers_, layers) != layers) place_ = {};
    const auto share = span->shares().lower_bound(place_.volume);
    if (share != span->shares().end() && place_ != backlog::kPastTheEnd) {
      read_some(span, share->first);
      return true;
    }
    next_ = span->last() + 1;
  }
  if (!found_.empty()) log_->suspect(std::exchange(found_, {}));
  return span && next_ != 0;
}

void Scrub::read_some(const std::shared_ptr<Span>& span, VolumeId volume) {
  const std::uint64_t offset = volume == place_.volume ? place_.offset : 0;
  const Extent rest{volume, offset, UINT64_MAX - offset};
  const auto parts = list(*span, rest);
  if (parts && !parts->empty()) {
    Rewind reader(log_, nullptr);
    reader.prefetch(*parts);
    for (const Patchwork::Part& part : *parts) {
      if (!is_sound(reader, part)) found_[part.patch->layer].add(part.extent);
    }
    place_ = backlog::end_of(parts->back().extent);
    return;
  }
  if (!parts) {
    std::erase_if(breaks_,
                  [&](const Break& one) { return one.span == span && one.rest.volume == volume; });
    breaks_.push_back({span, rest});
    log_->suspect({});
  }
  const auto next = span->shares().upper_bound(volume);
  place_ = next == span->shares().end() ? backlog::kPastTheEnd : backlog::Place{next->first};
}

Damage Scrub::damage_of(const Held& hold) {
  for (auto& [file, extents] : log_->take_suspects()) suspects_[file].absorb(std::move(extents));
  Spans spans = log_->spans(hold->layer());
  spans.insert(spans.end(), hold->overlays().begin(), hold->overlays().end());
  Damage damage;
  damage.has_broken_index = std::ranges::any_of(breaks_, [&](const Break& one) {
    return hold->has(one.rest.volume) && std::ranges::count(spans, one.span) > 0 &&
           !list(*one.span, one.rest);
  });
  Rewind reader(log_, hold);
  for (const auto& [file, extents] : suspects_) {
    auto has_it = [&](const auto& span) { return span->first() <= file && file <= span->last(); };
    if (std::ranges::none_of(spans, has_it)) continue;
    for (backlog::ExtentSet::Reader all(extents); const auto extent = all.next();) {
      if (hold->has(extent->volume) && !add_lost(reader, file, *extent, damage.lost)) {
        damage.has_broken_index = true;
      }
    }
  }
  return damage;
}

void Scrub::forget_suspects() {
  suspects_.clear();
  breaks_.clear();
}

}  // namespace tidemark::undo
