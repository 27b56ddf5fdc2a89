// The volume files, for code that runs on the applier's worker. Every call blocks.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "store/block.h"
#include "store/record.h"

namespace tidemark::store {

struct DigestPage;

// New content for an extent.
struct Change {
  Extent extent;
  ByteView data;  // Empty for zeroes.

  Change slice(std::uint64_t from, std::uint64_t to) const {
    return {{extent.volume, from, to - from},
            data.empty() ? data : data.substr(from - extent.offset, to - from)};
  }
};

class Image {
 public:
  virtual ~Image() = default;
  // Checks every block, and fails with kBadBlock.
  virtual Status read(VolumeId volume, std::uint64_t offset, std::span<char> out) = 0;
  // Gives a mark in place of a bad block. For bytes that are kept or sent, and must not wait.
  // What keeps or sends them must do so in whole cells.
  virtual Status read_marking(VolumeId volume, std::uint64_t offset, std::span<char> out) {
    return read(volume, offset, out);
  }
  // Starts reading all of these, so that the reads that follow do not wait one by one.
  virtual void prefetch(std::span<const Extent> /*extents*/) {}
  // Has the next reads of these ask the device, and not its cache.
  virtual void evict(std::span<const Extent> /*extents*/) {}
  // The first run within `extent` that may hold data. The rest before it reads as zeroes.
  virtual Result<std::optional<Extent>> next_data(const Extent& extent) = 0;
  // Fills in what is known without reading a block; see store/digest.h. To bound its work it may
  // drop pages from the end, but never the first.
  virtual Status fill_digests(std::vector<DigestPage>& /*pages*/) { return {}; }
  // Changes the image behind the journal's back, unseen by observers, for a repair or a rollback.
  // Empty `data` stands for zeroes. It shows and is durable after sync(), unless a restart replays
  // records over it.
  virtual Status mend(const Extent& /*extent*/, ByteView /*data*/) { return fail("read-only"); }
  virtual Status sync() { return {}; }
};

// Watches the applier, on its worker. If a call fails, the applier waits and makes it again.
class ApplyObserver {
 public:
  virtual ~ApplyObserver() = default;
  // `image` is about to take these consecutive records. After a restart, records since the last
  // checkpoint come again, and the image may already hold any part of them.
  virtual Status before_apply(Image& image, std::span<const Record> records) = 0;
  // What it saves or sends of an extent may be a mark, so by default it sees each as whole cells.
  // A past is saved in whole blocks, so that a mark in it names the version of that moment.
  enum class Rounding : std::uint8_t { kExact, kCells, kBlocks };
  virtual Rounding rounding() const { return Rounding::kCells; }
  // The journal is about to forget all up to `lsn`: make durable what was learnt from it.
  virtual Status before_checkpoint(Lsn lsn) = 0;
};

}  // namespace tidemark::store
