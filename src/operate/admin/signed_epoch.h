// A new authority voids the signature of the present epoch, by which one node can fence the old
// site. So a reload signs it again, and the config carries that to every node's disk.
#pragma once

#include "admin/desk.h"

namespace tidemark::admin {

// The next edition's `signed_epoch`, given the source's answers and the last edition's. Empty if
// none is needed, or if only one node of several speaks for the epoch.
Result<Bytes> sign_epoch_again(const Desk& desk, const std::string& source,
                               const status::Answers& answers, const Bytes& last);

}  // namespace tidemark::admin
