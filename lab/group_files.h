// The files that an operator would write for a real group: its config and its certificates.
#pragma once

#include "lab/layout.h"
#include "lab/options.h"

namespace tidemark::lab {

// Fails if `tidemark` would refuse the result.
Status write_config(const Layout& layout, const Options& options);
Status write_certificates(const Layout& layout);
Status write_certificate(const Layout& layout, const Member& member);

// Edits of the config, for `tidemark reload`. A host's shard is at home on the west's first node.
Status set_volume(const Layout& layout, const std::string& shard, const std::string& volume,
                  std::uint64_t size);  // Adds it, or changes its size.
Status remove_volume(const Layout& layout, const std::string& shard, const std::string& volume);
Status add_host(const Layout& layout, const Member& host, const std::string& shard,
                const std::string& volume, std::uint64_t size);
Status remove_host(const Layout& layout, const Member& host, const std::string& shard);

}  // namespace tidemark::lab
