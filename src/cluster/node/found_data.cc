#include "node/found_data.h"

namespace tidemark::node {
namespace {

std::string word_for(const std::string& data_dir, const std::string& volume) {
  return fmt::format("{}/overwrite-{}", data_dir, volume);
}

}  // namespace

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
      !store::holds_data(disk, volume.path)) {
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
