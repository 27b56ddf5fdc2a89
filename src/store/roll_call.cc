#include "store/roll_call.h"

#include <xxhash.h>

#include "base/rules.h"
#include "base/zeroes.h"

namespace tidemark::store {
namespace {

constexpr const char* kMarkPrefix = "trust-volume-";
constexpr std::uint64_t kSamples = 64;

Result<std::set<std::string>> marks_in(env::Disk& disk, const std::string& folder) {
  const auto names = disk.list(folder);
  TRY(names);
  std::set<std::string> marks;
  for (const std::string& name : *names) {
    if (name.starts_with(kMarkPrefix)) marks.insert(name);
  }
  return marks;
}

// Whether the file is blank, or most of a sample of its data is what the volume should hold.
Result<bool> is_blank_or_a_copy(Volume& volume) {
  const std::uint64_t blocks = blocks_to_hold(volume.size());
  std::uint64_t alike = 0;
  std::uint64_t unlike = 0;
  Bytes content(kBlockBytes, '\0');
  for (std::uint64_t block = 0; block < blocks; block += blocks / kSamples + 1) {
    const auto data = volume.file().next_data(block * kBlockBytes);
    TRY(data);
    if (!*data || (*data)->offset >= volume.size()) break;
    block = (*data)->offset / kBlockBytes;
    TRY(volume.file().read(block * kBlockBytes, content));
    if (is_zeroes(content)) continue;
    Sum expected;
    TRY(volume.sums().get(block, {&expected, 1}));
    ++(expected.has_checksum() && expected.checksum() == block_sum(content) ? alike : unlike);
  }
  return unlike == 0 || alike > unlike;
}

}  // namespace

Result<RollCall> RollCall::begin(env::Env env, const std::string& folder,
                                 const pb::Superblock& superblock) {
  RollCall call(folder);
  for (const pb::Volume& volume : superblock.volumes()) {
    call.known_[volume.name()] = volume;
    if (volume.identity() != 0) call.owners_[volume.identity()] = volume.name();
  }
  auto marks = marks_in(env.disk, folder);
  TRY(marks);
  call.marks_ = std::move(*marks);
  return call;
}

Status RollCall::remove_marks(env::Disk& disk, const std::string& folder) {
  const auto marks = marks_in(disk, folder);
  TRY(marks);
  for (const std::string& mark : *marks) TRY(disk.remove(fmt::format("{}/{}", folder, mark)));
  return marks->empty() ? Status{} : disk.sync_folder(folder);
}

const pb::Volume* RollCall::known(const std::string& name) const {
  const auto found = known_.find(name);
  return found == known_.end() ? nullptr : &found->second;
}

bool RollCall::is_trusted(const std::string& name) const {
  return marks_.contains(kMarkPrefix + name);
}

Result<std::uint64_t> RollCall::check(const VolumeSpec& spec, const std::string& path,
                                      Volume& volume) const {
  const Result<std::string> words = volume.file().identity();
  TRY(words);
  const std::uint64_t identity = words->empty() ? 0 : XXH3_64bits(words->data(), words->size());
  const pb::Volume* before = known(spec.name);
  if (before == nullptr || is_trusted(spec.name) || !rule_holds("know-a-volume-by-its-file")) {
    return identity;
  }
  // A device with no serial number can be known only by its content, once that has checksums.
  const bool is_same = before->identity() == identity;
  if (is_same && (identity != 0 || volume.record().has_unknown())) return identity;
  if (const auto owner = owners_.find(identity); owner != owners_.end()) {
    return fail(
        "volume {} is to be {}, but that holds volume {}: give each its own path back, and restart "
        "the node",
        spec.name, path, owner->second);
  }
  if (spec.path.empty() && before->path().empty()) return identity;
  const auto fits = is_blank_or_a_copy(volume);
  TRY(fits);
  if (*fits) return identity;
  return fail(
      "{} is not the file or device that volume {} had (it is now {}), and its content is not "
      "known to be a copy: put the right one there, or a blank one to have it rebuilt, and restart "
      "the node. To take it as it is, first make the empty file {}/{}{}",
      path, spec.name, words->empty() ? "one with no serial number" : *words, folder_, kMarkPrefix,
      spec.name);
}

}  // namespace tidemark::store
