// Constants and conversions that both ends of shipping share.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "backlog/chain.h"
#include "env/loop.h"
#include "ship/ship.pb.h"
#include "store/store.h"

namespace tidemark::ship {

inline constexpr std::uint32_t kVersion = 1;  // Of Progress, which is stored.
inline constexpr std::uint32_t kProtocolVersion = 4;
// A standby journals a batch whole, so the largest must fit the free half of the smallest journal.
inline constexpr std::uint64_t kMaxBatchBytes = store::kMaxRecordPayload;
// Clocks of two machines are trusted to keep within this of each other's rate.
inline constexpr std::int64_t kDriftDivisor = 2000;

using VolumeSizes = std::map<VolumeId, std::uint64_t>;

// What both ends of a shard must agree on.
struct Terms {
  std::string shard;
  wire::Epoch epoch;
  VolumeSizes volumes;
  std::optional<proto::Layout> layout;
  Bytes secret;                           // Only at its owner.
  std::optional<proto::Mandate> mandate;  // Only at a stand-in.
  std::vector<std::string> kin;           // As in the hello.
};

inline std::string service_of(const std::string& shard) { return "ship/" + shard; }

using RunEnds = google::protobuf::RepeatedPtrField<wire::Position>;

RunEnds to_wire(const std::vector<store::Position>& run_ends);
std::vector<store::Position> from_wire(const RunEnds& run_ends);
wire::Position to_wire(const store::Position& position);
store::Position from_wire(const wire::Position& position);
proto::Cursor to_wire(const backlog::Cursor& cursor);
backlog::Cursor from_wire(const proto::Cursor& cursor);
backlog::Delivery delivery_of(const proto::Progress& progress);

// No differences are owed: the content is that at `exact`, but for newer changes.
inline bool is_exact(const proto::Progress& progress) {
  return progress.has_exact() && progress.round() == 0;
}
// No content is newer than this lsn of the source.
inline Lsn reach_of(const proto::Progress& progress) {
  return Lsn{std::max(progress.exact().lsn(), progress.newest().lsn())};
}
// One exact copy may bring another up to date only if so: newer content could not be taken back.
bool is_ahead_of(const proto::Progress& ours, const proto::Progress& theirs);
// A restore that gives writes up goes on in a later era. No journal leads there from the last.
inline constexpr unsigned kEraShift = 48;
inline std::uint64_t era_of(Lsn lsn) { return std::to_underlying(lsn) >> kEraShift; }
inline Lsn start_of_era(std::uint64_t era) { return Lsn{era << kEraShift}; }
// A whole era lies between, so no copy holds a position of the lost disk that is as high.
inline Lsn beyond_lost_writes(Lsn known) { return start_of_era(era_of(known) + 2); }
// Leaves out what lies outside `volumes`.
Result<std::vector<Extent>> extents_of(const proto::Changes& changes, const VolumeSizes& volumes);

proto::Moment moment_of(const env::Clock& clock, Nanos boot_time);
// An upper bound on the time since `moment`. None if it was not read in this boot of this machine.
std::optional<Nanos> age_of(const env::Clock& clock, const proto::Moment& moment);
// A wall time after which no write of the cut was made. It is the one that the cut carries, so
// that both copies name it alike, unless this machine's clock contradicts that.
std::int64_t unix_ms_of(const env::Clock& clock, const proto::DatedCut& cut);

}  // namespace tidemark::ship
