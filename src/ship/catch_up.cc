#include "ship/catch_up.h"

#include <algorithm>
#include <map>

namespace tidemark::ship {
namespace {

using backlog::Place;
using Hashes = std::map<Place, std::pair<std::uint64_t, std::uint64_t>>;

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

}  // namespace

CatchUp::CatchUp(env::Loop& loop, Original original, const VolumeSizes& volumes,
                 std::optional<backlog::ExtentSet> changes, Events events)
    : loop_(loop),
      original_(std::move(original)),
      volumes_(volumes),
      events_(std::move(events)),
      mover_(loop, original_, changes ? std::move(*changes) : backlog::ExtentSet{}) {
  if (!changes) compare_from_ = Place{};
  ask_if_idle();
}

void CatchUp::ask_if_idle() {
  if (!compare_from_ || asked_ || mover_.owed_bytes() > kMaxOwedWhileComparing) return;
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
    mover_.owe(digest_block_at(place.volume, volume->second, place.offset));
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
  mover_.read([this, done = std::move(done)](Result<Content> content) mutable {
    if (content) ask_if_idle();
    done(std::move(content));
  });
}

}  // namespace tidemark::ship
