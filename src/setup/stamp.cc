#include "setup/stamp.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "env/whole_file.h"
#include "os/disk.h"
#include "pki/authority.h"

namespace tidemark::setup {
namespace {

constexpr std::uint64_t kMostBytes = 64 * kKiB;

constexpr std::size_t kKeyDigits = 64;
constexpr std::size_t kMostSpoiltDigits = 32;  // Two keys agree in some four digits.

// That of the shards comes first, so that no crash leaves only the other.
std::array<std::string, 2> paths_of(const config::Node& node) {
  return {node.data_dir + "/shards/.owner", node.data_dir + "/owner"};
}

std::string first_line(const config::Config& config, const config::Node& node) {
  return fmt::format("node {} of group {}", node.name, config.group);
}

std::string last_line(std::string_view rest) {
  return fmt::format("sum {:016x}\n", XXH3_64bits(rest.data(), rest.size()));
}

Result<Bytes> read_stamp(const std::string& path) {
  os::Disk disk;
  return env::read_file(disk, path, kMostBytes);
}

bool is_nearly(std::string_view found, std::string_view key) {
  std::size_t spoilt = 0;
  for (std::size_t at = 0; at < kKeyDigits; ++at) spoilt += found[at] != key[at] ? 1 : 0;
  return spoilt > 0 && spoilt <= kMostSpoiltDigits;
}

// The first stamps had no sum, and are judged by their shape.
bool is_intact(std::string_view text, const std::set<std::string>& keys) {
  if (!text.starts_with("node ") || !text.ends_with('\n')) return false;
  if (const std::size_t sum = text.find("\nsum "); sum != std::string_view::npos) {
    return text.substr(sum + 1) == last_line(text.substr(0, sum + 1));
  }
  const std::string_view owner = text.substr(0, text.find('\n'));
  text.remove_prefix(owner.size() + 1);
  if (text.empty() || !owner.contains(" of group ") ||
      !std::ranges::all_of(owner, [](char letter) { return letter >= ' ' && letter <= '~'; })) {
    return false;
  }
  for (; !text.empty(); text.remove_prefix(kKeyDigits + 1)) {
    if (text.find_first_not_of("0123456789abcdef") != kKeyDigits || text[kKeyDigits] != '\n' ||
        std::ranges::any_of(keys, [&](const auto& key) { return is_nearly(text, key); })) {
      return false;
    }
  }
  return true;
}

Result<Stamp> check_one(const config::Config& config, const config::Node& node,
                        const std::string& path) {
  const auto text = read_stamp(path);
  if (!text && text.error().code == ENOENT) return Stamp::kMissing;
  if (!text && (text.error().code == EIO || text.error().code == EBADMSG)) return Stamp::kDamaged;
  TRY(text);
  const auto keys = pki::authority_fingerprints(config.tls_dir);
  TRY(keys);
  if (!is_intact(*text, *keys)) return Stamp::kDamaged;
  const std::string folder = path.substr(0, path.rfind('/'));
  const std::string owner = text->substr(0, text->find('\n'));
  if (owner != first_line(config, node)) {
    return fail("{} is the folder of {:?}: give {} its own folder, or an empty one", folder, owner,
                node.name);
  }
  if (std::ranges::any_of(*keys, [&](const auto& key) { return text->contains(key); })) {
    return Stamp::kOwn;
  }
  return fail(
      "{} is the folder of another group of this name, with another authority: give {} its own "
      "folder, or an empty one. Only if you have replaced this group's authority, delete {}",
      folder, node.name, fmt::join(paths_of(node), " and "));
}

}  // namespace

Result<Stamps> check_stamp(const config::Config& config, const config::Node& node) {
  const auto [shards, folder] = paths_of(node);
  const auto of_folder = check_one(config, node, folder);
  TRY(of_folder);
  const auto of_shards = check_one(config, node, shards);
  TRY(of_shards);
  return Stamps{*of_folder, *of_shards};
}

Status stamp(const config::Config& config, const config::Node& node) {
  const auto keys = pki::authority_fingerprints(config.tls_dir);
  TRY(keys);
  std::string text = fmt::format("{}\n{}\n", first_line(config, node), fmt::join(*keys, "\n"));
  text += last_line(text);
  os::Disk disk;
  TRY(disk.make_folders(node.data_dir + "/shards"));
  for (const std::string& path : paths_of(node)) {
    if (read_stamp(path).value_or("") != text) TRY(env::replace_file(disk, path, text));
  }
  return {};
}

}  // namespace tidemark::setup
