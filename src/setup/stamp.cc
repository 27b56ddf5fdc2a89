#include "setup/stamp.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "env/whole_file.h"
#include "os/disk.h"
#include "pki/authority.h"

namespace tidemark::setup {
namespace {

constexpr std::uint64_t kMostBytes = 64 * kKiB;

// The second is for shards that are on a disk of their own.
std::array<std::string, 2> paths_of(const config::Node& node) {
  return {node.data_dir + "/owner", node.data_dir + "/shards/.owner"};
}

std::string first_line(const config::Config& config, const config::Node& node) {
  return fmt::format("node {} of group {}", node.name, config.group);
}

// Empty if there is none.
Result<Bytes> read_stamp(const std::string& path) {
  os::Disk disk;
  const auto text = env::read_file(disk, path, kMostBytes);
  return text || text.error().code != ENOENT ? text : Bytes{};
}

Status check_one(const config::Config& config, const config::Node& node, const std::string& path) {
  const auto text = read_stamp(path);
  TRY(text);
  if (text->empty()) return {};
  const std::string folder = path.substr(0, path.rfind('/'));
  const std::string owner = text->substr(0, text->find('\n'));
  if (owner != first_line(config, node)) {
    return fail("{} is the folder of {:?}: give {} its own folder, or an empty one", folder, owner,
                node.name);
  }
  const auto keys = pki::authority_fingerprints(config.tls_dir);
  TRY(keys);
  if (std::ranges::any_of(*keys, [&](const auto& key) { return text->contains(key); })) return {};
  return fail(
      "{} is the folder of another group of this name, with another authority: give {} its own "
      "folder, or an empty one. Only if you have replaced this group's authority, delete {}",
      folder, node.name, fmt::join(paths_of(node), " and "));
}

}  // namespace

Status check_stamp(const config::Config& config, const config::Node& node) {
  for (const std::string& path : paths_of(node)) TRY(check_one(config, node, path));
  return {};
}

Status stamp(const config::Config& config, const config::Node& node) {
  const auto keys = pki::authority_fingerprints(config.tls_dir);
  TRY(keys);
  const std::string text =
      fmt::format("{}\n{}\n", first_line(config, node), fmt::join(*keys, "\n"));
  os::Disk disk;
  TRY(disk.make_folders(node.data_dir + "/shards"));
  for (const std::string& path : paths_of(node)) {
    if (read_stamp(path).value_or("") != text) TRY(env::replace_file(disk, path, text));
  }
  return {};
}

}  // namespace tidemark::setup
