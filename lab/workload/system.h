// The few things that the load and the checker need of the operating system.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "os/descriptor.h"

namespace tidemark::workload {

Nanos boot_time();  // CLOCK_BOOTTIME: the clock of the record, and of `tidemark status`.

Result<std::string> read_file(const std::string& path);
Status write_file(const std::string& path, std::string_view content);  // Whole or not at all.

std::string path_of(const os::Descriptor& file);  // Opens it anew, from its start.

// `tidemark` and `tidemark-lab` are installed side by side.
std::string sibling_program(std::string_view name);
// From now on `path` stands in for the `tidemark` there. Call it before any thread starts.
void use_tidemark_at(std::string path);

// Runs the `tidemark` that lies beside this program, and hands over each line that it prints. It
// is killed as soon as `cancelled` says so. If it fails, the error holds what it said.
Status run_tidemark(std::vector<std::string> arguments,
                    const std::function<void(std::string_view)>& on_line,
                    const std::function<bool()>& cancelled);

}  // namespace tidemark::workload
