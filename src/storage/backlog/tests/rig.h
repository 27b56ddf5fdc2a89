// A chain on a simulated disk, between an in-memory source and an in-memory standby.
#pragma once

#include <gtest/gtest.h>

#include "backlog/chain.h"
#include "base/check.h"
#include "fake/disk.h"

namespace tidemark::backlog {

inline constexpr std::uint64_t kVolumeBytes = 160 * kKiB - 100;
inline constexpr std::uint32_t kVolumes = 2;

inline Extent at(std::uint64_t offset, std::uint64_t length) { return {{}, offset, length}; }

class MemoryImage final : public store::Image {
 public:
  Status read(VolumeId volume, std::uint64_t offset, std::span<char> out) override {
    CHECK(offset + out.size() <= kVolumeBytes);
    const auto begun = std::ranges::find(started, Extent{volume, offset, out.size()});
    if (begun != started.end()) started.erase(begun);
    if (counts_reads) in_flight_at_each_read.push_back(started.size());
    bytes.copy(out.data(), out.size(), index({volume, offset}));
    return {};
  }
  void prefetch(std::span<const Extent> extents) override {
    if (counts_reads) started.insert(started.end(), extents.begin(), extents.end());
  }
  Result<std::optional<Extent>> next_data(const Extent& extent) override {
    const auto view = ByteView(bytes).substr(index(extent), extent.length);
    const auto first = view.find_first_not_of('\0');
    if (first == ByteView::npos) return std::nullopt;
    return Extent{extent.volume, extent.offset + first, view.find_last_not_of('\0') + 1 - first};
  }
  void fill(const Extent& extent, char value) {
    bytes.replace(index(extent), extent.length, extent.length, value);
  }
  void take(const Chunk& chunk) {
    ByteView data = chunk.data;
    for (const auto& [extent, is_zero, checksum] : chunk.pieces) {
      fill(extent, 0);
      if (is_zero) continue;
      bytes.replace(index(extent), extent.length, data.substr(0, extent.length));
      data.remove_prefix(extent.length);
    }
    CHECK(data.empty());
  }
  static std::uint64_t index(const Extent& extent) {
    return std::to_underlying(extent.volume) * kVolumeBytes + extent.offset;
  }

  Bytes bytes = Bytes(kVolumes * kVolumeBytes, '\0');
  bool counts_reads = false;
  std::vector<Extent> started;  // And not yet read.
  std::vector<std::size_t> in_flight_at_each_read;
};

// Record n of the journal ends at Lsn n.
inline store::Record record_ending(Lsn end, const Extent& extent) {
  return {Lsn{std::to_underlying(end) - 1}, end, store::RecordKind::kWrite, extent};
}

// For scenarios. The standby takes each chunk at once; the chain hears of it at acknowledge().
struct Rig : testing::Test {
  void SetUp() override { reopen(); }
  void reopen() {
    ++options.random;
    chain = Chain::open(disk, options, applied).value();
  }
  void write(const Extent& extent, char value) {
    applied = applied + 1;
    const auto record = record_ending(applied, extent);
    ASSERT_TRUE(chain->before_apply(source, {&record, 1}));
    source.fill(extent, value);
  }
  // Gives the image at the end of the cycle.
  Bytes close(std::uint64_t cut_number = 0) {
    EXPECT_TRUE(chain->close(applied, cut_number));
    return source.bytes;
  }
  void cut_power_after_checkpoint() {
    ASSERT_TRUE(chain->before_checkpoint(applied));
    disk.faults().keep_chance = 0;
    disk.power_cut();
    reopen();
  }
  std::optional<Chunk> send(std::uint64_t max_bytes) {
    auto chunk = chain->read(source, sent.exact, sent.partial, max_bytes).value();
    if (!chunk) return chunk;
    standby.take(*chunk);
    sent = {sent.batches + 1, chunk->ends_cycle ? chunk->cycle.end : sent.exact, chunk->next};
    return chunk;
  }
  // Gives the bytes of data that crossed.
  std::uint64_t send_cycle() {
    std::uint64_t bytes = 0;
    while (const auto chunk = send(8 * kKiB)) {
      bytes += chunk->data.size();
      if (chunk->ends_cycle) return bytes;
    }
    ADD_FAILURE() << "no cycle to send";
    return bytes;
  }
  void acknowledge() const { chain->deliver(sent); }
  bool standby_is(const Bytes& image) const { return standby.bytes == image; }

  fake::Disk disk;
  Options options{.folder = "/chain", .save_bytes = 64 * kKiB};
  std::shared_ptr<Chain> chain;
  MemoryImage source, standby;
  Lsn applied{};
  Delivery sent;
};

}  // namespace tidemark::backlog
