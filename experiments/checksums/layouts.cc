// What the size and place of checksums cost on a real disk, apart from the rest of the store:
//
//   g++ -std=c++23 -O2 experiments/checksums/layouts.cc -o build/layouts -lxxhash -lfmt
//   build/layouts FOLDER PAGES STRIDE_KIB
//
// The volume has PAGES pages of 8 KiB, one in each stride. Each layout is made afresh, the cache is
// dropped before each phase, and no page is touched twice, so the volume is as cold as one that is
// far larger than memory. A stride of 2048 gives nearly every request a cold page of checksums too.
// Every read is checked, and what was written is read back.
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>
#include <numeric>
#include <random>
#include <span>
#include <thread>
#include <vector>

namespace {

using Bytes = std::vector<char>;
using Clock = std::chrono::steady_clock;
using Offsets = std::span<const std::uint64_t>;

constexpr std::uint64_t kPage = 8192;
constexpr std::size_t kBatch = 256;  // Writes whose reads start together, as the applier's do.
constexpr std::size_t kBatchesInSync = 8;

struct Layout {
  const char* name;
  std::uint64_t block;  // That one checksum covers.
  std::uint64_t sum;    // Its bytes.
  bool is_beside = false;
};

constexpr Layout kLayouts[] = {
    {"none", 1, 0},
    {"8 B for 4 KiB, apart", 4096, 8},
    {"4 B for 4 KiB, apart", 4096, 4},
    {"32 B for 4 KiB, apart", 4096, 32},
    {"8 B for 16 KiB, apart", 16384, 8},
    {"8 B for 64 KiB, apart", 65536, 8},
    {"8 B beside each 4 KiB", 4096, 8, true},
};

void check(bool holds, const char* what) {
  if (!holds) throw std::runtime_error(what);
}

class File {
 public:
  explicit File(const std::string& path)
      : fd_(open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC, 0600)) {
    check(fd_ >= 0, "open");
    unlink(path.c_str());
    posix_fadvise(fd_, 0, 0, POSIX_FADV_RANDOM);
  }
  ~File() { close(fd_); }
  Bytes read(std::uint64_t at, std::uint64_t length) const {
    Bytes bytes(length);
    check(pread(fd_, bytes.data(), length, at) >= 0, "read");
    return bytes;
  }
  void write(std::uint64_t at, std::span<const char> bytes) const {
    check(pwrite(fd_, bytes.data(), bytes.size(), at) == std::ssize(bytes), "write");
  }
  void prefetch(std::uint64_t at, std::uint64_t length) const {
    if (length != 0) posix_fadvise(fd_, at, length, POSIX_FADV_WILLNEED);
  }
  void sync() const { check(fdatasync(fd_) == 0, "sync"); }
  void drop_cache() const { posix_fadvise(fd_, 0, 0, POSIX_FADV_DONTNEED); }

 private:
  int fd_;
};

class Volume {
 public:
  Volume(const std::string& folder, const Layout& layout)
      : layout_(layout), data_(folder + "/data"), sums_(folder + "/sums") {}

  // Starts the reads that a request will wait for.
  void prefetch(std::uint64_t at, std::uint64_t length, bool is_write) const {
    const auto [first, count] = blocks(at, length);
    const bool is_whole = length % std::max<std::uint64_t>(layout_.block, 4096) == 0;
    if (!is_write || !is_whole || layout_.is_beside) data_.prefetch(first * step(), count * step());
    if (!layout_.is_beside) sums_.prefetch(first * layout_.sum, count * layout_.sum);
  }

  // The whole blocks that the range touches, checked.
  Bytes read(std::uint64_t at, std::uint64_t length) const {
    const auto [first, count] = blocks(at, length);
    Bytes stored = data_.read(first * step(), count * step());
    if (layout_.sum == 0) return stored;
    const Bytes apart =
        layout_.is_beside ? Bytes() : sums_.read(first * layout_.sum, count * layout_.sum);
    Bytes content;
    for (std::uint64_t index = 0; index < count; ++index) {
      const char* block = &stored[index * step()];
      const char* sum = layout_.is_beside ? block + layout_.block : &apart[index * layout_.sum];
      check(std::memcmp(sum, sum_of(block).data(), layout_.sum) == 0, "a block fails its checksum");
      content.insert(content.end(), block, block + layout_.block);
    }
    return content;
  }

  void write(std::uint64_t at, std::span<const char> bytes) const {
    if (layout_.sum == 0) return data_.write(at, bytes);
    const auto [first, count] = blocks(at, bytes.size());
    Bytes content =
        bytes.size() % layout_.block == 0 ? Bytes(bytes.size()) : read(at, bytes.size());
    std::ranges::copy(bytes, &content[at % layout_.block]);
    Bytes stored;  // The checksums, after their blocks if they lie beside them.
    for (std::uint64_t index = 0; index < count; ++index) {
      const char* block = &content[index * layout_.block];
      if (layout_.is_beside) stored.insert(stored.end(), block, block + layout_.block);
      std::ranges::copy(sum_of(block), std::back_inserter(stored));
    }
    if (layout_.is_beside) return data_.write(first * step(), stored);
    data_.write(at, bytes);
    sums_.write(first * layout_.sum, stored);
  }

  void sync() const {
    for (const File* file : {&data_, &sums_}) file->sync();
  }
  void drop_cache() const {
    for (const File* file : {&data_, &sums_}) file->drop_cache();
  }

 private:
  std::uint64_t step() const { return layout_.block + (layout_.is_beside ? layout_.sum : 0); }
  std::pair<std::uint64_t, std::uint64_t> blocks(std::uint64_t at, std::uint64_t length) const {
    const std::uint64_t first = at / layout_.block;
    return {first, (at + length - 1) / layout_.block + 1 - first};
  }
  // One hash for every size, so that only the disk's share differs.
  Bytes sum_of(const char* block) const {
    const std::uint64_t hash = XXH3_64bits(block, layout_.block);
    Bytes sum(layout_.sum);
    std::memcpy(sum.data(), &hash, std::min(sizeof hash, sum.size()));
    return sum;
  }

  Layout layout_;
  File data_;
  File sums_;
};

Bytes noise(std::uint64_t seed, std::uint64_t length) {
  Bytes bytes(length + sizeof seed);
  for (std::uint64_t at = 0; at < length; at += sizeof seed) {
    seed = XXH3_64bits(&seed, sizeof seed);
    std::memcpy(&bytes[at], &seed, sizeof seed);
  }
  bytes.resize(length);
  return bytes;
}

std::map<std::string, double> device_bytes() {
  std::map<std::string, double> counts;
  std::ifstream file("/proc/self/io");
  for (std::string name; file >> name;) file >> counts[name];
  return counts;
}

// Prints thousands of requests a second, and the KiB that the device read and wrote for each.
void measure(const Volume& volume, std::size_t requests, const auto& work) {
  volume.drop_cache();
  auto before = device_bytes();
  const auto began = Clock::now();
  work();
  const std::chrono::duration<double> took = Clock::now() - began;
  auto after = device_bytes();
  const auto each = [&](const char* name) {
    return (after[name] - before[name]) / 1024 / requests;
  };
  fmt::print(" | {:5.1f} {:4.1f}/{:4.1f}", requests / took.count() / 1000, each("read_bytes:"),
             each("write_bytes:"));
}

void read_all(const Volume& volume, Offsets pages, std::size_t depth) {
  std::vector<std::jthread> readers;
  for (std::size_t reader = 0; reader < depth; ++reader) {
    readers.emplace_back([=, &volume] {
      for (std::size_t index = reader; index < pages.size(); index += depth) {
        volume.prefetch(pages[index], kPage, false);
        volume.read(pages[index], kPage);
      }
    });
  }
}

void write_all(const Volume& volume, Offsets pages, std::uint64_t length) {
  for (std::size_t batches = 1; !pages.empty(); ++batches) {
    const Offsets batch = pages.first(std::min(kBatch, pages.size()));
    pages = pages.subspan(batch.size());
    for (const std::uint64_t at : batch) volume.prefetch(at, length, true);
    for (const std::uint64_t at : batch) volume.write(at, noise(~at, length));
    if (batches % kBatchesInSync == 0 || pages.empty()) volume.sync();
  }
}

void run(const std::string& folder, const Layout& layout, std::uint64_t count,
         std::uint64_t stride) {
  const Volume volume(folder, layout);
  std::vector<std::uint64_t> pages(count);
  for (std::uint64_t index = 0; index < count; ++index) {
    const std::uint64_t at = pages[index] = index * stride;
    if (at % layout.block == 0) volume.write(at, noise(at, std::max(kPage, layout.block)));
  }
  volume.sync();
  std::ranges::shuffle(pages, std::mt19937_64(std::random_device()()));
  Offsets left = pages;
  const auto take = [&](std::size_t tenths) {
    const Offsets taken = left.first(count / 10 * tenths);
    left = left.subspan(taken.size());
    return taken;
  };

  fmt::print("{:22}", layout.name);
  for (const auto& [depth, tenths] : {std::pair(1, 1), {32, 4}}) {
    const Offsets some = take(tenths);
    measure(volume, some.size(), [&, depth = depth] { read_all(volume, some, depth); });
  }
  for (const std::uint64_t length : {kPage, std::uint64_t{2700}}) {
    const Offsets some = take(2);
    measure(volume, some.size(), [&] { write_all(volume, some, length); });
    for (const std::uint64_t at : some) {
      const Bytes content = volume.read(at, length);
      check(std::ranges::equal(std::span(content).subspan(at % layout.block, length),
                               noise(~at, length)),
            "a write is lost");
    }
  }
  fmt::print("\n");
}

}  // namespace

int main(int count, char** words) {
  if (count != 4) return fmt::print("see the top of layouts.cc\n"), 2;
  std::filesystem::create_directories(words[1]);
  fmt::print(
      "thousands a second, and KiB read/written for each, of:\n"
      "{:22} | {:15} | {:15} | {:15} | {}\n",
      "", "one read", "32 reads", "8 KiB writes", "2,700 B writes");
  for (const Layout& layout : kLayouts) {
    run(words[1], layout, std::stoull(words[2]), std::stoull(words[3]) * 1024);
  }
}
