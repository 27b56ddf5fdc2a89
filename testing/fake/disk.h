// An in-memory disk that is as unkind as env/disk.h allows. It needs no World:
//
//   fake::Disk disk(seed);
//   disk.crash_after(n, fake::Crash::kPowerCut);
//   write_things(disk);  // Every call after the nth fails, and has no effect.
//   disk.power_cut();    // Usable again, but not through files opened before.
//   check_recovery(disk);
//
// Only "/" exists at first. On a Machine, crash it through the Machine.
#pragma once

#include <cerrno>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/callback.h"
#include "env/disk.h"
#include "fake/file_tree.h"
#include "fake/random.h"

namespace tidemark::fake {

enum class Crash { kKill, kPowerCut };

// Chances are for each call, and 1 means always.
struct DiskFaults {
  double read_error_chance = 0;
  std::string read_errors_in;                      // Only in files whose path has this in it.
  std::optional<std::uint64_t> unreadable_offset;  // Always fails, in those files.
  int read_error_code = EIO;
  double descriptor_shortage_chance = 0;  // Of EMFILE, from each call that opens something.
  double write_error_chance = 0;          // Part of the data may have been written.
  // The dirty data is lost, at once or at the next power cut, whatever later syncs report.
  double sync_error_chance = 0;
  double uncached_chance = 0.2;  // Of read_cached() saying no.
  std::uint64_t capacity = 1024 * kTiB;
  std::uint64_t largest_file = 16 * kTiB;
  std::optional<int> free_inodes;  // Counts down. What is removed gives none back.
  // Of each unsynced sector, size or name surviving a power cut. Unset: drawn for each cut.
  std::optional<double> keep_chance;
  // Of a power cut leaving garbage in one unsynced 4 KiB sector of a file opened for direct access.
  double garbage_chance = 0.5;

  bool operator==(const DiskFaults&) const = default;
};

struct DiskCounters {
  std::uint64_t operations = 0;  // Calls that may change something; crash_after() counts these.
  std::uint64_t syncs = 0;
  std::uint64_t failed_syncs = 0;  // Of files.
  std::uint64_t failed_reads = 0;
  std::uint64_t bytes_read = 0;
  std::uint64_t bytes_written = 0;

  bool operator==(const DiskCounters&) const = default;
};

class Disk final : public env::Disk {
 public:
  using Snapshot = std::shared_ptr<const FileTree>;

  explicit Disk(std::uint64_t seed = 1) : random_(seed) {}

  Result<std::shared_ptr<env::File>> open(const std::string& path, env::OpenMode mode) override;
  Status make_folders(const std::string& path) override;
  Result<std::vector<std::string>> list(const std::string& folder) override;
  Status rename(const std::string& from, const std::string& to) override;
  Status remove(const std::string& path) override;
  Status sync_folder(const std::string& path) override;
  Result<std::uint64_t> free_bytes(const std::string& path) override;

  // Each of these four makes open files fail for good, disarms crash_after() and ends a halt.
  void kill();       // Unsynced data stays, and stays unsynced.
  void power_cut();  // A random subset of it stays.
  void wipe();
  void restore(const Snapshot& snapshot);
  Snapshot snapshot() const;  // What reads see now, as if synced.

  // Lets `operations` more changes through, and crashes at the next. That one fails, though a
  // write may get partly done. The disk is then halted.
  void crash_after(std::uint64_t operations, Crash crash);
  void disarm() { crash_.reset(); }
  void halt() { halted_ = true; }  // Every call fails with EIO, and has no effect.
  bool is_halted() const { return halted_; }
  void on_crash(Callback<Crash> hook) { on_crash_ = std::move(hook); }

  // For each call that could wait for a real device, with its path.
  void on_call(std::function<void(const std::string&)> hook) { on_call_ = std::move(hook); }
  // When so many writes to files in a folder "volumes" reach the device, past the cache or from it.
  void on_volume_writes(Callback<std::int64_t> hook) { on_volume_writes_ = std::move(hook); }

  void flip_bit(const std::string& path, std::uint64_t offset, unsigned bit = 0);
  void spoil_sector(const std::string& path, std::uint64_t offset);  // 4 KiB of garbage.
  // Damages written data in a file whose path has `path_part` in it. Gives the path, if any.
  // A direct file gets one bad sector at a time: two in a journal's last sync are a torn write.
  std::optional<std::string> flip_random_bit(std::string_view path_part = "");

  // The file becomes a device with no serial number: it has no holes, and keeps its size.
  void make_device(const std::string& path) { devices_.insert(tree_.find(path).value()->number); }
  void kill_device(const std::string& path) { tree_.find(path).value()->content.resize(0); }

  DiskFaults& faults() { return faults_; }
  const DiskCounters& counters() const { return counters_; }
  // For the test itself: no fault applies, and nothing is counted. Null if there is no such file.
  const SparseFile* peek(const std::string& path) const;
  std::uint64_t bytes_used() const;
  std::vector<std::string> files() const;  // Every file's path.

 private:
  class File;

  Status check_running(const std::string& path) const;
  Status take_inode(const std::string& path);
  Status take_descriptor(const std::string& path);
  Status begin_change(const std::string& path);
  bool is_about_to_crash() const { return crash_ && counters_.operations == crash_at_; }
  std::uint64_t room() const;
  double draw_keep_chance();

  Random random_;
  FileTree tree_;
  DiskFaults faults_;
  DiskCounters counters_;
  std::uint64_t generation_ = 0;  // Files opened in an earlier one are dead.
  std::uint64_t files_made_ = 0;
  std::set<std::string> direct_paths_;
  std::set<std::uint64_t> devices_;  // By inode number.
  bool halted_ = false;
  std::optional<Crash> crash_;
  std::uint64_t crash_at_ = 0;
  Callback<Crash> on_crash_;
  std::function<void(const std::string&)> on_call_;
  Callback<std::int64_t> on_volume_writes_;
  std::map<std::uint64_t, std::int64_t> cached_volume_writes_;  // By inode number.
};

}  // namespace tidemark::fake
