#include "config/document.h"

#include <toml++/toml.h>
#include <xxhash.h>

#include <sstream>

#include "config/load.h"

namespace tidemark::config {
namespace {

void flatten(const toml::table& table, const std::string& prefix,
             std::map<std::string, std::string>& settings) {
  for (const auto& [key, value] : table) {
    const std::string name = prefix + std::string(key.str());
    if (name == "shards" || name == "tls_dir") continue;
    if (value.is_table()) {
      flatten(*value.as_table(), name + ".", settings);
      continue;
    }
    std::ostringstream text;
    text << toml::toml_formatter(value, toml::format_flags::none);
    std::erase(settings[name] = text.str(), '\n');
  }
}

}  // namespace

Result<Document> parse_document(const std::string& text, const std::string& path) {
  auto config = parse_config(text, path);
  TRY(config);
  Document document{text, std::move(*config)};
  const toml::table table = toml::parse(text);
  flatten(table, "", document.settings);
  for (const auto& [name, shard] : *table["shards"].as_table()) {
    const toml::array* volumes = shard.at_path("volumes").as_array();
    if (volumes == nullptr) continue;
    for (const toml::node& volume : *volumes) {
      const toml::table* paths = volume.at_path("paths").as_table();
      if (paths == nullptr) continue;
      flatten(*paths, volume.at_path("name").value_or(std::string()) + ".paths.",
              document.settings);
    }
  }
  return document;
}

Result<Document> load_document(const std::string& path) {
  const auto text = read_config_text(path);
  TRY(text);
  return parse_document(*text, path);
}

std::uint64_t fingerprint(const Document& document) {
  std::string all;
  for (const auto& [key, value] : document.settings) all += fmt::format("{}={}\n", key, value);
  for (const auto& [name, shard] : document.config.shards) {
    all += "\n" + name;
    for (const auto& [site, home] : shard.home) all += " " + home;
    for (const Volume& volume : shard.volumes) {
      all += fmt::format("\n {} {} {}", volume.name, volume.size, volume.database);
    }
  }
  return XXH3_64bits(all.data(), all.size());
}

}  // namespace tidemark::config
