#include "store/roll_call.h"

#include <xxhash.h>

#include <filesystem>

#include "base/rules.h"
#include "base/zeroes.h"
#include "env/attachment.h"
#include "env/faults.h"
#include "env/whole_file.h"
#include "store/superblock.h"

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
  std::uint64_t blanked = 0;  // They should have data.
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
    TRY(volume.sums().get(block, {&expected, 1}));
    sample.has_data |= !is_zeroes(content);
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

// The devices with no serial number that the stores in `parent` have adopted.
std::vector<pb::Volume> unnamed_devices(env::Disk& disk, const std::string& parent) {
  std::vector<pb::Volume> devices;
  for (const std::string& name : disk.list(parent).value_or(std::vector<std::string>())) {
    const std::string path = std::filesystem::path(parent) / name / "superblock";
    const auto file = disk.open(path, env::OpenMode::kExisting);
    if (!file) continue;
    const pb::Superblock superblock = SuperblockFile(*file, path).peek().value_or(pb::Superblock());
    for (const pb::Volume& listed : superblock.volumes()) {
      if (listed.identity() == 0 && !listed.path().empty()) devices.push_back(listed);
    }
  }
  return devices;
}

// By how many blocks the volume's checksums fit its file better than they do `twin`. One that is
// absent may hold anything but what was written to the volume.
Result<int> lead_over(Volume& volume, env::File* twin, const SumRuns& written) {
  auto blocks = sampled_blocks(volume);
  TRY(blocks);
  if (volume.record().has_watched_block()) blocks->push_back(volume.record().watched_block());
  int lead = 0;
  for (const std::uint64_t block : *blocks) {
    Sum expected;
    TRY(volume.sums().get(block, {&expected, 1}));
    if (!expected.has_checksum() || !written.within(block, block + 1).empty()) continue;
    Bytes own(std::min(kBlockBytes, volume.size() - block * kBlockBytes), '\0');
    Bytes other = own;
    if (!volume.file().read(block * kBlockBytes, own)) continue;
    if (twin != nullptr && !twin->read(block * kBlockBytes, other)) continue;
    const bool fits_twin = twin != nullptr ? block_sum(other) == expected.checksum()
                                           : expected.is_adopted() || expected.is_zeroes();
    lead += (block_sum(own) == expected.checksum() ? 1 : 0) - (fits_twin ? 1 : 0);
  }
  return lead;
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
  for (const std::string& mark : *marks) TRY(disk.remove(fmt::format("{}/{}", folder, mark)));
  return marks->empty() ? Status{} : disk.sync_folder(folder);
}

std::uint64_t RollCall::identity_from(const std::string& words) {
  if (words.empty() || words.starts_with(env::kAttachmentPrefix)) return 0;
  return XXH3_64bits(words.data(), words.size());
}

std::string RollCall::attachment_name(std::uint64_t serial) {
  return fmt::format("{}.attachment", serial);
}

// An empty note, which even a full disk takes, only makes the next start more wary.
void RollCall::note_attachment(Volume& volume) const {
  const std::string words = volume.file().identity().value_or("");
  const std::string path = attachment_path(folder_, volume);
  if (identity_from(words) != 0 || is_noted(*disk_, path, words)) return;
  std::ignore = disk_->open(path, env::OpenMode::kCreate);
  if (!words.empty()) std::ignore = env::replace_file(*disk_, path, words);
}

// Until the first pass ends, a device that agrees in the sample would be believed everywhere else.
Status RollCall::check_for_twins(const pb::Volume& before, const std::string& path, Volume& volume,
                                 const SumRuns& written) const {
  const auto words = volume.file().identity();
  TRY(words);
  const std::string note_path = attachment_path(folder_, volume);
  if (is_noted(*disk_, note_path, *words)) return {};
  // An older build left no note. An upgrade is no cause for doubt, so it takes evidence.
  const auto note = disk_->open(note_path, env::OpenMode::kExisting);
  const int least_lead = !note && note.error().code == ENOENT ? 0 : 1;
  const auto size = volume.file().size();
  TRY(size);
  for (const pb::Volume& other :
       unnamed_devices(*disk_, std::filesystem::path(folder_).parent_path())) {
    if (other.name() == before.name()) continue;
    if (other.size() != before.size() && other.size() != *size) continue;
    const std::string& other_path = other.path() == path ? before.path() : other.path();
    auto twin = disk_->open(other_path, env::OpenMode::kExisting).value_or(nullptr);
    const std::string twin_words = twin ? twin->identity().value_or("") : "";
    if (identity_from(twin_words) != 0) twin = nullptr;  // Something else has taken its path.
    const Result<int> lead = lead_over(volume, twin.get(), written);
    TRY(lead);
    if (*lead >= least_lead) continue;
    return fail(
        "{} may be the device of volume {} and not of {}: neither has a serial number, and the "
        "checksums so far do not tell them apart. Make sure that each path leads to its own "
        "device, "
        "make the empty file {}/{}{}, and restart the node",
        path, other.name(), before.name(), folder_, kMarkPrefix, before.name());
  }
  return {};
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
  const auto sample = sample_of(volume, written);
  TRY(sample);
  // The sample has its checksums before the rest, so it cannot vouch for a copy of that.
  const bool may_be_copy = is_same || !has_unknown;
  if (is_own || !sample->has_data ||
      (may_be_copy && (sample->unlike == 0 || sample->alike > sample->unlike))) {
    const bool is_blanked = sample->blanked > (sample->alike != 0 ? 1 : 0);  // One is only damage.
    const bool is_other = sample->unlike > sample->alike || is_blanked || (!is_own && !may_be_copy);
    if (!is_own && has_unknown && !is_other && before->has_checksums()) {
      TRY(check_for_twins(*before, path, volume, written));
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
