// How Volumes finds, makes and grows its files.
#include <cerrno>
#include <filesystem>
#include <set>

#include "env/side_by_side.h"
#include "store/roll_call.h"
#include "store/scraps.h"
#include "store/tree_digests.h"
#include "store/volumes.h"

namespace tidemark::store {
namespace {

constexpr std::size_t kMostSyncsAtOnce = 32;  // A shard may have thousands, and an heir waits.

std::string path_of(const Options& options, const VolumeSpec& spec) {
  return spec.path.empty() ? options.folder + "/volumes/" + spec.name : spec.path;
}

std::string sums_folder(const std::string& folder) { return folder + "/checksums"; }

std::string spare_name(std::uint64_t serial) { return fmt::format("spare-{}", serial); }

std::string unplaced_name(std::uint64_t serial) { return fmt::format("{}.unplaced", serial); }

Result<std::shared_ptr<KeptFile>> open_file(env::Disk& disk, const VolumeSpec& spec,
                                            const std::string& path, bool is_new) {
  // A mistyped path or an absent device must not become an empty volume, and be replicated.
  auto file =
      spec.path.empty()
          ? KeptFile::open(disk, path, env::OpenMode::kCreate, KeptFile::Owner::kStore)
          : KeptFile::open(disk, path, env::OpenMode::kExisting, KeptFile::Owner::kOperator);
  if (!file && !is_new && file.error().code == ENOENT) {
    return fail(
        "the file of volume {}, {}, is missing; put it back, or make an empty file there to have "
        "it rebuilt from another copy",
        spec.name, path);
  }
  return file;
}

// A short last block's checksum takes the rest for zeroes. A device may gain anything there.
Status clear_rest_of_block(env::File& file, std::uint64_t old_size, std::uint64_t size) {
  const Bytes zeroes(std::min(-old_size % kBlockBytes, size - old_size), '\0');
  Bytes rest = zeroes;
  if (zeroes.empty() || (file.read(old_size, rest) && rest == zeroes)) return {};
  return file.write(old_size, zeroes);
}

// Gives the size that the file had. One that `is_synced`, or will be, is synced only if it grows.
Result<std::uint64_t> fit(env::File& file, const VolumeSpec& spec, const std::string& path,
                          const pb::Volume* before, bool is_synced) {
  if (before != nullptr && spec.size < before->size()) {
    return fail("volume {} has {} bytes and cannot shrink to {}", spec.name, before->size(),
                spec.size);
  }
  const auto size = file.size();
  TRY(size);
  if (before == nullptr && spec.path.empty() && *size > spec.size) {
    return fail("{} already has {} bytes, more than the {} of volume {}", path, *size, spec.size,
                spec.name);
  }
  if (*size < spec.size) TRY(file.resize(spec.size));
  if (before != nullptr) TRY(clear_rest_of_block(file, before->size(), spec.size));
  if (!is_synced || *size < spec.size) TRY(file.sync());  // Whoever put it there may not have.
  return size;
}

// The scrub's first look comes too late for this: by then the replay, or any other write, has moved
// the watch to a block that is right even in an older file.
bool lacks_watched_block(Volume& volume) {
  const pb::Checksums record = volume.record();
  Sum expected;
  if (!record.has_watched_block() || !volume.sums().get(record.watched_block(), {&expected, 1})) {
    return false;
  }
  if (!expected.has_checksum()) return expected == kSumLost;
  const std::uint64_t offset = record.watched_block() * kBlockBytes;
  Bytes content(std::min(kBlockBytes, volume.size() - offset), '\0');
  return volume.file().read(offset, content) && block_sum(content) != expected.checksum();
}

// Release 0.1.0 has no checksums to tell an emptied file from the copy of a blank one. In a copy of
// the whole folder every volume is there, and none is the file that it was.
Result<bool> is_copy_of_first_format(env::Disk& disk, const Options& options,
                                     const RollCall& roll_call) {
  for (const VolumeSpec& spec : options.volumes) {
    const pb::Volume* before = roll_call.known(spec.name);
    if (before == nullptr || !spec.path.empty()) continue;
    if (before->has_checksums() || !before->path().empty()) return false;
    const auto file = disk.open(path_of(options, spec), env::OpenMode::kExisting);
    if (!file && file.error().code == ENOENT) return false;
    TRY(file);
    const auto words = (*file)->identity();
    TRY(words);
    if (RollCall::identity_from(*words) == before->identity()) return false;
  }
  return true;
}

// Only the old checksums say that these blocks count. Without them the file's would pass as
// current.
Status check_all_placed(env::Disk& disk, const std::string& folder, const pb::Volume& before) {
  const std::string unplaced =
      fmt::format("{}/{}", sums_folder(folder), unplaced_name(before.checksums().serial()));
  const auto files = disk.list(unplaced);
  if (!files && files.error().code == ENOENT) return {};
  TRY(files);
  if (files->empty()) return {};
  return fail(
      "volume {} cannot be taken as it is: it lacks writes to blocks that could not be read, which "
      "are in {}. Remove its trust-volume- file and restart the node to have them mended, or first "
      "put them in place as docs/runbook.md#shard-stopped says",
      before.name(), unplaced);
}

// The first pass may take hours. From the start, a sample tells the content from another.
Status store_sample(const std::shared_ptr<Volume>& volume) {
  TRY(RollCall::adopt_sample(*volume));
  const auto frozen = volume->freeze();
  if (!frozen) return {};
  SumKeeper::Part part{volume, *frozen};
  const Status stored = SumKeeper::make_durable_in_tree(part);
  if (!stored && stored.error().code == ENOSPC) {
    volume->doubt_files();  // It is left to the first checkpoint.
    return {};
  }
  TRY(stored);
  volume->edit_record([&](pb::Checksums& record) { record = part.frozen.record; });
  return {};
}

}  // namespace

Result<Volumes::Opened::Entry> Volumes::open_one(env::Env env, const Options& options,
                                                 const VolumeSpec& spec,
                                                 const RollCall& roll_call) {
  const std::string path = path_of(options, spec);
  const pb::Volume* before = roll_call.known(spec.name);
  Opened::Entry entry{holder_of({volume_id(spec.name), 0, 0}).value_or(nullptr)};
  entry.listing.set_name(spec.name);
  entry.listing.set_size(spec.size);
  entry.listing.set_path(spec.path);
  if (before != nullptr && entry.volume) {
    entry.listing.set_identity(before->identity());
    TRY(entry.volume->check_length());
    TRY(fit(entry.volume->file(), spec, path, before, spec.size == before->size()));
    return entry;
  }

  const auto file = open_file(env.disk, spec, path, before == nullptr);
  TRY(file);
  const auto data = (*file)->next_data(0);
  TRY(data);
  pb::Checksums record;
  const bool has_record =
      before != nullptr && before->has_checksums() && !roll_call.is_trusted(spec.name);
  if (has_record) {
    record = before->checksums();
  } else {
    if (before != nullptr) TRY(check_all_placed(env.disk, options.folder, *before));
    const bool is_blank = before == nullptr && !*data;
    record.set_serial(++last_serial_);
    record.set_root(is_blank ? kKnownZeroes.bits : kNoSumYet.bits);
    record.set_has_unknown(!is_blank);
  }
  const bool is_of_earlier_release = has_record && record.packed_regions() == 0;
  if (record.packed_regions() == 0) {
    record.set_packed_regions(blocks_to_hold(spec.size) / kRegionBlocks + 1);
  }
  // A first pass has a period too, from now.
  if (!record.has_scrubbed_at()) record.set_scrubbed_at(env.clock.wall().count());
  const auto sums_file =
      KeptFile::open(env.disk, fmt::format("{}/{}", sums_folder(options.folder), record.serial()),
                     env::OpenMode::kCreate, KeptFile::Owner::kStore);
  TRY(sums_file);
  // A full disk must not keep the store of an earlier release shut.
  const auto spare_sums_file = KeptFile::open(
      env.disk, fmt::format("{}/{}", sums_folder(options.folder), spare_name(record.serial())),
      env::OpenMode::kCreate, KeptFile::Owner::kStore);
  if (!spare_sums_file) {
    env.log.warn("volume {} keeps its checksums only once: {}", spec.name,
                 spare_sums_file.error().message);
  }
  // While there may still be an inode for it. Without it, comparisons only take longer.
  std::ignore = env.disk.open(
      fmt::format("{}/{}", sums_folder(options.folder), digests_name(record.serial())),
      env::OpenMode::kCreate);
  auto unplaced = Unplaced::open(
      env.disk, fmt::format("{}/{}", sums_folder(options.folder), unplaced_name(record.serial())));
  TRY(unplaced);
  const CutShort cut_short(env.disk, options.folder, spec.name);
  auto logged = logged_.extract(record.serial());
  entry.volume = std::make_shared<Volume>(
      env.clock, Volume::Parts{volume_id(spec.name), spec.name, spec.size, *file, *sums_file,
                               spare_sums_file.value_or(nullptr), record, cache_, tally_,
                               std::make_shared<Strangers>(env.disk, options.folder, spec.name),
                               cut_short, std::move(*unplaced), store_id_,
                               logged ? std::move(logged.mapped()) : SumRuns()});

  const std::uint64_t spare_bytes = spare_sums_file ? (*spare_sums_file)->size().value_or(0) : 0;
  if (is_of_earlier_release || !spare_sums_file ||
      (spare_bytes == 0 && Sum{record.root()}.is_page())) {
    entry.volume->note_gap_in_spare();
  }

  const auto found = roll_call.check(spec, path, *entry.volume);
  TRY(found);
  const std::uint64_t identity = found->identity;
  entry.listing.set_identity(identity);
  const auto size = (*file)->size();
  TRY(size);
  if (before != nullptr && !roll_call.is_trusted(spec.name)) {
    const bool is_other_blank = !*data && identity != before->identity();
    const Result<bool> is_copy = is_other_blank && spec.path.empty()
                                     ? is_copy_of_first_format(env.disk, options, roll_call)
                                     : false;
    TRY(is_copy);
    const bool is_lost = found->has_other_content || (is_other_blank && !*is_copy);
    const auto shortest = cut_short.shortest();
    TRY(shortest);
    if (*shortest < before->size() && record.has_unknown()) entry.volume->note_lost_from(*shortest);
    if (*size < before->size() && spec.size >= before->size()) {
      TRY(entry.volume->restore_length(*size, before->size()));
    }
    const std::uint64_t kept = is_lost ? 0 : *size;
    if (kept < before->size()) {
      env.log.warn("{} has lost all from offset {} on, which must come from another copy", path,
                   kept);
      entry.volume->note_lost_from(kept);
    } else if (identity != before->identity()) {
      entry.volume->suspect();
    }
  } else {
    TRY(cut_short.forget());
  }
  TRY(fit(**file, spec, path, before, has_record));
  entry.awaits_sync = has_record;
  if (!has_record && record.has_unknown()) TRY(store_sample(entry.volume));
  if (record.has_unknown()) roll_call.note_attachment(*entry.volume);
  return entry;
}

Result<Volumes::Opened> Volumes::open_more(env::Env env, const Options& options,
                                           const pb::Superblock& known,
                                           std::span<const Intent> intents) {
  env::Disk& disk = env.disk;
  const auto roll_call = RollCall::begin(env, options.folder, known, intents);
  TRY(roll_call);
  // An adopted file may have been made a moment ago, too.
  std::set<std::string> folders{sums_folder(options.folder)};
  TRY(disk.make_folders(*folders.begin()));
  std::set<VolumeId> ids;
  Opened opened;
  for (const VolumeSpec& spec : options.volumes) {
    if (spec.path.empty() && spec.name.contains('/')) {
      return fail("volume name {} cannot be a file name", spec.name);
    }
    if (spec.size > kMostBlocks * kBlockBytes) {
      return fail("volume {} is larger than {} TiB", spec.name, kMostBlocks * kBlockBytes / kTiB);
    }
    if (!ids.insert(volume_id(spec.name)).second) {
      return fail("volume {} has the same id as another of its shard; rename it", spec.name);
    }
    const std::string folder = std::filesystem::path(path_of(options, spec)).parent_path();
    if (folders.insert(folder).second && spec.path.empty()) TRY(disk.make_folders(folder));
    auto entry = open_one(env, options, spec, *roll_call);
    TRY(entry);
    opened.entries.push_back(std::move(*entry));
  }
  TRY(env::try_side_by_side(opened.entries.size(), kMostSyncsAtOnce, [&](std::size_t index) {
    const Opened::Entry& entry = opened.entries[index];
    return entry.awaits_sync ? entry.volume->file().sync() : Status{};
  }));
  for (const std::string& folder : folders) {
    // A folder that this user may only pass through cannot be synced, and is not its own.
    const Status synced = disk.sync_folder(folder);
    if (!synced && synced.error().code != EACCES) return std::unexpected(synced.error());
  }
  return opened;
}

void Volumes::become(const Opened& opened, pb::Superblock& superblock) {
  // For a volume that stays, only a checkpoint may change what is said of its checksums.
  std::map<std::uint64_t, pb::Checksums> stored;
  Table table = this->table();
  for (const pb::Volume& listed : superblock.volumes()) {
    if (table.contains(volume_id(listed.name()))) {
      stored[listed.checksums().serial()] = listed.checksums();
    }
  }
  table.clear();
  superblock.clear_volumes();
  superblock.set_last_serial(last_serial_);
  for (const auto& [volume, listing, awaits_sync] : opened.entries) {
    volume->grow(listing.size());
    table[volume->id()] = volume;
    *(*superblock.add_volumes() = listing).mutable_checksums() =
        stored.try_emplace(volume->serial(), volume->record()).first->second;
  }
  const std::lock_guard lock(mutex_);
  std::swap(volumes_, table);
}

Result<std::shared_ptr<Volumes>> Volumes::open(env::Env env, const Options& options,
                                               pb::Superblock& superblock,
                                               IntentLog::Unreadable unreadable) {
  const std::string folder = sums_folder(options.folder);
  std::set<std::string> listed{"intents-0", "intents-1"};
  for (const std::string& name : SumLog::file_names()) listed.insert(name);
  for (const pb::Volume& volume : superblock.volumes()) {
    listed.insert(std::to_string(volume.checksums().serial()));
    listed.insert(spare_name(volume.checksums().serial()));
    listed.insert(digests_name(volume.checksums().serial()));
    listed.insert(unplaced_name(volume.checksums().serial()));
    listed.insert(RollCall::attachment_name(volume.checksums().serial()));
  }
  for (const std::string& name : env.disk.list(folder).value_or(std::vector<std::string>())) {
    if (!listed.contains(name)) TRY(env.disk.remove(fmt::format("{}/{}", folder, name)));
  }

  auto volumes = std::make_shared<Volumes>(env, options.folder);
  volumes->store_id_ = superblock.id();
  volumes->last_serial_ = superblock.last_serial();
  TRY(env.disk.make_folders(folder));
  const auto log = volumes->intents_.recover(env.disk, folder, superblock.id(),
                                             superblock.intents(), unreadable);
  TRY(log);
  const auto intents = decode_intents(*log);
  TRY(intents);
  volumes->keeper_ = std::make_shared<SumKeeper>(env, folder, superblock.journal_size());
  auto found = volumes->keeper_->recover(superblock.sum_log());
  TRY(found);
  volumes->logged_ = std::move(found->logged);
  volumes->tally_->found += found->mended_pages;
  volumes->tally_->mended += found->mended_pages;
  const auto opened = volumes->open_more(env, options, superblock, *intents);
  TRY(opened);
  volumes->logged_.clear();
  for (const auto& [volume, listing, awaits_sync] : opened->entries) {
    if (!found->has_lost || volume->sums().logged().empty()) continue;
    env.log.warn("volume {} has lost its log of checksums, and must come from another copy",
                 volume->name());
    volume->suspect();
  }
  volumes->become(*opened, superblock);
  TRY(volumes->recover(*intents));
  for (const auto& [id, volume] : volumes->table()) {
    // The superblock keeps them for the next start.
    if (const Status kept = set_scraps_aside(env.disk, options.folder, *volume); !kept) {
      env.log.warn("cannot set aside the writes to lost blocks of {}: {}", volume->name(),
                   kept.error().message);
    }
  }
  TRY(RollCall::remove_marks(env.disk, options.folder));
  return volumes;
}

Status Volumes::recover(std::span<const Intent> intents) {
  std::map<std::uint64_t, std::vector<Intent>> by_serial;
  for (const Intent& intent : intents) by_serial[intent.serial].push_back(intent);
  for (const auto& [id, volume] : table()) {
    TRY(volume->redo(by_serial[volume->serial()]));
    if (lacks_watched_block(*volume)) volume->suspect();
  }
  return {};
}

}  // namespace tidemark::store
