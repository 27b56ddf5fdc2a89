#include "config/load.h"

#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>
#include <system_error>

#include "config/sections.h"

namespace tidemark::config {
namespace {

// toml++ 3.3 recurses once for each dot of a key, with no limit.
Status check_dots(std::string_view text, const std::string& path) {
  constexpr std::size_t kMostDots = 4096;
  std::size_t line = 1;
  std::size_t dots = 0;
  for (const char c : text) {
    if (c == '\n') {
      ++line;
      dots = 0;
    } else if (c == '.' && ++dots > kMostDots) {
      return fail("{}:{}: a line has at most {} dots: split it", path, line, kMostDots);
    }
  }
  return {};
}

Result<toml::table> parse_toml(std::string_view text, const std::string& path) {
  if (text.size() > kMaxConfigBytes) {
    return fail("{}: a config file has at most {} MiB: is this the right file?", path,
                kMaxConfigBytes / kMiB);
  }
  if (text.contains('\0')) return fail("{}:1: holds NUL bytes: save it as UTF-8 text", path);
  TRY(check_dots(text, path));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: not valid TOML at column {}: {}", path, error.source().begin.line,
                error.source().begin.column, error.description());
  }
}

void read_replication(const Field& table, Config& config) {
  table.allow_only({"enabled", "bandwidth_cap", "cut_period", "cut_hold_limit", "cut_method",
                    "mirrors", "source_copies", "target_copies"});
  if (const Field field = table["enabled"]) config.replicate = field.boolean();
  if (const Field field = table["bandwidth_cap"]) {
    config.bandwidth_cap = field.rate("10 kB/s", "1 TB/s");
  }
  if (const Field field = table["target_copies"]) {
    config.standby_copies = field.number() == 1 ? 1 : 2;
    if (field.number() != config.standby_copies) field.refuse("write 1 or 2");
  }
  if (const Field field = table["source_copies"]) {
    config.source_copies = field.number() == 2 ? 2 : 1;
    if (field.number() != config.source_copies) field.refuse("write 1 or 2");
    if (config.source_copies > config.standby_copies) {
      field.refuse("write 1, or set target_copies to 2, since the sites can change roles");
    }
  }
  if (const Field field = table["cut_period"]) config.cut_period = field.duration("1 ms", "10 s");
  if (const Field field = table["cut_hold_limit"]) {
    config.cut_hold_limit = field.duration("1 ms", "20 ms");
  }
  if (const Field field = table["cut_method"]; field && field.text() != "bounded-time") {
    field.refuse("delete this line, since all cuts are now by bounded time");
  }
  if (const Field field = table["mirrors"]) {
    const std::string mode = field.one_of({"auto", "on", "off"}, "a mirror mode");
    if (mode != "auto") config.mirrors = mode == "on" ? Mirrors::kOn : Mirrors::kOff;
  }
}

void read_storage(const Field& table, Config& config) {
  table.allow_only({"journal_size", "save_size", "spool_size"});
  if (const Field field = table["journal_size"]) {
    config.journal_size = field.size("1 MiB", "16 GiB");
  }
  if (const Field field = table["save_size"]) config.save_size = field.size("0 B", "1 PiB");
  if (const Field field = table["spool_size"]) config.spool_size = field.size("0 B", "1 PiB");
}

void read_history(const Field& table, History& history) {
  table.allow_only({"window", "interval", "size", "view_size", "view_memory", "longest_lock"});
  if (const Field field = table["window"]) history.window = field.duration("0 s", "8760 h");
  if (const Field field = table["interval"]) history.interval = field.duration("250 ms", "24 h");
  if (const Field field = table["size"]) history.size = field.size("1 MiB", "1 PiB");
  if (const Field field = table["view_size"]) history.view_size = field.size("1 MiB", "1 PiB");
  if (const Field field = table["view_memory"]) history.view_memory = field.size("1 MiB", "1 TiB");
  if (const Field field = table["longest_lock"]) {
    history.longest_lock = field.duration("0 s", "3650 d");
  }
}

void read_failover(const Field& table, Failover& failover) {
  table.allow_only({"start_unconfirmed", "move_after", "rebuild_after"});
  if (const Field field = table["start_unconfirmed"]) failover.start_unconfirmed = field.boolean();
  if (const Field field = table["move_after"]) {
    failover.move_after.reset();
    if (field.text() != "never") failover.move_after = field.duration("1 s", "24 h");
  }
  if (const Field field = table["rebuild_after"]; field && field.text() != "never") {
    failover.rebuild_after = field.duration("1 s", "30 d");
  }
}

Config read_group(const Field& root, const Source& source, Claims& claims) {
  Config config{.group = root["group"].name()};
  const Field tls_dir = root["tls_dir"];
  config.tls_dir = tls_dir ? tls_dir.path() : source.resolve("tls");
  read_sites(root["sites"], claims, config);
  return config;
}

Result<Config> parse(std::string_view text, const std::string& path,
                     const std::function<Config(const Field&, const Source&)>& read) {
  const Result<toml::table> table = parse_toml(text, path);
  TRY(table);
  std::error_code error;
  Source source{.path = path, .folder = std::filesystem::absolute(path, error).parent_path()};
  if (error) return fail("{}: cannot find its folder: {}", path, error.message());

  Config config = read(Field(source, *table), source);
  if (source.mistake) return std::unexpected(*source.mistake);
  return config;
}

}  // namespace

Result<Config> parse_config(std::string_view text, const std::string& path) {
  return parse(text, path, [](const Field& root, const Source& source) {
    root.allow_only({"group", "first_source", "tls_dir", "replication", "storage", "history",
                     "failover", "sites", "nodes", "shards"});
    Claims claims;
    Config config = read_group(root, source, claims);
    read_replication(root["replication"], config);
    read_storage(root["storage"], config);
    read_history(root["history"], config.history);
    read_failover(root["failover"], config.failover);
    config.first_source = root["first_source"].one_of(names_in(config.sites), "a site");
    read_nodes(root["nodes"], claims, config);
    read_shards(root["shards"], claims, config);
    return config;
  });
}

Result<Config> parse_own_part(std::string_view text, const std::string& path,
                              const std::string& node) {
  return parse(text, path, [&](const Field& root, const Source& source) {
    Claims claims;
    Config config = read_group(root, source, claims);
    if (const Field entry = root["nodes"][node]) read_node(entry, claims, config);
    return config;
  });
}

Result<std::string> read_config_text(const std::string& path) {
  const auto close = [](std::FILE* file) { std::fclose(file); };
  const std::unique_ptr<std::FILE, decltype(close)> file(std::fopen(path.c_str(), "re"));
  std::string text;
  if (file) {
    text.resize(kMaxConfigBytes + 1);
    text.resize(std::fread(text.data(), 1, text.size(), file.get()));
  }
  if (!file || std::ferror(file.get()) != 0) {
    return fail("{}: cannot read the config file: {}", path,
                std::generic_category().message(errno));
  }
  return text;
}

Result<Config> load_config(const std::string& path) {
  const auto text = read_config_text(path);
  TRY(text);
  return parse_config(*text, path);
}

}  // namespace tidemark::config
