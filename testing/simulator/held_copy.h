// Reads a standby's copy of a shard straight off its simulated disk, as docs/formats/store.md
// describes it, with none of the store's recovery, overlay or applier.
//
// It takes only what is synced of the superblock and the journal, so a cut that is found here
// survives a power cut. It takes the volumes as they are, so it sees anything applied too early.
#pragma once

#include <optional>

#include "fake/disk.h"
#include "ship/ship.pb.h"
#include "simulator/image.h"
#include "store/superblock.pb.h"
#include "wire/common.pb.h"

namespace tidemark::simulator {

std::optional<store::pb::Superblock> read_superblock(const fake::Disk& disk,
                                                     const std::string& folder);

// The image that promoting this copy at `cut` would give. None if it does not hold that cut.
// Empty if it does, but does not claim to have the part whole at that cut.
std::optional<Image> read_held_cut(const fake::Disk& disk, const std::string& folder,
                                   const Part& part, const wire::CutName& cut);

// Its volumes and its staging, without the records that wait in its journal.
std::optional<Image> read_applied(const fake::Disk& disk, const std::string& folder,
                                  const Part& part);

// What a copy that is amid a rejoin has of the image that it was deposed with. It is right wherever
// nothing was set aside. None if it is amid no rejoin.
std::optional<Image> read_deposed(const fake::Disk& disk, const std::string& folder,
                                  const Part& part);

struct Received {
  ship::proto::Progress progress;
  Image image;  // Empty unless the copy is exact, and claims to have the part whole.
};
// What a copy holds after its last durable batch. None if it has had none.
std::optional<Received> read_received(const fake::Disk& disk, const std::string& folder,
                                      const Part& part);

}  // namespace tidemark::simulator
