// A stretch of the journal as the spool keeps it: its records in order, less those that later ones
// of the same stretch overwrite whole. So only its end is a state that the volumes had.
// Its stored form needs nothing else to be read. See docs/formats/backlog.md.
#pragma once

#include <memory>
#include <vector>

#include "store/store.h"

namespace tidemark::backlog {

// Of the journal. A span is held in memory whole, and nothing folds between two.
inline constexpr std::uint64_t kMaxSpanBytes = 8 * kMiB;

class Span {
 public:
  // `journal` has the records from `begin` to `end`.
  static Result<Span> fold(store::JournalReader& journal, Lsn begin, Lsn end);
  static Result<Span> decode(ByteView stored, Lsn begin, Lsn end);
  Bytes encode() const;

  Lsn begin() const { return begin_; }
  Lsn end() const { return end_; }
  std::uint64_t data_bytes() const { return data_bytes_; }

  struct Slice {
    Lsn end{};
    std::uint64_t data_bytes = 0;
    std::unique_ptr<store::JournalReader> records;  // They have no `begin` and no hash.
  };
  // The records that end after `from`: at least one, and else as many as fit in `max_bytes`.
  static Slice slice(std::shared_ptr<const Span> span, Lsn from, std::uint64_t max_bytes);

 private:
  struct Write {
    Lsn end{};
    Extent extent;
    bool is_zero = false;
    std::size_t at = 0;  // In bytes_.
    store::Checksum checksum{};

    std::uint64_t data_bytes() const { return is_zero ? 0 : extent.length; }
  };
  class Reader;

  Span(Lsn begin, Lsn end) : begin_(begin), end_(end) {}
  ByteView data_of(const Write& write) const {
    return ByteView(bytes_).substr(write.at, write.data_bytes());
  }

  std::uint64_t checksum() const;

  Lsn begin_;
  Lsn end_;
  std::vector<Write> writes_;
  Bytes bytes_;
  std::uint64_t data_bytes_ = 0;
};

using Spans = std::vector<std::shared_ptr<const Span>>;

}  // namespace tidemark::backlog
