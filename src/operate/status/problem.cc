#include "status/problem.h"

#include <algorithm>
#include <array>
#include <ostream>

#include "base/check.h"
#include "status/problem_code.h"

namespace tidemark::status {
namespace {

using enum Code;

struct Naming {
  Code code;
  std::string_view name;
};

constexpr auto kNames = std::to_array<Naming>({
    {kNodeSilent, "node-silent"},
    {kMachineSick, "machine-sick"},
    {kDiskFull, "disk-full"},
    {kWritesSlowed, "writes-slowed"},
    {kVolumesBehind, "volumes-behind"},
    {kLongHolds, "long-holds"},
    {kNoLeader, "no-leader"},
    {kEtcdDown, "etcd-down"},
    {kEtcdDegraded, "etcd-degraded"},
    {kCertificateExpiry, "certificate-expiry"},
    {kCertificateUnusable, "certificate-unusable"},
    {kConfigNotApplied, "config-not-applied"},
    {kVersionsDiffer, "versions-differ"},
    {kLinkDown, "link-down"},
    {kNotShipping, "not-shipping"},
    {kDetour, "detour"},
    {kLagHigh, "lag-high"},
    {kShardStarting, "shard-starting"},
    {kShardStopped, "shard-stopped"},
    {kDiskLost, "disk-lost"},
    {kDiskUnconfirmed, "disk-unconfirmed"},
    {kNeedsConfirm, "needs-confirm"},
    {kHostAway, "host-away"},
    {kWritesHeld, "writes-held"},
    {kHandover, "handover"},
    {kCopyStopped, "copy-stopped"},
    {kForeignData, "foreign-data"},
    {kRestoreUnfinished, "restore-unfinished"},
    {kSwitchoverUnfinished, "switchover-unfinished"},
    {kPromotionUnfinished, "promotion-unfinished"},
    {kOldEpoch, "old-epoch"},
    {kSalvageUnready, "salvage-unready"},
    {kShardDetached, "shard-detached"},
    {kUnprotected, "unprotected"},
    {kWithheld, "withheld"},
    {kLeftBehind, "left-behind"},
    {kNoImage, "no-image"},
    {kBadBlocks, "bad-blocks"},
    {kScrubBehind, "scrub-behind"},
    {kCopiesDisputed, "copies-disputed"},
    {kHistoryShort, "history-short"},
    {kSnapshotEnding, "snapshot-ending"},
    {kPastOnOneCopy, "past-on-one-copy"},
    {kNoStandby, "no-standby"},
    {kNotServed, "not-served"},
    {kAtRisk, "at-risk"},
});

}  // namespace

std::string_view to_string(Code code) {
  const auto* found = std::ranges::find(kNames, code, &Naming::code);
  CHECK(found != kNames.end());
  return found->name;
}

std::optional<Code> code_named(std::string_view name) {
  const auto* found = std::ranges::find(kNames, name, &Naming::name);
  return found == kNames.end() ? std::nullopt : std::optional(found->code);
}

Problem::operator std::string() const { return fmt::format("[{}] {}", to_string(code), text); }

std::ostream& operator<<(std::ostream& out, const Problem& problem) {
  return out << std::string(problem);
}

}  // namespace tidemark::status
