#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <filesystem>

#include "config/quantity.h"
#include "os/descriptor.h"
#include "os/disk.h"
#include "setup/checks.h"
#include "setup/devices.h"
#include "setup/stamp.h"
#include "store/holds_data.h"

namespace tidemark::setup {
namespace {

namespace fs = std::filesystem;
using config::format_duration;
using config::format_size;
using enum Verdict;

constexpr int kTimedSyncs = 21;
constexpr Nanos kSlowSync = 5ms;

// What the node's files may yet take from its data folder.
struct Needs {
  std::uint64_t journals = 0;
  std::uint64_t in_all = 0;
  std::uint64_t largest_file = 0;
};

std::uint64_t left_to_allocate(const fs::path& path, std::uint64_t size) {
  constexpr std::uint64_t kStatBlockBytes = 512;
  struct stat facts{};
  stat(path.c_str(), &facts);  // A missing file has no blocks.
  return size - std::min(size, facts.st_blocks * kStatBlockBytes);
}

void check_adopted(const config::Volume& volume, const std::string& path, bool is_first_taken,
                   Report& report) {
  constexpr const char* kTopic = "adopted";
  os::Disk disk;
  const auto file = disk.open(path, env::OpenMode::kExisting);
  const auto size = file ? (*file)->size() : std::unexpected(file.error());
  if (!size) {
    report.add(kFailure, kTopic, "{}: {}. Correct the path, or give it to the node's user",
               volume.name, size.error().message);
  } else if ((*size < volume.size && fs::is_block_file(path)) ||
             (*size > volume.size && is_first_taken && store::holds_data(disk, path))) {
    report.add(kFailure, kTopic, "{} has {} bytes: set the size of {} to that", path, *size,
               volume.name);
  } else if (*size > volume.size) {
    report.add(kOk, kTopic, "{} has {} bytes, and {} uses only the first {}", path, *size,
               volume.name, volume.size);
  } else {
    report.add(kOk, kTopic, "{} is {}, of {}", volume.name, path, format_size(*size));
  }
}

// Also checks the adopted files, which take nothing from the data folder.
Needs survey_shards(const config::Config& config, const config::Node& node, Report& report) {
  Needs needs;
  std::uint64_t for_others = 0;
  for (const auto& [name, shard] : config.shards) {
    if (std::ranges::count(config.copies_of(shard, node.site), node.name) == 0) continue;
    const fs::path folder = fs::path(node.data_dir) / "shards" / name;
    const std::uint64_t before = needs.journals + needs.in_all;
    needs.journals += left_to_allocate(folder / "journal", config.journal_size);
    needs.in_all +=
        config.save_size + config.journal_size;  // Staging leaves a journal's size free.
    for (const config::Volume& volume : shard.volumes) {
      if (const auto path = volume.paths.find(node.name); path != volume.paths.end()) {
        std::error_code ignored;
        check_adopted(volume, path->second,
                      node.site == config.first_source && !fs::exists(folder, ignored), report);
      } else {
        needs.largest_file = std::max(needs.largest_file, volume.size);
        needs.in_all += left_to_allocate(folder / "volumes" / volume.name, volume.size);
      }
    }
    if (config::home_of(shard, node.site) != node.name)
      for_others += needs.journals + needs.in_all - before;
  }
  if (config.source_copies > 1 && config.nodes_of(node.site).size() == 1) {
    report.add(kWarning, "local copies", "{} has no other node to keep them: add one", node.site);
  } else if (config.source_copies > 1) {
    report.add(kOk, "local copies",
               "those of other hosts may take {} more here, which is counted below",
               format_size(for_others));
  }
  needs.in_all += needs.journals;
  return needs;
}

void check_space(const fs::path& folder, Needs needs, Report& report) {
  constexpr const char* kTopic = "disk space";
  const auto free = os::Disk({.keeps_floor = true}).free_bytes(folder);
  if (!free) return report.add(kFailure, kTopic, "{}", free.error().message);
  const std::string seen = fmt::format("{} has {} free", folder.string(), format_size(*free));
  if (*free < needs.journals) {
    report.add(kFailure, kTopic, "{}, and the journals need {}: add space or lower journal_size",
               seen, format_size(needs.journals));
  } else if (*free < needs.in_all) {
    report.add(kWarning, kTopic,
               "{}, and the volumes and save space may take {} more: add space before they do",
               seen, format_size(needs.in_all));
  } else {
    report.add(kOk, kTopic, "{}; all but staging needs at most {}", seen,
               format_size(needs.in_all));
  }
}

void check_largest_file(const fs::path& folder, std::uint64_t size, Report& report) {
  const os::Descriptor file(open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (!file.is_open() || lseek(file.get(), static_cast<off_t>(size), SEEK_SET) >= 0) return;
  report.add(
      kFailure, "disk space",
      "the file system of {} has no files of {} bytes: use XFS, a device or a smaller volume",
      folder.string(), size);
}

// Writes as the journal does: a page at a time into allocated space.
Result<std::vector<Nanos>> time_syncs(const fs::path& folder) {
  const Bytes page(4 * kKiB, 'x');
  const os::Descriptor file(open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (!file.is_open() || fallocate(file.get(), 0, 0, kTimedSyncs * std::ssize(page)) != 0) {
    return os::cannot("allocate a file in", folder.string());
  }
  std::vector<Nanos> times;
  for (int i = 0; i < kTimedSyncs; ++i) {
    const auto start = std::chrono::steady_clock::now();
    if (write(file.get(), page.data(), page.size()) < 0 || fdatasync(file.get()) != 0) {
      return os::cannot("sync a file in", folder.string());
    }
    times.push_back(std::chrono::steady_clock::now() - start);
  }
  std::ranges::sort(times);
  return times;
}

void check_sync_time(const fs::path& folder, Report& report) {
  constexpr const char* kTopic = "disk sync";
  struct statfs file_system{};
  if (statfs(folder.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC) {
    return report.add(kWarning, kTopic, "{} is in memory, and a reboot empties it: move data_dir",
                      folder.string());
  }
  const auto times = time_syncs(folder);
  if (!times && times.error().code == EACCES) {
    return report.add(kFailure, kTopic, "{}. Give it to the node's user: chown tidemark: {}",
                      times.error().message, folder.string());
  }
  if (!times) {
    return report.add(kFailure, kTopic, "{}. The node's user needs a folder on ext4 or XFS",
                      times.error().message);
  }
  const Nanos median = (*times)[times->size() / 2];
  const bool is_slow = median > kSlowSync;
  report.add(is_slow ? kWarning : kOk, kTopic, "median {}, worst {}{}", format_duration(median),
             format_duration(times->back()),
             is_slow ? ". Every flush and commit waits for that: use a faster disk" : "");
}

}  // namespace

void check_disks(const config::Config& config, const config::Node& node, Report& report) {
  fs::path folder = node.data_dir;
  std::error_code error;
  if (fs::exists(folder, error) &&
      (fs::status(folder, error).permissions() & fs::perms::others_write) != fs::perms::none) {
    report.add(kFailure, "file modes", "any user can change {}: give it mode 700", node.data_dir);
  }
  while (!fs::exists(folder, error)) folder = folder.parent_path();  // The node makes the rest.
  if (const auto own = check_stamp(config, node); !own) {
    report.add(kFailure, "data folder", "{}", own.error().message);
  }
  if (const Status apart = check_own_files(config, node.name); !apart) {
    report.add(kFailure, "adopted", "{}", apart.error().message);
  }
  const Needs needs = survey_shards(config, node, report);
  check_space(folder, needs, report);
  check_largest_file(folder, needs.largest_file, report);
  check_sync_time(folder, report);
}

}  // namespace tidemark::setup
