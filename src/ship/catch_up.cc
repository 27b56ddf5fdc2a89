#include "ship/catch_up.h"

#include <algorithm>
#include <map>

#include "store/block.h"
#include "store/cut_cells.h"

namespace tidemark::ship {
namespace {

using backlog::Place;
using Hashes = std::map<Place, std::pair<std::uint64_t, std::uint64_t>>;

constexpr std::size_t kMaxPieces = 1024;
constexpr std::uint64_t kWidestGap = 64 * kKiB;  // That one read spans.
constexpr std::uint64_t kMaxOwedWhileComparing = 64 * kMiB;

Place end_of(const proto::Digests& digests) {
  if (digests.ranges().empty()) return backlog::kPastTheEnd;
  return {VolumeId{digests.ranges().rbegin()->volume()}, digests.ranges().rbegin()->end()};
}

Hashes hashes_before(const proto::Digests& digests, Place end) {
  Hashes hashes;
  for (const proto::DigestRange& range : digests.ranges()) {
    for (int i = 0; i < range.block_offsets_size() && 2 * i + 1 < range.hashes_size(); ++i) {
      const Place place{VolumeId{range.volume()}, range.block_offsets(i)};
      if (place < end) hashes[place] = {range.hashes(2 * i), range.hashes(2 * i + 1)};
    }
  }
  return hashes;
}

// `first`, which is the start of `owed`, and what follows closely: all within `most_bytes`, and cut
// at the ends of blocks.
std::vector<Extent> parts_to_read(const backlog::ExtentSet& owed, const Extent& first,
                                  std::uint64_t most_bytes) {
  std::vector<Extent> parts;
  const std::uint64_t limit = first.offset + most_bytes;
  std::uint64_t at = first.offset;
  backlog::ExtentSet::Reader reader(owed);
  for (auto next = reader.next(); next && parts.size() < kMaxPieces; next = reader.next()) {
    const Extent extent = store::whole_cells(*next);
    if (extent.volume != first.volume || extent.offset >= std::min(at + kWidestGap, limit)) break;
    for (at = std::max(at, extent.offset); at < std::min(extent.end(), limit);) {
      const std::uint64_t block_end = (at / store::kBlockBytes + 1) * store::kBlockBytes;
      parts.push_back({first.volume, at, std::min({extent.end(), limit, block_end}) - at});
      at = parts.back().end();
    }
  }
  return parts;
}

}  // namespace

CatchUp::CatchUp(env::Loop& loop, Original original, const VolumeSizes& volumes,
                 std::optional<backlog::ExtentSet> changes, Events events)
    : loop_(loop), original_(std::move(original)), volumes_(volumes), events_(std::move(events)) {
  if (changes) {
    owed_ = std::move(*changes);
  } else {
    compare_from_ = Place{};
    ask_if_idle();
  }
}

void CatchUp::ask_if_idle() {
  if (!compare_from_ || asked_ || owed_.bytes() > kMaxOwedWhileComparing) return;
  asked_.emplace();
  *asked_->mutable_from() = to_wire({{}, compare_from_->volume, compare_from_->offset});
  asked_->set_seed(loop_.random());
  events_.ask_digests(*asked_);
}

void CatchUp::on_digests(proto::Digests theirs) {
  if (!asked_) return events_.on_compared(fail("the other copy sent checksums unasked"));
  scan_ = std::make_unique<DigestScan>(
      loop_, original_, volumes_, *asked_,
      [this, theirs = std::move(theirs)](const Result<proto::Digests>& ours) {
        if (!ours) return events_.on_compared(std::unexpected(ours.error()));
        on_both_digests(*ours, theirs);
      });
}

void CatchUp::on_both_digests(proto::Digests ours, proto::Digests theirs) {
  std::vector<Extent> contested;
  if (events_.unvouched_in != nullptr && asked_->unvouched().empty()) {
    const Place end = std::min(end_of(ours), end_of(theirs));
    const Hashes our_hashes = hashes_before(ours, end);
    for (const auto& [place, hash] : hashes_before(theirs, end)) {
      const auto volume = volumes_.find(place.volume);
      const auto own = our_hashes.find(place);
      if (volume == volumes_.end() || place.offset >= volume->second) continue;
      if (own != our_hashes.end() && own->second == hash) continue;
      contested.push_back(digest_block_at(place.volume, volume->second, place.offset));
    }
  }
  if (contested.empty()) return note_differences(ours, theirs);
  auto on_listed = [this, ours = std::move(ours), theirs = std::move(theirs)](
                       const Result<std::vector<store::FoundBlock>>& blocks) {
    if (!blocks) return events_.on_compared(std::unexpected(blocks.error()));
    if (!asked_) return;
    if (blocks->empty()) return note_differences(ours, theirs);
    for (const auto& [volume, offset, sum] : *blocks) {
      proto::DigestRequest::Unvouched& block = *asked_->add_unvouched();
      block.set_volume(std::to_underlying(volume));
      block.set_offset(offset);
      block.set_sum(std::to_underlying(sum));
    }
    events_.ask_digests(*asked_);
  };
  events_.unvouched_in->list_unvouched(std::move(contested), lifetime_.guard(std::move(on_listed)));
}

void CatchUp::note_differences(const proto::Digests& ours, const proto::Digests& theirs) {
  const Place end = std::min(end_of(ours), end_of(theirs));
  const Hashes our_hashes = hashes_before(ours, end);
  const Hashes their_hashes = hashes_before(theirs, end);
  Hashes differing;
  std::ranges::set_symmetric_difference(our_hashes, their_hashes,
                                        std::inserter(differing, differing.end()));
  for (const auto& [place, hash] : differing) {
    const auto volume = volumes_.find(place.volume);
    if (volume == volumes_.end() || place.offset >= volume->second) continue;
    owed_.add(digest_block_at(place.volume, volume->second, place.offset));
  }
  compare_from_ = end;
  // A promotion leaves a shard no volume if all are newer than its cut.
  if (volumes_.empty() || end >= Place{volumes_.rbegin()->first, volumes_.rbegin()->second}) {
    compare_from_.reset();
  }
  asked_.reset();
  ask_if_idle();
  events_.on_compared({});
}

std::uint64_t CatchUp::compared_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [volume, size] : volumes_) {
    if (compare_from_ && volume >= compare_from_->volume) {
      return bytes + (volume == compare_from_->volume ? compare_from_->offset : 0);
    }
    bytes += size;
  }
  return bytes;
}

void CatchUp::read(Callback<Result<Content>> done) {
  is_reading_ = true;
  on_content_ = std::move(done);
  loop_.post(lifetime_.guard([this] { read_more(); }));
}

void CatchUp::read_more() {
  auto extent = backlog::ExtentSet::Reader(owed_).next();
  if (extent) extent = store::whole_cells(*extent);
  if (!extent || content_.pieces.size() >= kMaxPieces || content_.data.size() >= kMaxBatchBytes) {
    return finish_read(std::exchange(content_, {}));
  }
  // A run may end inside a cell. Going back to the cell's start would find that run for ever.
  if (backlog::begin_of(*extent) < read_until_) {
    extent = {extent->volume, read_until_.offset, extent->end() - read_until_.offset};
  }
  original_.data_runs(*extent, 1,
                      lifetime_.guard([this, extent](const Result<std::vector<Extent>>& runs) {
                        if (!runs) return finish_read(std::unexpected(runs.error()));
                        read_run(*extent, *runs);
                      }));
}

void CatchUp::read_run(const Extent& extent, const std::vector<Extent>& runs) {
  const std::uint64_t data_begin = runs.empty() ? extent.end() : runs.front().offset;
  if (data_begin > extent.offset) {
    add({extent.volume, extent.offset, data_begin - extent.offset}, {});
    return loop_.post(lifetime_.guard([this] { read_more(); }));
  }
  auto add_read = [this](const Extent& span, std::vector<Extent> parts) {
    auto on_read = [this, span, parts = std::move(parts)](const Result<Bytes>& data) {
      if (!data) return finish_read(std::unexpected(data.error()));
      for (const Extent& part : parts) {
        const ByteView bytes = ByteView(*data).substr(part.offset - span.offset, part.length);
        add(part, bytes.find_first_not_of('\0') == ByteView::npos ? ByteView{} : bytes);
      }
      loop_.post(lifetime_.guard([this] { read_more(); }));
    };
    original_.read_mended(span, lifetime_.guard(std::move(on_read)));
  };
  const std::uint64_t room = kMaxBatchBytes - content_.data.size();
  // Commits wait only a moment for the partner, so small changes that lie close share a read.
  if (runs.front().length < kWidestGap && !compare_from_) {
    std::vector<Extent> parts = parts_to_read(owed_, extent, room);
    const Extent span{extent.volume, extent.offset, parts.back().end() - extent.offset};
    if (parts.size() > 1) return add_read(span, std::move(parts));
  }
  const Extent part{extent.volume, extent.offset, std::min(runs.front().length, room)};
  add_read(part, {part});
}

void CatchUp::add(const Extent& extent, ByteView data) {
  content_.pieces.push_back({extent, data.empty(), store::checksum_of(data)});
  content_.data.append(data);
  // A comparison adds only further on, so nothing before this extent is still owed.
  read_until_ = backlog::end_of(extent);
  owed_.take_before(read_until_);
}

void CatchUp::finish_read(Result<Content> content) {
  is_reading_ = false;
  ask_if_idle();
  std::exchange(on_content_, {})(std::move(content));
}

}  // namespace tidemark::ship
