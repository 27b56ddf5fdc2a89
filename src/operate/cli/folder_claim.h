// Makes a data folder a node's own, before the node acts on anything in it.
#pragma once

#include "cli/command.h"
#include "group/follower.h"
#include "node/folder_roll.h"
#include "setup/stamp.h"

namespace tidemark::cli {

// Whether etcd knows the node by other folders. Ask before the node listens: it may take a second,
// in which commands would be refused.
Result<node::FolderRoll::Listing> look_up_folder(const group::Seat& seat,
                                                 const setup::Stamps& stamps);
// Waits until each store is known to be the group's, and then stamps them all. `roll` must live as
// long as the node.
Status claim_folder(Session& session, const group::Seat& seat, const setup::Stamps& stamps,
                    node::FolderRoll::Listing listing, node::FolderRoll& roll);

}  // namespace tidemark::cli
