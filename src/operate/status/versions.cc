#include "status/versions.h"

#include <fmt/ranges.h>

#include "status/site_status.h"

namespace tidemark::status {

std::string describe_unlike_versions(const Answers& here, const Answers* there) {
  std::map<std::string, std::vector<std::string>> nodes;
  for (const Answers* site : {&here, there}) {
    if (site == nullptr) continue;
    for (const auto& [node, answer] : site->nodes) {
      const std::string& version = answer.fitness().version();
      nodes[version.empty() ? "0.1.0" : version].push_back(node);
    }
  }
  if (nodes.size() < 2) return "";
  std::vector<std::string> parts;
  parts.reserve(nodes.size());
  for (const auto& [version, names] : nodes) parts.push_back(version + " on " + name_a_few(names));
  return fmt::format("the nodes' versions differ ({}): finish the upgrade", fmt::join(parts, "; "));
}

}  // namespace tidemark::status
