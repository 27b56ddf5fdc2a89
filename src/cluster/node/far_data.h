// A handover may come between the reload that adopts a file and the end of its first copy. The data
// is then only on the old owner. So the heir leaves the volume out until the shard has moved back,
// and the old owner takes its file for found data; see node/found_data.h.
#pragma once

#include "node/role.h"

namespace tidemark::node {

// For the state with which `heir` begins to serve.
void note_uninherited(const Copy& heir, proto::ShardState& state);
// Of an owner, and a volume that its layout lacks.
bool awaits_its_data(const Copy& owner, const config::Volume& volume);
std::string why_it_awaits_its_data(const Copy& owner, const std::string& volume);

// The layout of an old owner, less its adopted volumes that the heir cannot have got at `seal`.
ship::proto::Layout without_unbequeathed(const Copy& copy, ship::proto::Layout layout, Lsn seal);

}  // namespace tidemark::node
