#include "restore/comparison.h"

#include <xxhash.h>

#include <algorithm>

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

struct Round {
  Callback<Result<std::vector<Extent>>> done;
  std::size_t open = 1;
  Status outcome;
  std::vector<Extent> differing;

  void close_one(const Status& status) {
    if (outcome) outcome = status;
    if (--open > 0) return;
    if (!outcome) return done(std::unexpected(outcome.error()));
    std::ranges::sort(differing, {}, &Extent::offset);
    std::vector<Extent> joined;
    for (const Extent& block : differing) {
      if (joined.empty() || joined.back().end() != block.offset ||
          joined.back().length + block.length > history::kTurnBytes) {
        joined.push_back(block);
      } else {
        joined.back().length += block.length;
      }
    }
    done(std::move(joined));
  }
};

void clear(const std::shared_ptr<nbd::Export>& volume, std::uint64_t begin, std::uint64_t end,
           const std::shared_ptr<Round>& round) {
  if (begin == end) return;
  ++round->open;
  const std::uint64_t length = end - begin;
  volume->block_status(begin, length, [=](const Result<std::vector<nbd::Run>>& runs) {
    if (runs && runs->front().is_hole && runs->front().length == length) {
      return round->close_one({});
    }
    volume->zero(begin, length, false, [round](const Status& zeroed) { round->close_one(zeroed); });
  });
}

}  // namespace

void compare(const std::shared_ptr<nbd::Export>& volume, const proto::Compare& order,
             Callback<Result<std::vector<Extent>>> done) {
  const auto blocks = blocks_of(order, volume->size());
  if (!blocks) return done(std::unexpected(blocks.error()));
  const auto round = std::make_shared<Round>(std::move(done));
  std::uint64_t at = order.scan().range().offset();
  for (int i = 0; const Extent& block : *blocks) {
    clear(volume, at, block.offset, round);
    at = block.end();
    ++round->open;
    auto on_read = [round, block, seed = order.scan().seed(),
                    wanted = order.digests().hashes(i++)](const Result<Bytes>& data) {
      // A block that cannot be read is written anew.
      if (!data || XXH3_64bits_withSeed(data->data(), data->size(), seed) != wanted) {
        round->differing.push_back(block);
      }
      round->close_one({});
    };
    volume->read(block.offset, static_cast<std::uint32_t>(block.length), on_read);
  }
  clear(volume, at, order.digests().end(), round);
  round->close_one({});
}

}  // namespace tidemark::restore
