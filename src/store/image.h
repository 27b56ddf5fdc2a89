// The volume files, for code that runs on the applier's worker. Every call blocks.
#pragma once

#include <optional>
#include <span>

#include "base/result.h"
#include "store/record.h"

namespace tidemark::store {

class Image {
 public:
  virtual ~Image() = default;
  virtual Status read(VolumeId volume, std::uint64_t offset, std::span<char> out) = 0;
  // The first run within `extent` that may hold data. The rest before it reads as zeroes.
  virtual Result<std::optional<Extent>> next_data(const Extent& extent) = 0;
  // Changes the image behind the journal's back, unseen by observers, for a repair or a rollback.
  // Empty `data` stands for zeroes. Durable after sync(), unless a restart replays records over it.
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
  // The journal is about to forget all up to `lsn`: make durable what was learnt from it.
  virtual Status before_checkpoint(Lsn lsn) = 0;
};

}  // namespace tidemark::store
