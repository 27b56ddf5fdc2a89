// Reads and checks the group's TOML file.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "config/config.h"

namespace tidemark::config {

inline constexpr std::size_t kMaxConfigBytes = 4 * kMiB;
inline constexpr std::size_t kMaxVolumes = 32'768;

// An error names the file, the line and what to do. Relative paths start at the file's folder.
Result<Config> load_config(const std::string& path);
Result<std::string> read_config_text(const std::string& path);
Result<Config> parse_config(std::string_view text, const std::string& path);
// Only the group, its sites, tls_dir and the entry of `node`. The rest may have mistakes.
Result<Config> parse_own_part(std::string_view text, const std::string& path,
                              const std::string& node);

}  // namespace tidemark::config
