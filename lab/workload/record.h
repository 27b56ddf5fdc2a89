// Every write of a load: where it went, when, and what it depended on. Each thread of the load
// writes one stream; the checker maps them all (docs/formats/load-record.md).
#pragma once

#include <cstdint>
#include <deque>
#include <fstream>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"
#include "workload/content.h"
#include "workload/manifest.h"

struct XXH3_state_s;

namespace tidemark::workload {

constexpr Nanos kNever = Nanos::max();

enum class WriteKind : std::uint64_t { kLog, kPage, kBeacon, kTrim, kWriteZeroes };

// As it lies in the file. Times are CLOCK_BOOTTIME, and comparable only within a part of a run.
struct Write {
  Nanos submitted;     // Read before the request was sent.
  Nanos acknowledged;  // Read after its reply came. kNever: it may or may not have happened.
  WriteId depends_on : 48;
  std::uint64_t volume : 16;
  std::uint64_t sector : 40;
  std::uint64_t sectors_high : 8;
  std::uint64_t sectors_low : 8;
  WriteKind kind : 8;

  bool zeroes() const { return kind >= WriteKind::kTrim; }
  bool answered() const { return acknowledged != kNever; }
  std::uint64_t sectors() const { return sectors_high * 256U + sectors_low; }
  std::uint64_t end() const { return sector + sectors(); }
};
static_assert(sizeof(Write) == 32);

constexpr WriteId first_write_id(std::uint64_t run, std::uint64_t part, std::uint64_t stream) {
  return WriteId{run << 43 | part << 36 | stream << 32};
}
constexpr WriteId operator+(WriteId id, std::uint64_t count) {
  return WriteId{static_cast<std::uint64_t>(id) + count};
}
constexpr std::size_t run_of(WriteId id) { return static_cast<std::uint64_t>(id) >> 43; }
constexpr std::size_t stream_key(WriteId id) { return static_cast<std::uint64_t>(id) >> 32; }
constexpr std::uint32_t index_in_stream(WriteId id) { return static_cast<std::uint32_t>(id); }

// Keeps a write in memory until it, and all before it, are settled. For one thread.
class StreamWriter {
 public:
  StreamWriter(std::string path, WriteId first);

  WriteId next_id() const { return oldest_open_ + open_.size(); }
  WriteId add(const Write& write);
  void settle(WriteId id, Nanos acknowledged);
  Result<StreamSummary> finish();  // Writes that are still open are recorded as unanswered.

 private:
  void store_oldest();

  struct Open {
    Write write;
    bool settled = false;
  };
  std::string path_;
  std::ofstream file_;
  std::shared_ptr<XXH3_state_s> checksum_;
  std::deque<Open> open_;
  WriteId oldest_open_;
};

// A complete record, verified and mapped read-only. Thread-safe.
class Record {
 public:
  struct Stream {
    std::size_t manifest;  // Streams of one manifest share a clock.
    WriteId first;
    std::size_t first_ordinal;
    std::span<const Write> writes;
    std::shared_ptr<void> mapping;
  };

  static Result<Record> open(const std::string& folder);

  const std::vector<Manifest>& manifests() const { return manifests_; }
  const std::vector<std::string>& volumes() const { return manifests_[0].volumes; }
  std::uint64_t seed() const { return manifests_[0].seed; }
  std::size_t size() const { return size_; }
  std::uint64_t fingerprint() const { return fingerprint_; }

  bool contains(WriteId id) const;
  // These need contains(id).
  const Stream& stream(WriteId id) const { return streams_[stream_by_key_[stream_key(id)]]; }
  const Write& operator[](WriteId id) const { return stream(id).writes[index_in_stream(id)]; }
  std::size_t ordinal(WriteId id) const { return stream(id).first_ordinal + index_in_stream(id); }
  std::string describe(WriteId id) const;

  void for_each(auto&& visit) const {
    for (const Stream& stream : streams_) {
      for (std::size_t i = 0; i < stream.writes.size(); ++i) {
        visit(stream.first + i, stream.writes[i]);
      }
    }
  }

 private:
  Status map_stream(const std::string& folder, std::size_t manifest, std::size_t number);

  std::vector<Manifest> manifests_;
  std::vector<Stream> streams_;
  std::vector<int> stream_by_key_ = std::vector<int>(1 << 16, -1);
  std::size_t size_ = 0;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace tidemark::workload
