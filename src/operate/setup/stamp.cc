#include "setup/stamp.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <random>

#include "env/faults.h"
#include "env/whole_file.h"
#include "os/disk.h"
#include "pki/authority.h"
#include "store/stamp.h"

namespace tidemark::setup {
namespace {

constexpr std::size_t kKeyDigits = 64;
constexpr std::size_t kMostSpoiltDigits = 32;  // Two keys agree in some four digits.

// That of the shards comes first, so that no crash leaves only the other.
std::array<std::string, 2> paths_of(const config::Node& node) {
  return {node.data_dir + "/shards/.owner", node.data_dir + "/owner"};
}

std::string first_line(const config::Config& config, const config::Node& node) {
  return fmt::format("node {} of group {}", node.name, config.group);
}

Result<Bytes> read_stamp(const std::string& path) {
  os::Disk disk;
  return store::read_stamp(disk, path);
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
    return text.substr(sum + 1) == store::last_line_of_stamp(text.substr(0, sum + 1));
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

bool names_any(std::string_view text, const std::set<std::string>& keys) {
  return std::ranges::any_of(keys, [&](const auto& key) { return text.contains(key); });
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
  if (names_any(*text, *keys)) return Stamp::kOwn;
  return fail(
      "{} is the folder of another group of this name, with another authority: give {} its own "
      "folder, or an empty one. Only if you have replaced this group's authority, delete {}",
      folder, node.name, fmt::join(paths_of(node), " and "));
}

std::string pattern_path(const config::Node& node) {
  return fmt::format("{}/shards/{}", node.data_dir, store::kStampPattern);
}

// Holds the id while an earlier release's stores are stamped: the pattern says that all have been.
std::string draft_path(const config::Node& node) { return pattern_path(node) + "-draft"; }

std::string folder_id_of(const config::Node& node) {
  const auto pattern = read_stamp(pattern_path(node));
  return store::folder_id_in(pattern ? *pattern : read_stamp(draft_path(node)).value_or(""));
}

// The folders by shard. One with no superblock holds only files that an operator has put there.
Result<std::map<std::string, std::string>> list_stores(const config::Node& node) {
  os::Disk disk;
  std::map<std::string, std::string> stores;
  const auto names = disk.list(node.data_dir + "/shards");
  if (!names && names.error().code == ENOENT) return stores;
  TRY(names);
  for (const std::string& name : *names) {
    const std::string folder = fmt::format("{}/shards/{}", node.data_dir, name);
    // One that cannot be read cannot be opened either, and store::claim() guards it from then on.
    const auto stamp = read_stamp(folder + "/" + store::kStamp);
    if (!stamp && stamp.error().code != ENOENT) continue;
    const auto files = disk.list(folder);
    if (files && std::ranges::count(*files, "superblock") > 0) stores[name] = folder;
  }
  return stores;
}

Status check_stores(Stamps& stamps, const config::Config& config, const config::Node& node) {
  const auto stores = list_stores(node);
  TRY(stores);
  const auto pattern = read_stamp(pattern_path(node));
  const bool has_pattern = pattern || pattern.error().code != ENOENT;
  stamps.folder_id = folder_id_of(node);
  std::map<std::string, Stamp>& others = stamps.of_other_stores;
  for (const auto& [shard, folder] : *stores) {
    const std::string path = folder + "/" + store::kStamp;
    const auto text = read_stamp(path);
    if (!text) {
      // Earlier releases left neither.
      if (has_pattern || text.error().code != ENOENT) {
        others[shard] = Stamp::kMissing;
      } else {
        stamps.older_stores.insert(shard);
      }
      continue;
    }
    const std::string id = store::folder_id_in(*text);
    if (id.empty()) others[shard] = Stamp::kDamaged;
    if (id.empty() || id == stamps.folder_id) continue;
    const auto keys = pki::authority_fingerprints(config.tls_dir);
    TRY(keys);
    if (!names_any(*text, *keys)) {
      return fail(
          "{} is a shard's folder of another group, with another authority: give {} its own, "
          "or move it away. Only if you have replaced this group's authority, delete {}",
          folder, node.name, path);
    }
    // With a damaged pattern, nothing says that it comes from another folder.
    others[shard] = has_pattern && stamps.folder_id.empty() ? Stamp::kDamaged : Stamp::kMissing;
  }
  return {};
}

}  // namespace

Result<Stamps> check_stamp(const config::Config& config, const config::Node& node) {
  const auto [shards, folder] = paths_of(node);
  const auto of_folder = check_one(config, node, folder);
  TRY(of_folder);
  const auto of_shards = check_one(config, node, shards);
  TRY(of_shards);
  Stamps stamps{*of_folder, *of_shards};
  TRY(check_stores(stamps, config, node));
  return stamps;
}

Result<std::string> stamp(const config::Config& config, const config::Node& node) {
  const auto keys = pki::authority_fingerprints(config.tls_dir);
  TRY(keys);
  const std::string owner =
      fmt::format("{}\n{}\n", first_line(config, node), fmt::join(*keys, "\n"));
  os::Disk disk;
  const auto put = [&](const std::string& path, const std::string& text) {
    return read_stamp(path) == text ? Status{} : env::replace_file(disk, path, text);
  };
  TRY(disk.make_folders(node.data_dir + "/shards"));
  for (const std::string& path : paths_of(node))
    TRY(put(path, owner + store::last_line_of_stamp(owner)));

  std::string id = folder_id_of(node);
  if (std::random_device random; id.empty()) id = fmt::format("{:08x}{:08x}", random(), random());
  const std::string pattern = store::make_stamp(owner, id);
  const auto stores = list_stores(node);
  TRY(stores);
  const bool is_first = !stores->empty() && !read_stamp(pattern_path(node));
  TRY(put(is_first ? draft_path(node) : pattern_path(node), pattern));
  for (const auto& [shard, folder] : *stores) {
    // A shard whose disk fails stops by itself, and must not keep the others from starting.
    std::ignore = put(folder + "/" + store::kStamp, pattern);
  }
  if (is_first) TRY(disk.rename(draft_path(node), pattern_path(node)));
  return id;
}

}  // namespace tidemark::setup
