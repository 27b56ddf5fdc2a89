// The store's one piece of mutable metadata, kept twice in one file.
//
// Invariant: a save completes only when both slots hold it, so one damaged slot never brings back
// an older state; and a slot is overwritten only while the other is durable.
#pragma once

#include <memory>
#include <vector>

#include "env/env.h"
#include "store/host.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

// Every call blocks.
class SuperblockFile {
 public:
  // The file has a piece of this size for each slot in turn, as many as the contents need.
  static constexpr std::uint64_t kSlotBytes = 256 * kKiB;

  SuperblockFile(std::shared_ptr<env::File> file, std::string path)
      : file_(std::move(file)), path_(std::move(path)) {}

  Status allocate() { return file_->allocate({0, 2 * kSlotBytes}); }
  // The newest intact slot. Must precede write() on an existing file.
  Result<pb::Superblock> load() { return read(true); }
  // The same for a file that another may be writing: it changes nothing.
  Result<pb::Superblock> peek() { return read(false); }
  Status write(ByteView serialized);

 private:
  Result<pb::Superblock> read(bool will_write);
  void reserve_beyond(std::uint64_t slot_bytes);
  Status write_slot(int index, ByteView slot);

  std::shared_ptr<env::File> file_;
  std::string path_;
  std::uint64_t sequence_ = 0;
  std::uint64_t reserved_ = kSlotBytes;  // For each slot.
};

// Loop thread only. Changes to contents() become durable together, at the next save.
class Superblock {
 public:
  Superblock(env::Loop& loop, Host& host, SuperblockFile file, pb::Superblock contents);

  pb::Superblock& contents() { return contents_; }
  const pb::Superblock& contents() const { return contents_; }
  const Bytes& durable_state() const { return durable_state_; }
  // `done` runs once the present contents, or later ones, are durable. It must not destroy this.
  void save(Callback<> done);

 private:
  void start_write();

  Host& host_;
  SuperblockFile file_;
  pb::Superblock contents_;
  Bytes durable_state_;
  std::vector<Callback<>> waiting_;  // For the next write.
  bool is_writing_ = false;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::store
