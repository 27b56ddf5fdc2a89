// Data that a node finds in an adopted file or device, which its store knows nothing of. It may be
// the only copy, or the image of a store whose disk is not mounted. So a copy that receives takes
// such a file only on the operator's word. Every call blocks.
#pragma once

#include "config/config.h"
#include "env/disk.h"
#include "store/holds_data.h"
#include "store/store.h"

namespace tidemark::node {

// For a volume that holds data on that node.
Status check_may_overwrite(env::Disk& disk, const config::Node& node, const config::Volume& volume);
// For a file or device that is new to the node. If it is larger than its volume, what it holds may
// go on past the volume's end, where nothing is served or replicated and a growth writes zeroes.
Status check_may_be_larger(env::Disk& disk, const std::string& data_dir,
                           const store::VolumeSpec& volume);
// The word counts once, whether it was needed or not, so that it excuses no later mistake.
Status use_up_the_word(env::Disk& disk, const config::Node& node, const config::Volume& volume);

}  // namespace tidemark::node
