#include "store/roll_call.h"

#include <xxhash.h>

#include "base/rules.h"
#include "base/zeroes.h"
#include "env/attachment.h"
#include "env/faults.h"
#include "env/whole_file.h"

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

// Blocks spread evenly over the file, and the first with data after each that is a hole.
Result<std::vector<std::uint64_t>> sampled_blocks(Volume& volume) {
  const auto length = volume.file().size();
  TRY(length);
  const std::uint64_t end = blocks_to_hold(std::min(*length, volume.size()));
  const std::uint64_t stride = stride_of(volume);
  std::vector<std::uint64_t> blocks;
  for (std::uint64_t block = 0; block < end; block += stride) {
    blocks.push_back(block);
    const auto data = volume.file().next_data(block * kBlockBytes);
    if (!data && !env::is_unreadable_place(data.error())) TRY(data);
    const std::uint64_t next = data && *data ? (*data)->offset / kBlockBytes : end;
    if (next > block && next < std::min(block + stride, end)) blocks.push_back(next);
  }
  return blocks;
}

// How many of those compare how with what the volume should hold.
struct Sample {
  std::uint64_t alike = 0;
  std::uint64_t unlike = 0;
  std::uint64_t blanked = 0;   // They should have data.
  std::uint64_t in_doubt = 0;  // Their checksums cannot be read for now.
  bool has_data = false;
};

// Leaves out the blocks that were being written, whose checksums are not settled yet.
Result<Sample> sample_of(Volume& volume, const SumRuns& written) {
  const auto blocks = sampled_blocks(volume);
  TRY(blocks);
  Sample sample;
  for (const std::uint64_t block : *blocks) {
    Bytes content(std::min(kBlockBytes, volume.size() - block * kBlockBytes), '\0');
    const Status read = volume.file().read(block * kBlockBytes, content);
    if (!read && env::is_unreadable_place(read.error())) continue;
    TRY(read);
    Sum expected;
    sample.has_data |= !is_zeroes(content);
    if (const Status got = volume.sums().get(block, {&expected, 1}); !got) {
      if (got.error().code != kPageInDoubt) TRY(got);
      ++sample.in_doubt;
      continue;
    }
    if (expected == kNoSumYet || expected == kUnsettled) continue;
    const bool is_alike = expected.has_checksum() && expected.checksum() == block_sum(content);
    if (!is_alike && !written.within(block, block + 1).empty()) continue;
    if (is_zeroes(content)) {
      sample.blanked += is_alike ? 0 : 1;
    } else {
      ++(is_alike ? sample.alike : sample.unlike);
    }
  }
  return sample;
}

std::string attachment_path(const std::string& folder, const Volume& volume) {
  return fmt::format("{}/checksums/{}", folder, RollCall::attachment_name(volume.serial()));
}

bool is_noted(env::Disk& disk, const std::string& path, const std::string& words) {
  return !words.empty() && env::read_file(disk, path, kBlockBytes) == words;
}

}  // namespace

Result<RollCall> RollCall::begin(env::Env env, const std::string& folder,
                                 const pb::Superblock& superblock,
                                 std::span<const Intent> intents) {
  RollCall call(env.disk, folder);
  for (const Intent& intent : intents) {
    const auto [offset, length] = intent.range;
    call.written_[intent.serial].set({offset / kBlockBytes, blocks_to_hold(offset + length)});
  }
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
  for (const std::string& mark : *marks) {
    TRY(disk.rename(fmt::format("{}/{}", folder, mark), fmt::format("{}/{}", folder, kWasTrusted)));
  }
  return marks->empty() ? Status{} : disk.sync_folder(folder);
}

std::uint64_t RollCall::identity_from(const std::string& words) {
  if (words.empty() || words.starts_with(env::kAttachmentPrefix)) return 0;
  return XXH3_64bits(words.data(), words.size());
}

std::string RollCall::attachment_name(std::uint64_t serial) {
  return fmt::format("{}.attachment", serial);
}

// Without the note, as on a full disk, the next start is only more wary.
void RollCall::note_attachment(Volume& volume) const {
  const std::string words = volume.file().identity().value_or("");
  const std::string path = attachment_path(folder_, volume);
  if (!words.starts_with(env::kAttachmentPrefix) || is_noted(*disk_, path, words)) return;
  std::ignore = env::replace_file(*disk_, path, words);
}

const pb::Volume* RollCall::known(const std::string& name) const {
  const auto found = known_.find(name);
  return found == known_.end() ? nullptr : &found->second;
}

bool RollCall::is_trusted(const std::string& name) const {
  return marks_.contains(kMarkPrefix + name);
}

Status RollCall::adopt_sample(Volume& volume) {
  for (std::uint64_t block = 0; block < blocks_to_hold(volume.size()); block += stride_of(volume)) {
    const auto data = volume.file().next_data(block * kBlockBytes);
    if (!data || !*data || (*data)->offset / kBlockBytes != block) continue;
    TRY(volume.adopt(block, block + 1, false));
  }
  return {};
}

Result<RollCall::Found> RollCall::check(const VolumeSpec& spec, const std::string& path,
                                        Volume& volume) const {
  const Result<std::string> words = volume.file().identity();
  TRY(words);
  const std::uint64_t identity = identity_from(*words);
  const pb::Volume* before = known(spec.name);
  if (before == nullptr || is_trusted(spec.name) || !rule_holds("know-a-volume-by-its-file")) {
    return Found{identity};
  }
  const bool is_same = before->identity() == identity;
  if (const auto owner = owners_.find(identity); !is_same && owner != owners_.end()) {
    return fail(
        "volume {} is to be {}, but that holds volume {}: give each its own path back, and restart "
        "the node",
        spec.name, path, owner->second);
  }
  // A device with no serial number can be known only by its content.
  const bool is_own = (is_same && identity != 0) || (spec.path.empty() && before->path().empty());
  const bool has_unknown = volume.record().has_unknown();
  if (is_own && !has_unknown) return Found{identity};
  const auto listed = written_.find(volume.serial());
  const SumRuns written = listed == written_.end() ? SumRuns() : listed->second;
  auto sample = sample_of(volume, written);
  TRY(sample);
  if (!is_own) sample->unlike += sample->in_doubt;
  // The sample has its checksums before the rest, so it cannot vouch for a copy of that.
  const bool may_be_copy = is_same || !has_unknown;
  if (is_own || !sample->has_data ||
      (may_be_copy && (sample->unlike == 0 || sample->alike > sample->unlike))) {
    const bool is_blanked = sample->blanked > (sample->alike != 0 ? 1 : 0);  // One is only damage.
    const bool is_other = sample->unlike > sample->alike || is_blanked || (!is_own && !may_be_copy);
    // Until the first pass ends, a device that agrees in the sample is believed everywhere else.
    if (!is_own && has_unknown && !is_other && before->has_checksums() &&
        !is_noted(*disk_, attachment_path(folder_, volume), *words)) {
      return fail(
          "{} may not be the device that volume {} had: it has no serial number, may have been "
          "attached anew, and has too few checksums yet to be known by. Make sure that the path "
          "leads to the right one, make the empty file {}/{}{}, and restart the node",
          path, spec.name, folder_, kMarkPrefix, spec.name);
    }
    return Found{identity, has_unknown && is_other};
  }
  return fail(
      "{} is not the file or device that volume {} had (it is now {}), and its content is not "
      "known to be a copy: put the right one there, or a blank one to have it rebuilt, and restart "
      "the node. To take it as it is, first make the empty file {}/{}{}",
      path, spec.name, identity == 0 ? "one with no serial number" : *words, folder_, kMarkPrefix,
      spec.name);
}

}  // namespace tidemark::store
