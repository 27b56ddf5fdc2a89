// Writes that can be recognised without a record, for volumes that the load does not know.
#pragma once

#include "workload/exports.h"

namespace tidemark::lab {

Result<std::string> uri_of(const Result<workload::Exports>& exports, const std::string& volume);

// Fills `length` bytes, durably, with content that names the volume and each sector's place.
Status stamp(const Result<workload::Exports>& exports, const std::string& volume,
             std::uint64_t offset, std::uint64_t length);
// The volume must have exactly `size` bytes, all stamped.
Status check_stamps(const Result<workload::Exports>& exports, const std::string& volume,
                    std::uint64_t size);

}  // namespace tidemark::lab
