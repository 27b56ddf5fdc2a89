// For commands that bring up a lab of their own, tell what happens in it, and take it down.
#pragma once

#include <cstdio>
#include <functional>

#include "lab/files.h"

namespace tidemark::lab {

// Runs `work` on a new folder in `parent`, and then takes down the lab in it. The folder stays
// only if `work` fails. From the first call on, a signal to end the program only sets
// is_interrupted(), since the lab's processes would outlive it. Thread-safe.
Status in_scratch_folder(std::string_view name, const std::function<Status(const Path&)>& work,
                         const Path& parent = std::filesystem::temp_directory_path());
bool is_interrupted();

template <typename... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  fmt::print("{}\n", fmt::format(format, std::forward<Args>(args)...));
  std::fflush(stdout);
}

}  // namespace tidemark::lab
