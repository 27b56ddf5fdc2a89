#include "backlog/extent_set.h"

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <queue>

#include "backlog/varint.h"

namespace tidemark::backlog {
namespace {

constexpr std::size_t kMaxLeafBytes = 768;
constexpr std::size_t kLeafGrowthBytes = 32;
constexpr std::uint64_t kLeafOverheadBytes = 96;  // The tree node and two allocator headers.
constexpr std::uint64_t kInsertCostInCopies = 24;
constexpr std::size_t kSampledLeaves = 512;

// Room for two extents.
class ShortCode {
 public:
  void push_back(char byte) { bytes_[size_++] = byte; }
  void put(std::uint64_t previous_end, const Extent& extent) {
    put_varint(*this, pack_size(extent.offset - previous_end));
    put_varint(*this, pack_size(extent.length));
  }
  ByteView view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, 40> bytes_{};
  std::size_t size_ = 0;
};

// Stands on one extent of a leaf, whose code is [begin, end).
struct Scan {
  const std::vector<char>& code;
  Extent extent;
  std::size_t end = 0;
  std::size_t begin = 0;
  std::uint64_t previous_end = 0;

  bool next() {
    begin = end;
    previous_end = extent.end();
    if (end == code.size()) return false;
    const char* at = code.data() + end;
    const char* stop = code.data() + code.size();
    extent.offset = previous_end + unpack_size(get_varint(at, stop));
    extent.length = unpack_size(get_varint(at, stop));
    end = static_cast<std::size_t>(at - code.data());
    return true;
  }
  // Moves on to the first extent that ends at or after `offset`.
  bool seek(std::uint64_t offset) {
    while (next()) {
      if (extent.end() >= offset) return true;
    }
    return false;
  }
};

Extent hull(const Extent& a, const Extent& b) {
  const auto offset = std::min(a.offset, b.offset);
  return {a.volume, offset, std::max(a.end(), b.end()) - offset};
}

// Joins `next`, which begins no earlier, to `run` if at most `max_gap` lies between them.
bool join(Extent& run, const Extent& next, std::uint64_t max_gap = 0) {
  if (run.volume != next.volume || next.offset > run.end() + max_gap) return false;
  run = hull(run, next);
  return true;
}

}  // namespace

// Yields a set's extents in order, and frees its leaves on the way.
class ExtentSet::Drain {
 public:
  explicit Drain(ExtentSet set) : set_(std::move(set)) {}
  const Extent* peek() {
    if (at_ == leaf_.size()) {
      if (set_.empty()) return nullptr;
      leaf_ = set_.pop_leaf();
      at_ = 0;
    }
    return &leaf_[at_];
  }
  Extent pop() { return leaf_[at_++]; }

 private:
  ExtentSet set_;
  std::vector<Extent> leaf_;
  std::size_t at_ = 0;
};

ExtentSet::Reader::Reader(const ExtentSet& set, Place from)
    : leaf_(set.leaves_.upper_bound(from)), last_(set.leaves_.end()), from_(from) {}

std::optional<Extent> ExtentSet::Reader::next() {
  for (; leaf_ != last_; ++leaf_, at_ = 0, previous_end_ = 0) {
    const auto volume = leaf_->end.volume;
    const auto from = volume == from_.volume ? from_.offset : 0;
    Scan scan{leaf_->code, {volume, previous_end_, 0}, at_};
    if (!scan.seek(from + 1)) continue;
    at_ = scan.end;
    previous_end_ = scan.extent.end();
    const auto offset = std::max(from, scan.extent.offset);
    return Extent{volume, offset, previous_end_ - offset};
  }
  return std::nullopt;
}

std::uint64_t ExtentSet::memory_bytes() const {
  return capacity_ + leaves_.size() * kLeafOverheadBytes;
}

void ExtentSet::add(Extent extent) {
  if (extent.length == 0) return;
  if (empty() || leaves_.rbegin()->end < begin_of(extent)) return append(extent);
  const auto in_volume = [&](Leaves::iterator leaf) {
    return leaf != leaves_.end() && leaf->end.volume == extent.volume;
  };
  auto leaf = leaves_.lower_bound(begin_of(extent));
  if (!in_volume(leaf)) {
    const bool extends_volume = leaf != leaves_.begin() && in_volume(std::prev(leaf));
    leaf = extends_volume ? std::prev(leaf) : leaves_.insert(leaf, Leaf{end_of(extent), {}});
  }
  while (leaf->end < end_of(extent) && in_volume(std::next(leaf))) cut_tail(leaf++, extent);
  splice(leaf, extent);
}

// `extent` lies beyond all others, and touches none.
void ExtentSet::append(const Extent& extent) {
  if (empty() || leaves_.rbegin()->end.volume != extent.volume ||
      leaves_.rbegin()->code.size() > kMaxLeafBytes - 2 * kLeafGrowthBytes) {
    leaves_.insert(leaves_.end(), Leaf{end_of(extent), {}});
  }
  const Leaf& leaf = *leaves_.rbegin();
  ShortCode code;
  code.put(leaf.code.empty() ? 0 : leaf.end.offset, extent);
  replace_code(leaf, leaf.code.size(), leaf.code.size(), code.view());
  leaf.end = end_of(extent);
  ++count_;
  bytes_ += extent.length;
}

// Moves the leaf's extents that touch `extent`, which runs past its end, into `extent`.
void ExtentSet::cut_tail(Leaves::iterator leaf, Extent& extent) {
  Scan scan{leaf->code, {extent.volume}};
  scan.seek(extent.offset);
  const auto kept_bytes = scan.begin;
  const auto kept_end = scan.previous_end;
  extent = hull(extent, scan.extent);
  do {
    --count_;
    bytes_ -= scan.extent.length;
  } while (scan.next());
  if (kept_bytes == 0) return erase(leaf);
  leaf->code.resize(kept_bytes);
  leaf->end.offset = kept_end;
}

// Adds an extent that touches no other leaf.
void ExtentSet::splice(Leaves::iterator leaf, Extent extent) {
  Scan scan{leaf->code, {extent.volume}};
  bool more = scan.seek(extent.offset);
  const auto from = scan.begin;
  const auto previous_end = scan.previous_end;
  for (; more && scan.extent.offset <= extent.end(); more = scan.next()) {
    extent = hull(extent, scan.extent);
    --count_;
    bytes_ -= scan.extent.length;
  }
  ShortCode code;
  code.put(previous_end, extent);
  if (more) {
    code.put(extent.end(), scan.extent);
  } else {
    leaf->end = end_of(extent);
  }
  replace_code(*leaf, from, scan.end, code.view());
  ++count_;
  bytes_ += extent.length;
  if (leaf->code.size() > kMaxLeafBytes) split(leaf);
}

void ExtentSet::split(Leaves::iterator leaf) {
  const auto old = std::exchange(leaf->code, {});
  capacity_ -= old.capacity();
  Scan scan{old, {leaf->end.volume}};
  while (scan.begin < old.size() / 2) scan.next();
  const auto left = leaves_.insert(leaf, Leaf{{leaf->end.volume, scan.previous_end}, {}});
  replace_code(*left, 0, 0, {old.data(), scan.begin});
  ShortCode first;
  first.put(0, scan.extent);
  replace_code(*leaf, 0, 0,
               Bytes(first.view()).append(old.data() + scan.end, old.size() - scan.end));
}

void ExtentSet::replace_code(const Leaf& leaf, std::size_t from, std::size_t to, ByteView code) {
  auto& bytes = leaf.code;
  const auto size = bytes.size() - (to - from) + code.size();
  capacity_ -= bytes.capacity();
  if (size > bytes.capacity()) bytes.reserve((size / kLeafGrowthBytes + 1) * kLeafGrowthBytes);
  capacity_ += bytes.capacity();
  const auto at = [&](std::size_t index) { return bytes.begin() + static_cast<long>(index); };
  bytes.insert(bytes.erase(at(from), at(to)), code.begin(), code.end());
}

void ExtentSet::erase(Leaves::iterator leaf) {
  capacity_ -= leaf->code.capacity();
  leaves_.erase(leaf);
}

std::vector<Extent> ExtentSet::pop_leaf() {
  const auto leaf = leaves_.begin();
  std::vector<Extent> extents;
  extents.reserve(leaf->code.size() / 2);
  for (Scan scan{leaf->code, {leaf->end.volume}}; scan.next();) {
    extents.push_back(scan.extent);
    bytes_ -= scan.extent.length;
  }
  count_ -= extents.size();
  erase(leaf);
  return extents;
}

void ExtentSet::absorb(ExtentSet other) {
  if (other.count_ > count_) std::swap(*this, other);
  const bool few = other.count_ * kInsertCostInCopies <= count_;
  Drain theirs(std::move(other));
  if (few) {
    while (theirs.peek() != nullptr) add(theirs.pop());
    return;
  }
  Drain ours(take_all());
  std::optional<Extent> run;
  while (true) {
    const Extent* a = ours.peek();
    const Extent* b = theirs.peek();
    if (a == nullptr && b == nullptr) break;
    const Extent next = b == nullptr || (a != nullptr && *a < *b) ? ours.pop() : theirs.pop();
    if (run && join(*run, next)) continue;
    if (run) append(*run);
    run = next;
  }
  if (run) append(*run);
}

ExtentSet ExtentSet::take_before(Place place) {
  ExtentSet taken;
  while (!empty() && leaves_.begin()->end <= place) {
    for (const Extent& extent : pop_leaf()) taken.append(extent);
  }
  if (empty() || leaves_.begin()->end.volume != place.volume) return taken;

  const Leaf& leaf = *leaves_.begin();
  Scan scan{leaf.code, {place.volume}};
  const auto take = [&](const Extent& extent) {
    taken.append(extent);
    bytes_ -= extent.length;
  };
  for (scan.next(); scan.extent.end() <= place.offset; scan.next()) {
    take(scan.extent);
    --count_;
  }
  Extent first = scan.extent;
  if (first.offset < place.offset) {
    take({first.volume, first.offset, place.offset - first.offset});
    first = {first.volume, place.offset, first.end() - place.offset};
  }
  ShortCode code;
  code.put(0, first);
  replace_code(leaf, 0, scan.end, code.view());
  return taken;
}

Grain ExtentSet::coarsen(std::uint64_t limit) {
  Grain grain;
  for (const std::uint64_t granule : {1, 512, 4096}) {  // The first pass only packs the leaves.
    if (memory_bytes() <= limit) break;
    grain.granule = granule;
    widen(grain);
  }
  while (memory_bytes() > limit) {
    const auto before = count_;
    const double excess = 1 - static_cast<double>(limit) / static_cast<double>(memory_bytes());
    grain.max_gap =
        gap_that_joins(static_cast<std::uint64_t>((excess + 0.01) * static_cast<double>(count_)));
    widen({.max_gap = grain.max_gap});
    if (count_ == before) break;
  }
  return grain;
}

Grain ExtentSet::grain_for(std::uint64_t limit) const {
  ExtentSet sample;
  const std::size_t stride = leaves_.size() / kSampledLeaves + 1;
  std::uint64_t sampled_bytes = 0;
  std::size_t index = 0;
  for (const Leaf& leaf : leaves_) {
    if (index++ % stride != 0) continue;
    for (Scan scan{leaf.code, {leaf.end.volume}}; scan.next();) sample.add(scan.extent);
    sampled_bytes += leaf.code.capacity() + kLeafOverheadBytes;
  }
  return sample.coarsen(limit * sampled_bytes / std::max<std::uint64_t>(memory_bytes(), 1));
}

void ExtentSet::widen(Grain grain) {
  const auto [granule, max_gap] = grain;
  Drain old(take_all());
  while (old.peek() != nullptr) {
    Extent run = old.pop();
    run = hull(run, {run.volume, run.offset & ~(granule - 1), 0});
    while (old.peek() != nullptr && old.peek()->volume == run.volume) {
      const auto rounded_end = (run.end() + granule - 1) & ~(granule - 1);
      if ((old.peek()->offset & ~(granule - 1)) > rounded_end + max_gap) {
        run.length = rounded_end - run.offset;
        break;
      }
      run = hull(run, old.pop());
    }
    append(run);
  }
}

// The smallest gap, to within an eighth, such that more than `extents` gaps are no wider.
std::uint64_t ExtentSet::gap_that_joins(std::uint64_t extents) const {
  constexpr int kSteps = 16;
  std::vector<std::uint64_t> histogram(std::size_t{64} * kSteps);
  Extent last;
  for (Reader reader(*this); const auto extent = reader.next();) {
    const Extent before = std::exchange(last, *extent);
    if (before.length == 0 || before.volume != last.volume) continue;
    const auto gap = last.offset - before.end();
    const auto shift = static_cast<std::uint64_t>(std::bit_width(gap / kSteps));
    ++histogram[shift * kSteps + (gap >> shift)];
  }
  std::uint64_t joined = 0;
  for (std::uint64_t bucket = 0; bucket < histogram.size(); ++bucket) {
    joined += histogram[bucket];
    if (joined > extents) return ((bucket % kSteps + 1) << (bucket / kSteps)) - 1;
  }
  return kMaxOffset;
}

ExtentSet unite(std::vector<ExtentSet> sets) {
  std::multimap<std::uint64_t, ExtentSet> by_count;
  for (auto& set : sets) by_count.emplace(set.count(), set.take_all());
  const auto pop = [&] { return by_count.extract(by_count.begin()).mapped().take_all(); };
  while (by_count.size() > 1) {
    ExtentSet set = pop();
    set.absorb(pop());
    const auto count = set.count();
    by_count.emplace(count, std::move(set));
  }
  return by_count.empty() ? ExtentSet{} : pop();
}

std::vector<Extent> list_union(const std::vector<const ExtentSet*>& sets, Place from,
                               std::size_t max_extents) {
  using Head = std::pair<Extent, std::size_t>;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  std::vector<ExtentSet::Reader> readers;
  const auto advance = [&](std::size_t index) {
    if (const auto extent = readers[index].next()) heads.emplace(*extent, index);
  };
  for (const ExtentSet* set : sets) {
    readers.emplace_back(*set, from);
    advance(readers.size() - 1);
  }
  std::vector<Extent> extents;
  while (!heads.empty()) {
    const auto [extent, index] = heads.top();
    if (extents.empty() || !join(extents.back(), extent)) {
      if (extents.size() == max_extents) break;
      extents.push_back(extent);
    }
    heads.pop();
    advance(index);
  }
  return extents;
}

}  // namespace tidemark::backlog
