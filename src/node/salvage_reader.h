// The caller's end of the service "salvage/SHARD"; see node/salvage.h.
#pragma once

#include <cerrno>

#include "admin/desk.h"
#include "backlog/chain.h"

namespace tidemark::node {

// The error's code if the shard's backlog began afresh since the last commit. No piece has come.
inline constexpr int kWritesUnlisted = ENODATA;

// Blocks until `take` has had every piece, each with its bytes unless it is zeroes.
Status read_salvage(env::Env env, const admin::Desk::Await& await, const std::string& node,
                    const config::Shard& shard,
                    const std::function<Status(const backlog::Piece&, ByteView)>& take);

}  // namespace tidemark::node
