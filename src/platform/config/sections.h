// Readers for the file's named sections. Each needs those before it. Private to the loader.
#pragma once

#include "config/claims.h"
#include "config/field.h"

namespace tidemark::config {

void read_sites(const Field& sites, Claims& claims, Config& config);
void read_node(const Field& entry, Claims& claims, Config& config);
void read_nodes(const Field& nodes, Claims& claims, Config& config);
void read_shards(const Field& shards, Claims& claims, Config& config);

}  // namespace tidemark::config
