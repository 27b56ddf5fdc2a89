#include "fake/disk.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <utility>

#include "base/check.h"
#include "base/rules.h"
#include "env/attachment.h"

namespace tidemark::fake {

#ifdef TIDEMARK_RULE_SWITCHES
// Here, because every program that simulates anything has a disk.
[[maybe_unused]] static const bool is_rule_removed = [] {
  const char* rule = std::getenv("TIDEMARK_REMOVE_RULE");
  if (rule != nullptr) removed_rule = rule;
  return rule != nullptr;
}();
#endif

class Disk::File final : public env::File {
 public:
  File(Disk& disk, std::shared_ptr<Inode> inode, std::string path)
      : disk_(disk),
        inode_(std::move(inode)),
        content_(inode_->content),
        path_(std::move(path)),
        generation_(disk.generation_) {}

  Status read(std::uint64_t offset, std::span<char> out) override {
    TRY(check_open());
    const auto& unreadable = disk_.faults_.unreadable_offset;
    if ((disk_.random_.chance(disk_.faults_.read_error_chance) ||
         (unreadable && *unreadable - offset < out.size())) &&
        !out.empty() && path_.contains(disk_.faults_.read_errors_in)) {
      ++disk_.counters_.failed_reads;
      return disk_error(disk_.faults_.read_error_code, path_);
    }
    content_.read(offset, out);
    disk_.counters_.bytes_read += out.size();
    return {};
  }

  bool read_cached(std::uint64_t offset, std::span<char> out) override {
    auto hook = std::exchange(disk_.on_call_, nullptr);
    const bool is_read = !disk_.random_.chance(disk_.faults_.uncached_chance) && read(offset, out);
    disk_.on_call_ = std::move(hook);
    if (!is_read) std::ranges::fill(out, '?');
    return is_read;
  }

  Status write(std::uint64_t offset, ByteView data) override {
    TRY(check_open());
    const Status room = check_room({offset, data.size()});
    const bool fails = disk_.random_.chance(disk_.faults_.write_error_chance);
    if (!room || fails || disk_.is_about_to_crash()) {
      write_some(offset, data);
      TRY(begin_change());
      return room ? Status(disk_error(EIO, path_)) : room;
    }
    TRY(begin_change());
    content_.write(offset, data);
    disk_.counters_.bytes_written += data.size();
    if (is_volume_) ++disk_.cached_volume_writes_[inode_->number];
    return {};
  }

  Status write_scattered(std::span<const env::Write> writes) override {
    if (!is_volume_ || is_device()) return env::File::write_scattered(writes);
    const std::int64_t cached = std::exchange(disk_.cached_volume_writes_[inode_->number], 0);
    Status written = env::File::write_scattered(writes);
    start_writeback();
    disk_.cached_volume_writes_[inode_->number] = cached;
    return written;
  }

  Status zero(env::Range range) override {
    TRY(begin_change());
    if (disk_.random_.chance(disk_.faults_.write_error_chance)) return disk_error(EIO, path_);
    content_.zero(range);
    return {};
  }

  Status allocate(env::Range range) override {
    TRY(begin_change());
    TRY(check_room(range));
    content_.allocate(range);
    return {};
  }

  Status resize(std::uint64_t size) override {
    TRY(begin_change());
    if (is_device()) return disk_error(EINVAL, path_);
    TRY(check_room({size, 0}));
    content_.resize(size);
    return {};
  }

  Result<std::uint64_t> size() override {
    TRY(check_open());
    return content_.size();
  }

  Result<std::string> identity() override {
    TRY(check_open());
    return fmt::format("{}{}", is_device() ? env::kAttachmentPrefix : "inode ", inode_->number);
  }

  env::Standing standing() override {
    if (!check_open() || disk_.peek(path_) == &content_) return env::Standing::kInPlace;
    bool has_name = false;
    disk_.tree_.for_each_file(
        [&](const std::string&, const SparseFile& file) { has_name |= &file == &content_; });
    return has_name ? env::Standing::kMoved : env::Standing::kDeleted;
  }

  Result<std::optional<env::Range>> next_data(std::uint64_t offset) override {
    TRY(check_open());
    if (is_device() && offset < content_.size()) {
      return env::Range{offset, content_.size() - offset};
    }
    return content_.next_data(offset);
  }

  void start_writeback() override {
    const auto cached = disk_.cached_volume_writes_.extract(inode_->number);
    if (cached && disk_.on_volume_writes_) disk_.on_volume_writes_(cached.mapped());
  }

  Status sync() override {
    TRY(begin_change());
    ++disk_.counters_.syncs;
    start_writeback();
    if (!disk_.random_.chance(disk_.faults_.sync_error_chance)) {
      content_.sync();
      return {};
    }
    ++disk_.counters_.failed_syncs;
    if (disk_.random_.chance(0.5)) {
      content_.abandon_dirty_pages();
    } else {
      content_.lose_unsynced(disk_.random_, disk_.draw_keep_chance());
    }
    return disk_error(EIO, path_);
  }

 private:
  bool is_device() const { return disk_.devices_.contains(inode_->number); }

  Status check_open() const {
    if (generation_ != disk_.generation_) return disk_error(EIO, path_);
    return disk_.check_running(path_);
  }

  Status begin_change() {
    TRY(check_open());
    return disk_.begin_change(path_);
  }

  Status check_room(env::Range range) const {
    const std::uint64_t largest = disk_.faults_.largest_file;
    if (range.offset > largest || range.length > largest - range.offset) {
      return disk_error(EFBIG, path_);
    }
    // Adding up the room is slow, and an unlimited disk has no need of it.
    if (disk_.faults_.capacity == DiskFaults().capacity) return {};
    const std::uint64_t needed = content_.bytes_needed_for(range);
    if (needed > 0 && needed > disk_.room()) return disk_error(ENOSPC, path_);
    return {};
  }

  // The kernel copies a write page by page, and may stop between any two.
  void write_some(std::uint64_t offset, ByteView data) {
    std::uint64_t end = offset + disk_.random_.below(data.size() + 1);
    end -= end % SparseFile::kPageBytes;
    if (end > offset && check_room({offset, end - offset})) {
      content_.write(offset, data.substr(0, end - offset));
    }
  }

  Disk& disk_;
  std::shared_ptr<Inode> inode_;
  SparseFile& content_;
  std::string path_;
  std::uint64_t generation_;
  bool is_volume_ = path_.contains("/volumes/");
};

Status Disk::check_running(const std::string& path) const {
  if (halted_) return disk_error(EIO, path);
  if (on_call_) on_call_(path);
  return {};
}

Status Disk::take_descriptor(const std::string& path) {
  const double chance = faults_.descriptor_shortage_chance;
  if (chance > 0 && random_.chance(chance)) return disk_error(EMFILE, path);
  return {};
}

Status Disk::begin_change(const std::string& path) {
  if (!halted_ && is_about_to_crash()) {
    const Crash crash = *crash_;
    crash == Crash::kPowerCut ? power_cut() : kill();
    halt();
    if (on_crash_) on_crash_(crash);
    return disk_error(EIO, path);
  }
  TRY(check_running(path));
  ++counters_.operations;
  return {};
}

Result<std::shared_ptr<env::File>> Disk::open(const std::string& path, env::OpenMode mode) {
  TRY(check_running(path));
  TRY(take_descriptor(path));
  auto inode = tree_.find(path);
  if (!inode && mode == env::OpenMode::kCreate) {
    TRY(begin_change(path));
    TRY(take_inode(path));
    inode = tree_.create_file(path);
    if (inode) (*inode)->number = ++files_made_;
  }
  TRY(inode);
  if ((*inode)->is_folder) return disk_error(EISDIR, path);
  if (mode == env::OpenMode::kDirect) direct_paths_.insert(path);
  return std::make_shared<File>(*this, *inode, path);
}

Status Disk::make_folders(const std::string& path) {
  TRY(begin_change(path));
  if (!tree_.find(path)) TRY(take_inode(path));
  return tree_.make_folders(path);
}

Status Disk::take_inode(const std::string& path) {
  if (faults_.free_inodes == 0) return disk_error(ENOSPC, path);
  if (faults_.free_inodes) --*faults_.free_inodes;
  return {};
}

Result<std::vector<std::string>> Disk::list(const std::string& folder) {
  TRY(check_running(folder));
  TRY(take_descriptor(folder));
  const auto inode = tree_.find_folder(folder);
  TRY(inode);
  std::vector<std::string> names;
  for (const auto& [name, child] : (*inode)->entries) names.push_back(name);
  return names;
}

Status Disk::rename(const std::string& from, const std::string& to) {
  TRY(begin_change(from));
  return tree_.rename(from, to);
}

Status Disk::remove(const std::string& path) {
  TRY(begin_change(path));
  tree_.remove(path);
  return {};
}

Status Disk::sync_folder(const std::string& path) {
  TRY(take_descriptor(path));
  TRY(begin_change(path));
  ++counters_.syncs;
  if (random_.chance(faults_.sync_error_chance)) return disk_error(EIO, path);
  return tree_.sync_folder(path);
}

Result<std::uint64_t> Disk::free_bytes(const std::string& path) {
  TRY(check_running(path));
  TRY(tree_.find(path));
  return room();
}

void Disk::kill() {
  ++generation_;
  halted_ = false;
  crash_.reset();
}

double Disk::draw_keep_chance() {
  static constexpr std::array kChances{0.0, 0.1, 0.5, 0.9, 0.99, 1.0};
  return faults_.keep_chance.value_or(random_.pick(kChances));
}

void Disk::power_cut() {
  kill();
  std::vector<std::pair<std::string, std::uint64_t>> torn;
  for (const std::string& path : direct_paths_) {
    const auto pages = peek(path) ? peek(path)->unsynced_pages() : std::vector<std::uint64_t>();
    if (pages.empty() || !random_.chance(faults_.garbage_chance)) continue;
    torn.emplace_back(path, random_.pick(pages) * SparseFile::kPageBytes);
  }
  tree_.lose_unsynced(random_, draw_keep_chance());
  for (const auto& [path, offset] : torn) {
    if (peek(path) && offset < peek(path)->size()) spoil_sector(path, offset);
  }
}

void Disk::wipe() {
  kill();
  tree_ = FileTree();
}

void Disk::restore(const Snapshot& snapshot) {
  kill();
  tree_ = snapshot->synced_copy();
}

Disk::Snapshot Disk::snapshot() const { return std::make_shared<FileTree>(tree_.synced_copy()); }

void Disk::crash_after(std::uint64_t operations, Crash crash) {
  crash_ = crash;
  crash_at_ = counters_.operations + operations;
}

void Disk::flip_bit(const std::string& path, std::uint64_t offset, unsigned bit) {
  const auto inode = tree_.find(path);
  CHECK(inode && offset < (*inode)->content.size() && bit < 8);
  (*inode)->content.flip_bit(offset, bit);
}

void Disk::spoil_sector(const std::string& path, std::uint64_t offset) {
  const auto inode = tree_.find(path);
  CHECK(inode && offset < (*inode)->content.size());
  (*inode)->content.fill_page_with_garbage(offset / SparseFile::kPageBytes, random_);
}

std::optional<std::string> Disk::flip_random_bit(std::string_view path_part) {
  std::vector<std::pair<std::string, env::Range>> runs;
  tree_.for_each_file([&](const std::string& path, const SparseFile& file) {
    if (!path.contains(path_part) || (direct_paths_.contains(path) && file.has_damage())) return;
    for (auto run = file.next_data(0); run; run = file.next_data(run->offset + run->length)) {
      runs.emplace_back(path, *run);
    }
  });
  if (runs.empty()) return std::nullopt;
  const auto& [path, run] = random_.pick(runs);
  const std::uint64_t bit = random_.below(run.length * 8);
  flip_bit(path, run.offset + bit / 8, bit % 8);
  return path;
}

const SparseFile* Disk::peek(const std::string& path) const {
  const auto inode = tree_.find(path);
  return inode ? &(*inode)->content : nullptr;
}

std::uint64_t Disk::bytes_used() const {
  std::uint64_t used = 0;
  tree_.for_each_file(
      [&](const std::string&, const SparseFile& file) { used += file.bytes_used(); });
  return used;
}

std::uint64_t Disk::room() const {
  return faults_.capacity - std::min(faults_.capacity, bytes_used());
}

std::vector<std::string> Disk::files() const {
  std::vector<std::string> paths;
  tree_.for_each_file([&](const std::string& path, const SparseFile&) { paths.push_back(path); });
  return paths;
}

}  // namespace tidemark::fake
