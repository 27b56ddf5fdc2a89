#include "store/extent_map.h"

#include <optional>

#include "store/record_format.h"

namespace tidemark::store {
namespace {

bool changes_a_volume(const Record& record) {
  return record.kind != RecordKind::kNote && record.extent.length != 0;
}

}  // namespace

ExtentMap::Span ExtentMap::Span::without_first(std::uint64_t bytes) const {
  Span rest = *this;
  rest.length -= bytes;
  if (!is_zero) rest.at += bytes;
  return rest;
}

Piece ExtentMap::Span::piece(const Extent& extent) const {
  return {extent, is_zero ? Piece::Source::kZero : Piece::Source::kJournal, Lsn{at}};
}

void ExtentMap::add(const Record& record) {
  if (!changes_a_volume(record)) return;
  const Extent& extent = record.extent;
  const VolumeOffset end{extent.volume, extent.end()};
  auto next = first_reaching(spans_, extent);
  if (starts_before_end(spans_, next, extent)) {
    const auto after = spans_.lower_bound(end);
    const auto last = std::prev(after);
    std::optional<Span> rest;
    if (const Extent old = extent_of(*last); old.end() > extent.end()) {
      rest = last->second.without_first(extent.end() - old.offset);
    }
    if (const Extent old = extent_of(*next); old.offset < extent.offset) {
      next->second.length = extent.offset - old.offset;
      ++next;
    }
    next = spans_.erase(next, after);
    if (rest) next = spans_.insert(next, {end, *rest});
  }
  Span span{.length = extent.length};
  span.is_zero = record.kind == RecordKind::kZero;
  span.at = std::to_underlying(record.begin) + (span.is_zero ? 0 : sizeof(Header));
  spans_.insert(next, {{extent.volume, extent.offset}, span});
}

void ExtentMap::remove(const Record& record) {
  if (!changes_a_volume(record)) return;
  auto entry = spans_.lower_bound({record.extent.volume, record.extent.offset});
  while (starts_before_end(spans_, entry, record.extent)) {
    entry = Lsn{entry->second.at} < record.end ? spans_.erase(entry) : std::next(entry);
  }
}

void ExtentMap::cover(const Extent& extent, absl::FunctionRef<bool(const Piece&)> visit) const {
  if (extent.length == 0) return;
  std::uint64_t done = extent.offset;
  for (auto entry = first_reaching(spans_, extent); starts_before_end(spans_, entry, extent);
       ++entry) {
    const Extent whole = extent_of(*entry);
    const Extent part = intersection(whole, extent);
    if (done < part.offset && !visit({{extent.volume, done, part.offset - done}})) return;
    if (!visit(entry->second.without_first(part.offset - whole.offset).piece(part))) return;
    done = part.end();
  }
  if (done < extent.end()) visit({{extent.volume, done, extent.end() - done}});
}

std::vector<Piece> ExtentMap::pieces() const {
  std::vector<Piece> all;
  all.reserve(spans_.size());
  for (const auto& entry : spans_) all.push_back(entry.second.piece(extent_of(entry)));
  return all;
}

}  // namespace tidemark::store
