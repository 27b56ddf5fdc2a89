// What the NBD server asks of the node. Loop thread only.
//
// The server checks ranges and flags first, and passes requests on in the order that it read
// them. A `done` is called exactly once, perhaps before the call returns, and must be safe to
// call after its connection has gone.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/result.h"
#include "base/units.h"

namespace tidemark::nbd {

// The largest read or write of any export. Trim and write-zeroes may be any size.
inline constexpr std::uint32_t kMaxPayloadBytes = 32 * kMiB;
// As an Error::code: the request gets no answer, and its connection is closed.
inline constexpr int kNoAnswer = -1;

struct Run {
  std::uint64_t length = 0;
  bool is_hole = false;  // A hole reads as zeroes.
};

// What has changed in an export since some earlier moment: the context "qemu:dirty-bitmap:NAME".
class Bitmap {
 public:
  virtual ~Bitmap() = default;
  virtual std::string name() const = 0;
  // As Export::block_status(), where a hole is what has not changed.
  virtual void status(std::uint64_t offset, std::uint64_t length,
                      Callback<Result<std::vector<Run>>> done) = 0;
};

// Error::code is the errno for the client; 0 means EIO.
class Export {
 public:
  virtual ~Export() = default;
  virtual std::uint64_t size() const = 0;
  virtual bool read_only() const = 0;
  // As advertised: at least 256 KiB. A write that was widened to whole sectors may be one longer.
  virtual std::uint32_t max_write_bytes() const { return kMaxPayloadBytes; }
  // Whether its client is a mapped device, which is connected whether anybody uses it or not.
  virtual bool is_for_a_device() const { return false; }
  virtual void read(std::uint64_t offset, std::uint32_t length, Callback<Result<Bytes>> done) = 0;
  // `data` need only last for the call.
  virtual void write(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) = 0;
  // The same, but `data` lasts as long as `done` does, so it can be taken in a little at a time.
  virtual void write_lent(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) {
    write(offset, data, fua, std::move(done));
  }
  // Both trim and write-zeroes.
  virtual void zero(std::uint64_t offset, std::uint64_t length, bool fua,
                    Callback<Status> done) = 0;
  // Calls `changes` at once. What it changes on this export is one request, which no cut may part.
  virtual void as_one(Callback<> changes) { changes(); }
  // Covers writes answered on every connection.
  virtual void flush(Callback<Status> done) = 0;
  // Consecutive runs from `offset`: at least one, and no further than `length`.
  virtual void block_status(std::uint64_t offset, std::uint64_t length,
                            Callback<Result<std::vector<Run>>> done) = 0;
  virtual std::shared_ptr<Bitmap> bitmap() { return nullptr; }
  virtual std::string made_by() const { return {}; }  // Of a snapshot: the name of that key.
};

class Catalog {
 public:
  virtual ~Catalog() = default;
  virtual std::vector<std::string> names() const = 0;
  // An error's message goes to the client. Code ENOENT: no such export; any other: refused now.
  virtual Result<std::shared_ptr<Export>> open(const std::string& name) = 0;
};

}  // namespace tidemark::nbd
