// The content of a volume that is full of noise, and knows what each of its pages should hold.
#pragma once

#include <random>

#include "base/units.h"
#include "lab/files.h"

namespace tidemark::bench {

class FullVolume {
 public:
  static constexpr std::uint64_t kPageBytes = 4 * kKiB;

  explicit FullVolume(std::uint64_t bytes) : versions_(bytes / kPageBytes) {}
  std::uint64_t bytes() const { return versions_.size() * kPageBytes; }

  Status write_file(const lab::Path& path) const;
  Status check_file(const lab::Path& path) const;
  // These go through an export. The first two take so many different pages, at random.
  Status overwrite(const std::string& uri, std::uint64_t pages);
  Status check_some(const std::string& uri, std::uint64_t pages);  // 32 at a time.
  Status check_all(const std::string& uri) const;

 private:
  Bytes content(std::uint64_t first, std::uint64_t pages) const;
  std::vector<std::uint64_t> draw(std::uint64_t pages);
  Status exchange(const std::string& uri, const std::vector<std::uint64_t>& firsts,
                  std::uint64_t pages_each, bool is_write) const;

  std::mt19937_64 random_{std::random_device()()};
  std::uint64_t seed_ = random_();
  std::vector<std::uint8_t> versions_;
};

}  // namespace tidemark::bench
