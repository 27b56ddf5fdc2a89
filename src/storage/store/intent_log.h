// Says which bytes of the volumes are being overwritten, before they are. So after a crash, blocks
// that the checkpoint's checksums no longer describe are told from those that went bad.
// Blocks. One thread at a time.
//
// Two files take turns. A checkpoint names where the log begins, and a file is reused only once a
// durable checkpoint has left it.
#pragma once

#include <array>

#include "env/disk.h"
#include "store/sum.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

// With `piece`, those bytes go into one block, which then has `sum`. Without, whole blocks are
// replaced: each then has `sum`, or if that is kUnsettled the journal or staging has their content.
// With no length, a write cuts the mark's cell there, which named the version `sum`.
struct Intent {
  std::uint64_t serial = 0;  // Of the volume's checksums.
  env::Range range;
  ByteView piece;
  Sum sum = kUnsettled;
};

void encode_intent(const Intent& intent, Bytes& out);
Result<std::vector<Intent>> decode_intents(ByteView bytes);

class IntentLog {
 public:
  // How a start takes a frame that cannot be read.
  enum class Unreadable : std::uint8_t {
    kIsBad,
    kFails,  // It may alone say what a block that was written in part should hold.
  };

  // Gives the encoded intents from `start` on, and makes them durable.
  Result<Bytes> recover(env::Disk& disk, const std::string& folder, std::uint64_t store_id,
                        const pb::IntentPlace& start, Unreadable unreadable);

  // Encoded intents, which are durable when it returns. After ENOSPC it may be called again.
  Status append(ByteView intents);
  // Where the log begins for a checkpoint of all up to now. `durable` is the last one's.
  pb::IntentPlace turn(const pb::IntentPlace& durable);

 private:
  env::File& file() const { return *files_[end_.generation() % files_.size()]; }
  void begin_generation(std::uint64_t generation);
  Result<std::optional<Bytes>> read_frame(Unreadable unreadable);
  Result<bool> read_at_end(Bytes& out, Unreadable unreadable);
  void pass(ByteView frame);

  std::array<std::shared_ptr<env::File>, 2> files_;
  std::uint64_t store_id_ = 0;
  pb::IntentPlace end_;
};

}  // namespace tidemark::store
