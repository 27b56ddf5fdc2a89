// Where each volume can be reached.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tidemark::workload {

struct Export {
  std::string volume;
  std::string uri;   // An NBD URI or, for the checker only, the path of a raw file.
  std::string host;  // Groups latencies, and decides which part of a load owns the volume.
};
using Exports = std::vector<Export>;

// Lines of "VOLUME NBD-URI". The host is the URI's socket or address.
Result<Exports> parse_exports(std::string_view text);

// Asks `tidemark exports` where the site serves each volume now. The host is its home node.
Result<Exports> site_exports(const std::string& config_path, const std::string& site);

// Each file of the folder is the volume of that name, less any ".img" or ".raw".
Result<Exports> image_files(const std::string& folder);

}  // namespace tidemark::workload
