// The kinds of problem, by what an operator does about them. Each has a name in problem.cc.
#pragma once

#include "status/problem.h"

namespace tidemark::status {

enum class Code {
  kNodeSilent,
  kMachineSick,
  kDiskFull,
  kWritesSlowed,
  kVolumesBehind,
  kLongHolds,
  kNoLeader,
  kEtcdDown,
  kEtcdDegraded,
  kCertificateExpiry,
  kCertificateUnusable,
  kConfigNotApplied,
  kVersionsDiffer,
  kLinkDown,
  kNotShipping,
  kDetour,
  kLagHigh,
  kShardStarting,
  kShardStopped,
  kDiskLost,
  kDiskUnconfirmed,
  kNeedsConfirm,
  kHostAway,
  kWritesHeld,
  kHandover,
  kCopyStopped,
  kForeignData,
  kRestoreUnfinished,
  kSwitchoverUnfinished,
  kPromotionUnfinished,
  kOldEpoch,
  kSalvageUnready,
  kShardDetached,
  kUnprotected,
  kWithheld,
  kLeftBehind,
  kNoImage,
  kBadBlocks,
  kScrubBehind,
  kCopiesDisputed,
  kHistoryShort,
  kSnapshotEnding,
  kPastOnOneCopy,
  kNoStandby,
  kNotServed,
  kAtRisk,
};

}  // namespace tidemark::status
