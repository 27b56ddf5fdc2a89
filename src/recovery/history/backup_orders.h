// What a backup key may ask of a copy: to make snapshots of its own, and to end them.
#pragma once

#include "history/shelf.h"

namespace tidemark::history {

// The order as that key may give it. A command deletes leftovers in passing, whoever made them, so
// other keys' snapshots are left out of a deletion, which is not refused for them.
Result<proto::Request> narrow_for_backup(const proto::Request& request, const std::string& key,
                                         const Shelf& shelf);

}  // namespace tidemark::history
