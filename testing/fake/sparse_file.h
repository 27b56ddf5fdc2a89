// The bytes of one simulated file, and what a power cut may leave of them. Copies share pages.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "env/disk.h"
#include "fake/block_set.h"
#include "fake/random.h"

namespace tidemark::fake {

class SparseFile {
 public:
  static constexpr std::uint64_t kSectorBytes = 512;
  static constexpr std::uint64_t kPageBytes = 4096;

  std::uint64_t size() const { return size_; }
  std::uint64_t bytes_used() const { return blocks_.size() * kPageBytes; }
  std::uint64_t bytes_needed_for(env::Range range) const;
  void read(std::uint64_t offset, std::span<char> out) const;
  // What is certain to be there after a power cut, were nothing unsynced to survive it.
  void read_synced(std::uint64_t offset, std::span<char> out) const;
  std::optional<env::Range> next_data(std::uint64_t offset) const;

  void write(std::uint64_t offset, ByteView data);
  void zero(env::Range range);
  void allocate(env::Range range);
  void resize(std::uint64_t size);

  void sync();
  // Marks dirty pages clean without writing them: they read back until the power is cut.
  void abandon_dirty_pages();
  // Each unsynced sector, and the size, keeps its latest value with `keep_chance`, or else an
  // older one.
  void lose_unsynced(Random& random, double keep_chance);
  // Forgets what a power cut could bring back.
  void settle();
  void flip_bit(std::uint64_t offset, unsigned bit);
  void fill_page_with_garbage(std::uint64_t index, Random& random);
  bool has_damage() const { return !damaged_.empty(); }  // That no write has covered since.
  // Sorted indices.
  std::vector<std::uint64_t> unsynced_pages() const;
  const std::vector<std::uint64_t>& last_synced_pages() const { return last_synced_; }
  std::uint64_t last_write_offset() const { return last_write_offset_; }

 private:
  using Page = std::array<char, kPageBytes>;
  using SharedPage = std::shared_ptr<Page>;  // Null is a hole. Copied before it is changed.
  struct DirtyPage {
    std::vector<SharedPage> older;  // The synced content, and some of those that followed.
    bool abandoned = false;
  };

  void remember(std::uint64_t index, const SharedPage& page);
  static Page& own(SharedPage& page);
  void set_size(std::uint64_t size);

  std::map<std::uint64_t, SharedPage> pages_;
  std::map<std::uint64_t, DirtyPage> dirty_;
  std::vector<std::uint64_t> last_synced_;
  std::set<std::uint64_t> damaged_;
  std::uint64_t last_write_offset_ = 0;
  BlockSet blocks_;  // Written or reserved.
  std::uint64_t size_ = 0;
  std::vector<std::uint64_t> older_sizes_;
};

}  // namespace tidemark::fake
