// Exactly which sectors of one range were touched. From the first, it takes a bit for each.
#pragma once

#include <cstdint>
#include <vector>

namespace tidemark::nbd {

class Sectors {
 public:
  Sectors(std::uint64_t offset, std::uint64_t length);

  void add(std::uint64_t offset, std::uint64_t length);  // What lies outside the range is ignored.
  // These two take bytes of the range.
  bool contains(std::uint64_t offset) const;
  // How many of them, from the first on, are all in the set or all outside it.
  std::uint64_t first_run(std::uint64_t offset, std::uint64_t length) const;

 private:
  std::uint64_t first_;
  std::uint64_t end_;
  std::vector<bool> is_touched_;
};

}  // namespace tidemark::nbd
