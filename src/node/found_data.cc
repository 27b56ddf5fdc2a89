#include "node/found_data.h"

#include <algorithm>
#include <cerrno>

#include "base/zeroes.h"

namespace tidemark::node {
namespace {

constexpr std::uint64_t kSamples = 128;
constexpr std::uint64_t kSampleBytes = 128 * kKiB;

Result<bool> has_data_in_a_sample(env::Disk& disk, const std::string& path) {
  const auto file = disk.open(path, env::OpenMode::kExisting);
  TRY(file);
  const auto size = (*file)->size();
  TRY(size);
  for (std::uint64_t at = 0; at < *size; at += std::max(*size / kSamples, kSampleBytes)) {
    const auto run = (*file)->next_data(at);
    TRY(run);
    if (!*run) break;
    at = (*run)->offset;
    Bytes sample(std::min(kSampleBytes, *size - at), '\0');
    TRY((*file)->read(at, sample));
    if (!is_zeroes(sample)) return true;
  }
  return false;
}

std::string word_for(const std::string& data_dir, const std::string& volume) {
  return fmt::format("{}/overwrite-{}", data_dir, volume);
}

}  // namespace

bool holds_data(env::Disk& disk, const std::string& path) {
  const auto found = has_data_in_a_sample(disk, path);
  return found ? *found : found.error().code != ENOENT;
}

Status check_may_overwrite(env::Disk& disk, const config::Node& node,
                           const config::Volume& volume) {
  if (disk.open(word_for(node.data_dir, volume.name), env::OpenMode::kExisting)) return {};
  return fail(
      "{} holds data, which the source's volume {} would overwrite. If the node's data folder is "
      "not mounted, mount it. If the data is a seed or of no use, make the empty file {}",
      volume.paths.at(node.name), volume.name, word_for(node.data_dir, volume.name));
}

Status check_may_be_larger(env::Disk& disk, const std::string& data_dir,
                           const store::VolumeSpec& volume) {
  if (volume.path.empty()) return {};
  const auto file = disk.open(volume.path, env::OpenMode::kExisting);
  const std::uint64_t size = file ? (*file)->size().value_or(0) : 0;
  const std::string word = word_for(data_dir, volume.name);
  if (size <= volume.size || disk.open(word, env::OpenMode::kExisting) ||
      !holds_data(disk, volume.path)) {
    return {};
  }
  return fail(
      "{} holds data, and has {} bytes, more than the {} of volume {}. To adopt that data, give "
      "the "
      "volume that size. If another copy is to overwrite it, make the empty file {}",
      volume.path, size, volume.size, volume.name, word);
}

Status use_up_the_word(env::Disk& disk, const config::Node& node, const config::Volume& volume) {
  if (!disk.open(word_for(node.data_dir, volume.name), env::OpenMode::kExisting)) return {};
  TRY(disk.remove(word_for(node.data_dir, volume.name)));
  return disk.sync_folder(node.data_dir);
}

}  // namespace tidemark::node
