// Makes small volumes behave like the customer's terabytes: none of their data stays in the page
// cache, each read of their disks takes time, and their files are in many pieces.
#pragma once

#include <thread>

#include "lab/lab.h"

namespace tidemark::bench {

struct Coldness {
  bool is_cold = false;
  Nanos read_time = 1500us;
  std::string fragmented = "16MiB";  // So much of each source volume begins in 4 KiB extents.
};

// Before the nodes first start. The files have no holes in that part, and read as zeroes.
Status fragment_volumes(const lab::Layout& layout, std::uint64_t bytes);

// Takes the files that lie in at least so many folders below `top` out of the page cache, unless
// dirty.
void evict_below(const lab::Path& top, int folders);
// Takes out of the page cache what the node holds of volumes, backlogs and staging, unless dirty.
void evict_volumes(const lab::Layout& layout, const lab::Member& node);

// While it lives, the nodes' disks are slow to read, and what they hold of volumes, backlogs and
// staging leaves the page cache five times a second.
class ColdDisks {
 public:
  static Result<std::unique_ptr<ColdDisks>> start(const lab::Layout& layout, Nanos read_time);
  explicit ColdDisks(lab::Layout layout);
  ~ColdDisks();

 private:
  lab::Layout layout_;
  std::jthread evictor_;
};

// What a site's nodes have read from their own devices. All zero if they have none.
struct DiskReads {
  double requests = 0;
  double bytes = 0;
};
DiskReads disk_reads(const lab::Layout& layout, lab::Site site);

}  // namespace tidemark::bench
