#include "setup/stamp.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cerrno>

#include "env/whole_file.h"
#include "os/disk.h"
#include "pki/authority.h"

namespace tidemark::setup {
namespace {

constexpr std::uint64_t kMostBytes = 64 * kKiB;

std::string path_of(const config::Node& node) { return node.data_dir + "/owner"; }

std::string first_line(const config::Config& config, const config::Node& node) {
  return fmt::format("node {} of group {}", node.name, config.group);
}

// Empty if there is none.
Result<Bytes> read_stamp(const config::Node& node) {
  os::Disk disk;
  const auto text = env::read_file(disk, path_of(node), kMostBytes);
  return text || text.error().code != ENOENT ? text : Bytes{};
}

}  // namespace

Status check_stamp(const config::Config& config, const config::Node& node) {
  const auto text = read_stamp(node);
  TRY(text);
  if (text->empty()) return {};
  const std::string owner = text->substr(0, text->find('\n'));
  if (owner != first_line(config, node)) {
    return fail("{} is the folder of {:?}: give {} its own folder, or an empty one", node.data_dir,
                owner, node.name);
  }
  const auto keys = pki::authority_fingerprints(config.tls_dir);
  TRY(keys);
  if (std::ranges::any_of(*keys, [&](const auto& key) { return text->contains(key); })) return {};
  return fail(
      "{} is the folder of another group of this name, with another authority: give {} its own "
      "folder, or an empty one. Only if you have replaced this group's authority, delete {}",
      node.data_dir, node.name, path_of(node));
}

Status stamp(const config::Config& config, const config::Node& node) {
  const auto keys = pki::authority_fingerprints(config.tls_dir);
  TRY(keys);
  const std::string text =
      fmt::format("{}\n{}\n", first_line(config, node), fmt::join(*keys, "\n"));
  if (read_stamp(node).value_or("") == text) return {};
  os::Disk disk;
  return env::replace_file(disk, path_of(node), text);
}

}  // namespace tidemark::setup
