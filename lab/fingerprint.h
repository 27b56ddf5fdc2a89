// A checksum of every sector of a site's volumes, so that an image can be compared with a later
// one.
#pragma once

#include <map>

#include "lab/files.h"
#include "workload/exports.h"

namespace tidemark::lab {

// By volume and offset. Sectors of zeroes are left out.
using Fingerprint = std::map<std::string, std::map<std::uint64_t, std::uint64_t>>;

Result<Fingerprint> take_fingerprint(const Result<workload::Exports>& exports);

// What `tidemark salvage` put under `folder`, laid over the image that was promoted, must give the
// deposed site's last image. Gives how many bytes of data were salvaged.
Result<std::uint64_t> check_salvage(const Path& folder, Fingerprint promoted,
                                    const Result<workload::Exports>& deposed);

}  // namespace tidemark::lab
