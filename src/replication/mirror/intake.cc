#include "mirror/intake.h"

namespace tidemark::mirror {
namespace {
// What its own disk lacks, and half a record, cannot be shed. Past this a writer is refused.
constexpr std::uint64_t kRefusingMemoryBytes = 4 * kMaxMemoryBytes;
}  // namespace

Status Ledger::check_disk() const {
  if (is_on_wrong_disk) return fail("its disk is old or empty");
  return {};
}

env::LaneReply Intake::respond(ByteView head, ByteView body) {
  if (has_failed_) return {};
  const bool is_sound = head.size() >= sizeof(RunHead) && head.size() % sizeof(std::uint64_t) == 0;
  const RunHead fixed = is_sound ? from_bytes<RunHead>(head) : RunHead{};
  const auto reach =
      is_sound ? take(fixed, head.substr(sizeof fixed), body) : fail("a frame is malformed");
  if (!reach) {
    failure_ = reach.error();
    has_failed_ = true;
    return {.wants_attention = true};
  }
  ack_ = {reach->received, reach->end, fixed.round};
  const std::uint64_t memory_bytes = ledger_.memory_bytes;
  const bool has_a_piece =
      memory_bytes > ledger_.ample_bytes && reach->newest_bytes >= ledger_.piece_bytes;
  return {bytes_of(ack_), has_a_piece || memory_bytes > kMaxMemoryBytes};
}

Result<LongTail::Reach> Intake::take(const RunHead& head, ByteView vouchers, ByteView records) {
  TRY(ledger_.check_disk());
  if (head.kind == RunHead::Kind::kNoRun) return tail_.extend(nullptr, head.trim, head.durable);
  if (ledger_.memory_bytes + records.size() > kRefusingMemoryBytes) {
    return fail("{}", kMemoryIsFull);
  }
  const Run run{head.begin, head.hash, head.kind == RunHead::Kind::kWhole, records, vouchers};
  return tail_.extend(&run, head.trim, head.durable);
}

Status Intake::failure() const {
  if (has_failed_) return std::unexpected(failure_);
  return {};
}

}  // namespace tidemark::mirror
