#include "store/strangers.h"

#include "base/zeroes.h"
#include "env/faults.h"
#include "store/displaced.h"

namespace tidemark::store {
namespace {

constexpr std::size_t kMostBlocksAtOnce = 1024;

}  // namespace

Strangers::Strangers(env::Disk& disk, const std::string& shard_folder, const std::string& volume)
    : disk_(disk), path_(fmt::format("{}/salvage/{}.newer", shard_folder, volume)) {}

Status Strangers::keep(env::File& file, SumTable& sums, std::uint64_t size, env::Range range,
                       ByteView data) {
  const Change change{{{}, range.offset, range.length}, data};
  Contents found;
  std::uint64_t data_end = 0;
  for (auto at = range.offset - range.offset % kBlockBytes; at < change.extent.end();
       at += kBlockBytes) {
    if (at >= data_end) {
      const auto run = file.next_data(at);
      if (!run) return as_passing(std::unexpected(run.error()));
      if (!*run || (*run)->offset >= change.extent.end()) break;
      at = std::max(at, (*run)->offset - (*run)->offset % kBlockBytes);
      data_end = (*run)->offset + (*run)->length;
    }
    Bytes held(std::min(kBlockBytes, size - at), '\0');
    const Status read = file.read(at, held);
    if (!read && env::is_unreadable_place(read.error())) continue;
    TRY(as_passing(read));
    Sum expected;
    TRY(as_passing(sums.get(at / kBlockBytes, {&expected, 1})));
    const bool is_vouched_for = expected.has_checksum() ? expected.checksum() == block_sum(held)
                                                        : expected == kNoSumYet && !expects_replay_;
    const Extent part = intersection(change.extent, {{}, at, held.size()});
    const ByteView old = ByteView(held).substr(part.offset - at, part.length);
    const bool stays =
        data.empty() ? is_zeroes(old) : old == change.slice(part.offset, part.end()).data;
    if (is_vouched_for || stays || is_zeroes(held)) continue;
    found.emplace(at, std::move(held));
    if (found.size() < kMostBlocksAtOnce) continue;
    TRY(as_passing(keep_every_version(disk_, path_, std::exchange(found, {}))));
  }
  return as_passing(keep_every_version(disk_, path_, found));
}

}  // namespace tidemark::store
