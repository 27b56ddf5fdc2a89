// Small files. Failures of std::filesystem itself are thrown, and end the command.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"
#include "workload/system.h"

namespace tidemark::lab {

using Path = std::filesystem::path;

// For a step that must be followed by cleaning up.
template <typename Step>
Status without_exceptions(const Step& step) try {
  return step();
} catch (const std::exception& error) {
  return fail("{}", error.what());
}

// Empty if the file cannot be read.
std::string read_file(const Path& path);
std::string last_lines(const Path& path, int count);
// A reader sees the old text or the new. Makes the folder if it is missing.
Status write_file(const Path& path, std::string_view text);

}  // namespace tidemark::lab
