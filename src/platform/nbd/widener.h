// Turns changes of any offset and length into changes of whole sectors, by reading the rest of
// their first and last. One for each volume, shared by its connections. Loop thread only.
//
// Invariant: requests that share a sector are passed on in the order in which they came, so the
// rest of a sector is never written back older than it is. No other request waits.
#pragma once

#include <deque>
#include <list>
#include <memory>
#include <variant>

#include "nbd/backend.h"

namespace tidemark::nbd {

inline constexpr std::uint64_t kSectorBytes = 512;  // Every export's size is a multiple.
// A larger write is lent. It is more than the scratch buffer of a session holds.
inline constexpr std::size_t kMostBytesInOneGo = 1 * kMiB;

// A short unaligned trim or zeroing becomes one write, which every export takes. This gives the
// memory that it then takes, or zero.
constexpr std::uint64_t bytes_to_write_for_zeroes(std::uint64_t offset, std::uint64_t length) {
  return (offset | length) % kSectorBytes != 0 && length <= 128 * kKiB ? length : 0;
}

// Make it with make_shared.
class Widener : public std::enable_shared_from_this<Widener> {
 public:
  // A change fails whole if the rest of a sector cannot be read.
  std::shared_ptr<Export> in_front_of(std::shared_ptr<Export> volume);

 private:
  class Front;

  // A sector that a write covers only in part.
  struct Edge {
    std::uint64_t offset = 0;
    Bytes rest;  // The sector as the earlier requests leave it. Empty until that is known.
  };
  struct Write {
    std::uint64_t offset = 0;
    Bytes sectors;  // With the client's `length` bytes in their place.
    std::uint64_t length = 0;
    bool fua = false;
    Callback<Status> done;
    std::vector<Edge> edges;
    std::uint64_t gap = 0;  // Of a long zeroing: the zeroes that lie between its two `sectors`.
  };
  struct Waiting {
    std::shared_ptr<Export> volume;
    std::uint64_t begin = 0;  // Of its sectors.
    std::uint64_t end = 0;
    bool is_change = false;
    std::variant<Write, Callback<>> work;  // The second passes on a request as it is.
    std::size_t blockers = 0;              // Earlier ones that share a sector.

    bool overlaps(std::uint64_t from, std::uint64_t to) const { return begin < to && from < end; }
  };
  using Place = std::list<Waiting>::iterator;

  bool is_free(std::uint64_t offset, std::uint64_t length) const;
  void write(std::shared_ptr<Export> volume, std::uint64_t offset, ByteView data, bool fua,
             Callback<Status> done, std::uint64_t gap = 0);
  void add(Waiting waiting);
  void run(Place place);
  void step(Place place);
  // `written` is what its sectors hold now, or empty if that is not known.
  void leave(Place place, ByteView written);

  std::list<Waiting> waiting_;  // Oldest first. The server's budget bounds them.
  std::deque<Place> ready_;
  bool is_running_ = false;
};

}  // namespace tidemark::nbd
