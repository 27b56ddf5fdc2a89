// What both ends of a transfer share.
#pragma once

#include "ship/protocol.h"
#include "ship/transfer.pb.h"
#include "wire/caller.h"

namespace tidemark::ship {

inline constexpr std::uint32_t kTransferVersion = 2;
// Sent and not yet answered, before compression.
inline constexpr std::uint64_t kMostTransferBytes = 64 * kMiB;
inline constexpr std::size_t kMostTransferBatches = 1024;

using TransferLine = wire::Caller<proto::TransferRequest, proto::TransferReply>;

inline std::string transfer_service_of(const std::string& shard) { return "transfer/" + shard; }

inline TransferLine::Callee transfer_callee(const std::string& shard, const std::string& node) {
  return {shard, node, transfer_service_of(shard), kTransferVersion, true};
}

}  // namespace tidemark::ship
