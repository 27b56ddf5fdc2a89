// Any text is either refused with its file's name, or yields a config that holds together.
#include "base/check.h"
#include "config/load.h"
#include "config/quantity.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidemark::config;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  if (const auto bytes = parse_size(text)) CHECK(!format_size(*bytes).empty());
  if (const auto time = parse_duration(text)) CHECK(!format_duration(*time).empty());
  const auto config = parse_config(text, "/etc/cluster.toml");
  if (!config) {
    CHECK(config.error().message.starts_with("/etc/cluster.toml:"));
    return 0;
  }
  CHECK(config->sites.size() == 2 && config->sites.contains(config->first_source));
  for (const auto& [name, shard] : config->shards) {
    CHECK(shard.home.size() == 2);
    for (const auto& [site, node] : shard.home) CHECK(config->nodes.at(node).site == site);
  }
  return 0;
}
