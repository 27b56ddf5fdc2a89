#include "inspect/verdict.h"

#include <algorithm>
#include <map>
#include <optional>

#include "undo/protocol.h"

namespace tidemark::inspect {
namespace {

struct Opinion {
  bool is_readable = true;
  std::optional<std::uint64_t> hash;  // None for zeroes.
  bool agrees_with(const Opinion& other) const {
    return is_readable && other.is_readable && hash == other.hash;
  }
};

Doubt doubt_of(const std::vector<Opinion>& all, const std::vector<std::size_t>& differing) {
  if (!all[0].is_readable) return Doubt::kSourceUnreadable;
  auto is_unreadable = [&](std::size_t copy) { return !all[copy].is_readable; };
  if (differing.size() < all.size() - 1 || std::ranges::all_of(differing, is_unreadable)) {
    return Doubt::kStandby;
  }
  auto is_like_first = [&](std::size_t copy) { return all[copy].agrees_with(all[1]); };
  const bool outvoted = differing.size() > 1 && std::ranges::all_of(differing, is_like_first);
  return outvoted ? Doubt::kSource : Doubt::kEither;
}

Doubt doubt_with_local_copy(std::vector<Opinion> all, std::vector<std::size_t> differing) {
  const std::size_t local = all.size() - 1;
  if (differing.front() == local) {
    const Doubt doubt = doubt_of(all, differing);
    return doubt == Doubt::kStandby ? Doubt::kLocalCopy : doubt;
  }
  all.pop_back();
  std::erase(differing, local);
  return doubt_of(all, differing);
}

}  // namespace

std::vector<Difference> judge(const std::vector<const history::proto::Digests*>& digests,
                              const Extent& range, std::uint64_t block_bytes, bool has_local_copy) {
  std::map<std::uint64_t, std::vector<Opinion>> blocks;
  for (std::size_t party = 0; party < digests.size(); ++party) {
    auto opinion_on = [&](std::uint64_t offset) -> Opinion& {
      return blocks.try_emplace(offset, digests.size()).first->second[party];
    };
    const history::proto::Digests& own = *digests[party];
    for (int i = 0; i < std::min(own.offsets_size(), own.hashes_size()); ++i) {
      opinion_on(own.offsets(i)).hash = own.hashes(i);
    }
    for (const std::uint64_t offset : own.unreadable()) opinion_on(offset).is_readable = false;
  }

  std::vector<Difference> differences;
  for (const auto& [offset, opinions] : blocks) {
    if (offset < range.offset || offset >= range.end()) continue;
    Difference found{{range.volume, offset, std::min(block_bytes, range.end() - offset)}};
    for (std::size_t copy = 1; copy < opinions.size(); ++copy) {
      if (!opinions[copy].agrees_with(opinions[0])) found.copies.push_back(copy);
    }
    if (found.copies.empty()) continue;
    for (std::size_t party = 0; party < opinions.size(); ++party) {
      if (!opinions[party].is_readable) found.unreadable.push_back(party);
    }
    found.doubt = has_local_copy ? doubt_with_local_copy(opinions, found.copies)
                                 : doubt_of(opinions, found.copies);
    Difference* last = differences.empty() ? nullptr : &differences.back();
    if (last != nullptr && last->extent.end() == offset && last->doubt == found.doubt &&
        last->copies == found.copies && last->unreadable == found.unreadable &&
        last->extent.length + block_bytes <= undo::kTurnBytes) {
      last->extent.length += found.extent.length;
    } else {
      differences.push_back(std::move(found));
    }
  }
  return differences;
}

}  // namespace tidemark::inspect
