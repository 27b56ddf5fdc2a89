// What one database's pages must hold, so that a read of any of them can be checked. For one
// thread.
#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "workload/database.h"

namespace tidemark::workload {

class KnownPages {
 public:
  struct Page {
    Extent extent;
    WriteId newest = WriteId::kNone;
    unsigned unanswered = 0;
    bool has_raced = false;  // The newest write met another, and either may have won.
  };

  void on_submit(const Extent& extent, WriteId id) {
    const auto [place, is_new] = index_.try_emplace(extent.sector, pages_.size());
    if (is_new) pages_.push_back({extent});
    Page& page = pages_[place->second];
    page.newest = id;
    page.has_raced = page.unanswered++ > 0;
  }

  void on_acknowledged(const Extent& extent) { --pages_[index_.at(extent.sector)].unanswered; }

  // A page whose content is certain. None if a few tries find none.
  std::optional<Page> pick(Random& random) const {
    constexpr int kTries = 8;
    for (int tries = 0; tries < kTries && !pages_.empty(); ++tries) {
      const Page& page = pages_[random() % pages_.size()];
      if (page.unanswered == 0 && !page.has_raced) return page;
    }
    return std::nullopt;
  }

  WriteId newest_at(const Extent& extent) const { return pages_[index_.at(extent.sector)].newest; }

 private:
  std::vector<Page> pages_;
  std::unordered_map<std::uint64_t, std::size_t> index_;  // By first sector.
};

}  // namespace tidemark::workload
