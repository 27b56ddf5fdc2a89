// The caller's end of the service "salvage/SHARD"; see rejoin/salvage.h.
#pragma once

#include <cerrno>

#include "admin/desk.h"
#include "backlog/chain.h"

namespace tidemark::rejoin {

// The error's code if the writes since the promoted cut cannot be listed, so that only a comparison
// can find them. No piece has come.
inline constexpr int kWritesUnlisted = ENODATA;

// Blocks until `take` has had every piece, each with its bytes unless it is zeroes. The deposed
// `node` may have heard of a later commit than was promoted, so it is `promoted`, the other site's
// status in the deposing epoch, that says where to start.
Status read_salvage(env::Env env, const admin::Desk::Await& await, const std::string& node,
                    const status::SiteStatus& promoted, const config::Shard& shard,
                    const std::function<Status(const backlog::Piece&, ByteView)>& take);

struct DeposedDisk {
  wire::Position end;          // Of its journal: disks that agree in this have the same writes.
  bool is_lost = false;        // It was judged old or empty.
  bool is_other_copy = false;  // See rejoin/copy_salvage.h.
  std::vector<store::Position> run_ends;  // See store/run_ends.h. None up to 0.3.0.
};

// Blocks.
Result<DeposedDisk> ask_about_disk(env::Env env, const admin::Desk::Await& await,
                                   const std::string& node, const std::string& shard);

}  // namespace tidemark::rejoin
