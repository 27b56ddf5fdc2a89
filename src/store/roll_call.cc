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

std::uint64_t stride_of(const Volume& volume) {
  return blocks_to_hold(volume.size()) / kSamples + 1;
}

// Of blocks spread over the file, how many compare how with what the volume should hold.
struct Sample {
  std::uint64_t alike = 0;
  std::uint64_t unlike = 0;
  std::uint64_t unknown = 0;  // They have data, and no checksum yet.
  std::uint64_t blanked = 0;  // They should have data.
};

Result<Sample> sample_of(Volume& volume) {
  const std::uint64_t blocks = blocks_to_hold(volume.size());
  Sample sample;
  Bytes content(kBlockBytes, '\0');
  for (std::uint64_t block = 0; block < blocks; block += stride_of(volume)) {
    const auto data = volume.file().next_data(block * kBlockBytes);
    TRY(data);
    if (!*data || (*data)->offset >= volume.size()) break;
    block = (*data)->offset / kBlockBytes;
    TRY(volume.file().read(block * kBlockBytes, content));
    Sum expected;
    TRY(volume.sums().get(block, {&expected, 1}));
    if (is_zeroes(content)) {
      sample.blanked += expected.has_checksum() && !expected.is_zeroes() ? 1 : 0;
    } else if (expected == kNoSumYet) {
      ++sample.unknown;
    } else {
      const bool is_alike = expected.has_checksum() && expected.checksum() == block_sum(content);
      ++(is_alike ? sample.alike : sample.unlike);
    }
  }
  return sample;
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

Status RollCall::adopt_sample(Volume& volume) {
  const std::uint64_t blocks = blocks_to_hold(volume.size());
  for (std::uint64_t block = 0; block < blocks; block += stride_of(volume)) {
    TRY(volume.adopt(block, block + 1, false));
  }
  return {};
}

Result<RollCall::Found> RollCall::check(const VolumeSpec& spec, const std::string& path,
                                        Volume& volume) const {
  const Result<std::string> words = volume.file().identity();
  TRY(words);
  const std::uint64_t identity = words->empty() ? 0 : XXH3_64bits(words->data(), words->size());
  const pb::Volume* before = known(spec.name);
  if (before == nullptr || is_trusted(spec.name) || !rule_holds("know-a-volume-by-its-file")) {
    return Found{identity};
  }
  // A device with no serial number can be known only by its content.
  const bool is_same = before->identity() == identity;
  if (is_same && identity != 0) return Found{identity};
  if (const auto owner = owners_.find(identity); owner != owners_.end()) {
    return fail(
        "volume {} is to be {}, but that holds volume {}: give each its own path back, and restart "
        "the node",
        spec.name, path, owner->second);
  }
  if (spec.path.empty() && before->path().empty()) return Found{identity};
  const auto sample = sample_of(volume);
  TRY(sample);
  const std::uint64_t unlike = sample->unlike + (is_same ? 0 : sample->unknown);
  const bool is_blank =
      sample->alike + sample->unlike + sample->unknown == 0 && (!is_same || sample->blanked != 0);
  if (unlike == 0 || sample->alike > unlike) {
    return Found{identity, is_blank && volume.record().has_unknown()};
  }
  return fail(
      "{} is not the file or device that volume {} had (it is now {}), and its content is not "
      "known to be a copy: put the right one there, or a blank one to have it rebuilt, and restart "
      "the node. To take it as it is, first make the empty file {}/{}{}",
      path, spec.name, words->empty() ? "one with no serial number" : *words, folder_, kMarkPrefix,
      spec.name);
}

}  // namespace tidemark::store
