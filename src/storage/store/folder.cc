#include "store/folder.h"

#include <algorithm>
#include <bit>

#include "env/copied_folder.h"
#include "store/journal_writes.h"
#include "store/lineage.h"
#include "store/rebirth.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kMinJournalBytes = 1 * kMiB;
constexpr std::uint64_t kLeastLogBytes = 128 * kKiB;
constexpr std::uint64_t kMostLogBytes = 2 * kMiB;
constexpr const char* kSuperblock = "superblock";
constexpr const char* kUnfinished = "superblock.new";
constexpr const char* kJournal = "journal";
constexpr const char* kWitness = "witness";

std::string path_of(const Options& options, const char* name) {
  return options.folder + "/" + name;
}

std::uint64_t journal_file_size(const pb::Superblock& superblock) {
  const std::uint64_t logs = superblock.has_two_logs() ? kLogCopies : 1;
  return superblock.journal_size() + logs * superblock.log_size();
}

// Leaves the log of an older format as it is, since that counts until the superblock is saved.
Status add_logs(env::File& journal, pb::Superblock& superblock) {
  const std::uint64_t old_size = journal_file_size(superblock);
  superblock.set_log_size(
      std::bit_floor(std::clamp(superblock.journal_size() / 16, kLeastLogBytes, kMostLogBytes)));
  superblock.set_has_two_logs(true);
  TRY(journal.allocate({old_size, journal_file_size(superblock) - old_size}));
  return journal.sync();
}

// The superblock gets its name last, and has another until then: that tells a store that was
// never finished from one that has lost its superblock.
Status make_store(env::Env env, const Options& options) {
  if (options.journal_size < kMinJournalBytes) {
    return fail("a journal needs at least {} bytes, not {}", kMinJournalBytes,
                options.journal_size);
  }
  const std::string unfinished = path_of(options, kUnfinished);
  const auto file = env.disk.open(unfinished, env::OpenMode::kCreate);
  TRY(file);
  TRY(env.disk.remove(path_of(options, kWitness)));
  TRY(env.disk.sync_folder(options.folder));

  pb::Superblock superblock;
  superblock.set_id(env.loop.random() | 1);
  superblock.set_owner(options.owner);
  superblock.set_journal_size(options.journal_size / kPageBytes * kPageBytes);
  superblock.mutable_checkpoint()->set_hash(superblock.id());
  const auto reserved = env.disk.open(path_of(options, kJournal), env::OpenMode::kCreate);
  TRY(reserved);
  TRY((*reserved)->allocate({0, superblock.journal_size()}));
  const auto journal = env.disk.open(path_of(options, kJournal), env::OpenMode::kDirect);
  TRY(journal);
  TRY(add_logs(**journal, superblock));
  TRY(env.disk.sync_folder(options.folder));

  SuperblockFile slots(*file, unfinished);
  TRY(slots.allocate());
  TRY(slots.write(superblock.SerializeAsString()));
  return env.disk.rename(unfinished, path_of(options, kSuperblock));
}

Status make_store_if_absent(env::Env env, const Options& options) {
  TRY(env.disk.make_folders(options.folder));
  const auto names = env.disk.list(options.folder);
  TRY(names);
  const auto has = [&](const char* name) { return std::ranges::count(*names, name) != 0; };
  if (!has(kSuperblock)) {
    if (has(kJournal) && !has(kUnfinished)) {
      return fail("the store in {} has lost its superblock; empty the folder to rebuild this copy",
                  options.folder);
    }
    TRY(make_store(env, options));
  }
  return env.disk.sync_folder(options.folder);
}

Result<Ring> open_ring(env::Disk& disk, const std::string& path, const pb::Superblock& superblock) {
  const std::uint64_t expected_size = journal_file_size(superblock);
  const auto file = disk.open(path, env::OpenMode::kDirect);
  TRY(file);
  const auto size = (*file)->size();
  TRY(size);
  if (*size < std::max(expected_size, kMinJournalBytes)) {
    return fail("journal {} was cut from {} bytes to {}", path, expected_size, *size);
  }
  return Ring(*file, path, superblock.journal_size(), superblock.log_size());
}

// The replay of a whole block needs nothing of what was there.
IntentLog::Unreadable unreadable_intents_with(const RecoveredJournal& journal,
                                              const Stagings& staging) {
  const auto is_partial = [](const Record& record) {
    return record.kind != RecordKind::kNote &&
           (record.extent.offset | record.extent.length) % kBlockBytes != 0;
  };
  const bool are_needed = !staging.empty() || std::ranges::any_of(journal.records, is_partial);
  return are_needed ? IntentLog::Unreadable::kFails : IntentLog::Unreadable::kIsBad;
}

}  // namespace

Options with_unfinished_volumes(const pb::Superblock& superblock, Options options,
                                const std::function<bool(VolumeId)>& is_unfinished) {
  for (const pb::Volume& volume : superblock.volumes()) {
    if (std::ranges::count(options.volumes, volume.name(), &VolumeSpec::name) == 0 &&
        is_unfinished(volume_id(volume.name()))) {
      options.volumes.push_back({volume.name(), volume.size(), volume.path()});
    }
  }
  return options;
}

Result<OpenedFolder> open_folder(env::Env env, const Options& options) {
  TRY(make_store_if_absent(env, options));
  TRY(env::sync_if_copied(env.disk, options.folder));
  const std::string path = path_of(options, kSuperblock);
  const auto file = env.disk.open(path, env::OpenMode::kExisting);
  TRY(file);
  SuperblockFile slots(*file, path);
  auto superblock = slots.load();
  TRY(superblock);
  if (superblock->owner() != options.owner) {
    return fail("the store in {} belongs to {}, not to {}", options.folder, superblock->owner(),
                options.owner);
  }
  // What was loaded may not have been durable, and recovery removes what it does not name.
  TRY(slots.write(superblock->SerializeAsString()));

  auto ring = open_ring(env.disk, path_of(options, kJournal), *superblock);
  TRY(ring);
  auto sync_mark = SyncMark::open(env.disk, path_of(options, kWitness));
  TRY(sync_mark);
  auto journal = recover_journal(*ring, *sync_mark, *superblock);
  TRY(journal);
  if (journal->was_mended) {
    env.log.warn(
        "journal {}: mended a sector of the last sync. A power cut can cause this; if "
        "there was none, replace the disk",
        ring->path());
  }
  if (superblock->log_size() == 0 || !superblock->has_two_logs()) {
    TRY(add_logs(ring->file(), *superblock));
    ring = open_ring(env.disk, ring->path(), *superblock);
    TRY(ring);
  }
  auto staging = Staging::recover(env.disk, options.folder, *superblock);
  TRY(staging);
  auto is_unfinished = [&](VolumeId volume) {
    return has_record_of(journal->records, volume) ||
           std::ranges::any_of(*staging,
                               [&](const auto& layer) { return layer->may_hold(volume); });
  };
  const auto present = note_births(env, options, *superblock, is_unfinished, journal->head.lsn);
  TRY(present);
  TRY(empty_void_records(*superblock, journal->records, *staging));
  auto volumes = Volumes::open(env, with_unfinished_volumes(*superblock, *present, is_unfinished),
                               *superblock, unreadable_intents_with(*journal, *staging));
  TRY(volumes);
  (*volumes)->note_present(options.volumes);

  superblock->set_durable(std::to_underlying(journal->head.lsn));
  TRY(begin_incarnation(*superblock, journal->head.lsn, env.loop.random()));
  TRY(slots.write(superblock->SerializeAsString()));
  TRY(begin_log(*ring, superblock->log_key(), journal->tail.lsn, journal->head.lsn));
  // In its first lap, the ring is written with zeroes ahead of the head.
  const std::uint64_t used = round_up(std::to_underlying(journal->head.lsn), kPageBytes);
  if (used < superblock->journal_size()) {
    TRY(ring->file().allocate({used, superblock->journal_size() - used}));
  }
  return OpenedFolder{std::move(slots),      std::move(*superblock), std::move(*ring),
                      std::move(*sync_mark), std::move(*journal),    std::move(*volumes),
                      std::move(*staging)};
}

}  // namespace tidemark::store
