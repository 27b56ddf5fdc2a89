#include "store/syncer.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kMostFrameBytes = 64 * kKiB;  // More is not worth writing twice.
constexpr std::uint64_t kRingWriteBytes = 1 * kMiB;
constexpr std::uint64_t kMostGuardedBytes = 4 * kMiB;  // Well over a log.

}  // namespace

Status guard_newest(const Ring& ring, std::uint64_t key, Lsn tail, Lsn head) {
  if (tail >= head || !rule_holds("guard-what-a-recovery-copied")) return {};
  FrameFacts facts{head, sector_of(head), head, sector_of(tail), sector_of(head)};
  if (facts.ring_to - facts.ring_from > kMostGuardedBytes) {
    facts.ring_from = Lsn{std::to_underlying(facts.ring_to) - kMostGuardedBytes};
  }
  Bytes newest(head - facts.ring_from, '\0');
  if (!ring.read(facts.ring_from, newest)) return {};  // For whoever needs those records to judge.
  const ByteView sectors = ByteView(newest).substr(0, facts.ring_to - facts.ring_from);
  facts.ring_sum = sum_of_sectors(sectors);
  Bytes frame(facts.frame_bytes(), '\0');
  const std::span<char> body = body_of(facts, frame);
  add_to_parity(body.first(facts.ring_parity_bytes()), sectors);
  std::ranges::copy(ByteView(newest).substr(sectors.size()), body.last(head - facts.from).begin());
  // In the half that is used second, so that it lasts as long as any sync's.
  const std::uint64_t offset = ring.log_size() / 2;
  finish_frame(facts, key, offset, frame);
  return ring.file().write_durably(ring.log_offset() + offset, frame);
}

Syncer::Syncer(Ring ring, Witness witness, std::uint64_t key, Lsn head)
    : ring_(std::move(ring)),
      witness_(std::move(witness)),
      key_(key),
      durable_(head),
      in_ring_(sector_of(head)),
      half_end_(ring_.log_size() / 2) {}

Status Syncer::sync(Lsn head) {
  if (!health_ || head <= durable_) return health_;
  health_ = try_sync(head);
  if (health_ && rule_holds("witness-each-sync")) health_ = witness_.vouch_for(key_, head);
  return health_;
}

Status Syncer::try_sync(Lsn head) {
  FrameFacts facts{durable_, offset_ == 0 ? in_ring_ : durable_, head, in_ring_, in_ring_};
  if (facts.frame_bytes() <= std::min(kMostFrameBytes, half_end_ - offset_)) {
    return write_frame(facts, {});
  }
  // What an earlier incarnation left in the ring's last sector is nowhere else yet.
  if (offset_ == 0 && in_ring_ < durable_ && rule_holds("log-the-shared-sector")) {
    facts.to = durable_;
    TRY(write_frame(facts, {}));
  }
  return begin_half(head);
}

Status Syncer::begin_half(Lsn head) {
  FrameFacts facts{durable_, sector_of(head), head, in_ring_, sector_of(head)};
  // Anything older has left the journal, and would be overwritten by this very sync.
  if (facts.ring_to - facts.ring_from > ring_.capacity()) {
    facts.ring_from = Lsn{std::to_underlying(facts.ring_to) - ring_.capacity()};
  }
  Bytes parity(facts.ring_parity_bytes(), '\0');
  for (Lsn at = facts.ring_from; at < facts.ring_to; at = at + kRingWriteBytes) {
    const std::span<char> out = buffer_.get(std::min(kRingWriteBytes, facts.ring_to - at));
    const ByteView sectors(out.data(), out.size());
    TRY(ring_.read(at, out));
    add_to_parity(parity, sectors);
    facts.ring_sum += sum_of_sectors(sectors, (at - facts.ring_from) / kSectorBytes);
    TRY(ring_.write(at, sectors));
  }
  offset_ = half_end_ % ring_.log_size();
  half_end_ = offset_ + ring_.log_size() / 2;
  return write_frame(facts, parity);
}

Status Syncer::write_frame(const FrameFacts& facts, ByteView ring_parity) {
  const std::span<char> out = buffer_.get(facts.frame_bytes());
  const std::span<char> body = body_of(facts, out);
  ring_parity.copy(body.data(), ring_parity.size());
  TRY(ring_.read(facts.from, body.subspan(ring_parity.size())));
  finish_frame(facts, key_, offset_, out);
  const ByteView frame(out.data(), out.size());
  if (ring_parity.empty()) {
    TRY(ring_.file().write_durably(ring_.log_offset() + offset_, frame));
  } else {
    TRY(ring_.file().write(ring_.log_offset() + offset_, frame));
    TRY(ring_.file().sync());
  }
  offset_ += frame.size();
  durable_ = facts.to;
  in_ring_ = facts.ring_to;
  return {};
}

Status Syncer::settle() {
  if (!health_ || offset_ == 0) return health_;
  Bytes bytes(durable_ - in_ring_, '\0');
  health_ = ring_.read(in_ring_, bytes);
  if (health_) health_ = ring_.store(in_ring_, std::move(bytes));
  return health_;
}

}  // namespace tidemark::store
