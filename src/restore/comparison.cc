#include "restore/comparison.h"

#include <algorithm>

#include "base/join.h"
#include "history/protocol.h"
#include "history/scan.h"

namespace tidemark::restore {
namespace {

using history::kCoarseBlockBytes;

constexpr int kMaxBlocks = 2 * history::kTurnBytes / kCoarseBlockBytes;

Result<std::vector<Extent>> blocks_of(const proto::Compare& order, std::uint64_t volume_size) {
  const history::proto::Digests& digests = order.digests();
  const auto malformed = fail("the checksums are malformed");
  std::uint64_t at = order.scan().range().offset();
  if (order.scan().block_bytes() != kCoarseBlockBytes || digests.unreadable_size() != 0 ||
      digests.offsets_size() != digests.hashes_size() || digests.offsets_size() > kMaxBlocks ||
      digests.end() <= at || digests.end() > volume_size) {
    return malformed;
  }
  std::vector<Extent> blocks;
  for (const std::uint64_t offset : digests.offsets()) {
    if (offset < at || offset >= digests.end()) return malformed;
    blocks.push_back({VolumeId{order.scan().range().volume()}, offset,
                      std::min(kCoarseBlockBytes, digests.end() - offset)});
    at = blocks.back().end();
  }
  return blocks;
}

std::vector<Extent> join_neighbours(std::vector<Extent> blocks) {
  std::ranges::sort(blocks, {}, &Extent::offset);
  std::vector<Extent> joined;
  for (const Extent& block : blocks) {
    if (joined.empty() || joined.back().end() != block.offset ||
        joined.back().length + block.length > history::kTurnBytes) {
      joined.push_back(block);
    } else {
      joined.back().length += block.length;
    }
  }
  return joined;
}

void clear(const std::shared_ptr<nbd::Export>& volume, std::uint64_t begin, std::uint64_t end,
           Callback<Status> done) {
  if (begin == end) return done({});
  const std::uint64_t length = end - begin;
  auto on_runs = [=, done = std::move(done)](const Result<std::vector<nbd::Run>>& runs) mutable {
    if (runs && runs->front().is_hole && runs->front().length == length) return done({});
    volume->zero(begin, length, false, std::move(done));
  };
  volume->block_status(begin, length, std::move(on_runs));
}

}  // namespace

void compare(const std::shared_ptr<nbd::Export>& volume, const proto::Compare& order,
             Callback<Result<std::vector<Extent>>> done) {
  const auto blocks = blocks_of(order, volume->size());
  if (!blocks) return done(std::unexpected(blocks.error()));
  const auto found = std::make_shared<Result<std::vector<Extent>>>();
  // Each block is read, and the gaps around them are cleared. Even after an error it waits for
  // all, so that no change is still under way when `done` runs.
  const auto one_done =
      join(2 * blocks->size() + 1, [found, done = std::move(done)](const Status&) mutable {
        done(*found ? join_neighbours(std::move(**found)) : *found);
      });
  auto on_cleared = [found, one_done](const Status& cleared) {
    if (*found && !cleared) *found = std::unexpected(cleared.error());
    one_done();
  };
  std::uint64_t at = order.scan().range().offset();
  for (int i = 0; const Extent& block : *blocks) {
    clear(volume, at, block.offset, on_cleared);
    at = block.end();
    auto on_read = [found, one_done, block, seed = order.scan().seed(),
                    wanted = order.digests().hashes(i++)](const Result<Bytes>& data) {
      // A block that cannot be read is written anew.
      const bool is_same = data && history::checksum_of(*data, seed) == wanted;
      if (*found && !is_same) (*found)->push_back(block);
      one_done();
    };
    volume->read(block.offset, static_cast<std::uint32_t>(block.length), on_read);
  }
  clear(volume, at, order.digests().end(), on_cleared);
}

}  // namespace tidemark::restore
