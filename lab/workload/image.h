// Reads a whole volume, over NBD or from a raw file.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "base/result.h"

namespace tidemark::workload {

// Gets whole sectors, in order of offset.
using ImageVisitor = std::function<void(std::uint64_t offset, std::span<const char> data)>;

// Returns the size. What is not visited was declared to read as zeroes.
Result<std::uint64_t> read_image(const std::string& uri, const ImageVisitor& visit);

}  // namespace tidemark::workload
