// The blocks of an adopted file that its checksums do not vouch for. Once the folder has been
// judged old, those are later writes, perhaps their only copy. So they are kept before they are
// replaced, in the sparse image FOLDER/salvage/VOLUME.newer.
#pragma once

#include <atomic>

#include "store/sum_table.h"

namespace tidemark::store {

class Strangers {
 public:
  Strangers(env::Disk& disk, const std::string& shard_folder, const std::string& volume);

  // Blocks with no checksum yet count too. Anything but a replay sets those aside by itself.
  void expect_replay() { expects_replay_ = true; }
  // Nobody could judge the folder, so they are also kept from its replay.
  void set_is_wary(bool is_wary) { is_wary_ = is_wary; }
  bool is_wary() const { return is_wary_; }
  // Durably keeps those that a write of `data`, or else of zeroes, would change. Blocks.
  Status keep(env::File& file, SumTable& sums, std::uint64_t size, env::Range range, ByteView data);

 private:
  env::Disk& disk_;
  const std::string path_;
  std::atomic<bool> expects_replay_ = false;
  std::atomic<bool> is_wary_ = false;
};

}  // namespace tidemark::store
