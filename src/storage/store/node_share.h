// Memory that the stores of a process divide evenly, among those that have use for it just now. So
// a node with 40 shards needs little more of it than one with 4. Each share is used from one thread
// at a time.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

namespace tidemark::store {

class NodeShare {
 public:
  struct Pool {
    const std::uint64_t size;
    std::atomic<std::uint64_t> claims = 0;
  };

  explicit NodeShare(Pool& pool) : pool_(pool) {}
  NodeShare(const NodeShare&) = delete;
  NodeShare& operator=(const NodeShare&) = delete;
  ~NodeShare() { claim(false); }

  void claim(bool is_wanted) {
    if (std::exchange(is_claimed_, is_wanted) == is_wanted) return;
    is_wanted ? ++pool_.claims : --pool_.claims;
  }
  // What it has, or would have.
  std::uint64_t size() const { return pool_.size / (pool_.claims + (is_claimed_ ? 0 : 1)); }

 private:
  Pool& pool_;
  bool is_claimed_ = false;
};

}  // namespace tidemark::store
