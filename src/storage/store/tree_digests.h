// The digests of one volume at rest. Make one for a bounded piece of work. Calls block.
//
// Those of the tree's pages are remembered in a file beside it. Each record there vouches for
// itself, and for the entry that it was worked out from. So the file is never synced, and whatever
// is missing, old or damaged in it is worked out again from the tree. A page that the log of
// checksums changes is worked out each time.
#pragma once

#include "store/digest.h"
#include "store/volume.h"

namespace tidemark::store {

std::string digests_name(std::uint64_t serial);

class TreeDigests {
 public:
  static constexpr std::int64_t kPagesInStep = 2048;

  // `pages_left` counts down the pages that are worked out. It may end below zero.
  TreeDigests(env::Disk& disk, const std::string& store_folder, Volume& volume,
              std::int64_t& pages_left);

  // Starts reading what fill() needs first.
  void prefetch(const DigestPage& page);
  // And what it needs next, for at most so many leaves. Gives how many.
  std::int64_t prefetch_logged(const DigestPage& page, std::int64_t most);
  // Once no pages are left, children above the leaves that are not remembered stay unknown.
  Status fill(DigestPage& page);
  // Brings the file up to date with `root`, if the pages last.
  // Regions with a head are left out unless `with_heads`: each change there costs a leaf's read.
  Status refresh(Sum root, bool with_heads);
  bool has_left_heads_out() const { return has_left_heads_out_; }

 private:
  using Node = SumTree::Node;
  struct Memo {
    Sum digest;
    std::uint64_t seal = 0;
  };
  using Memos = std::array<Memo, kSumsInPage>;

  using Runs = std::span<const SumRun>;  // What buffers have for a node's blocks.

  Result<SumTree::Buffered> find(Sum root, const DigestPage& page) const;
  Status digest_children(const Node& node, Runs buffered, std::span<Sum> out);
  Status digest_pages(const Node& node, const SumPage& entries, Runs buffered, std::span<Sum> out);
  Result<Sum> digest_page(const Node& node, Runs buffered);
  Status find_holes(DigestPage& page);
  std::optional<std::vector<SumRun>> logged_leaves(const DigestPage& page, std::int64_t most);
  Status work_out(DigestPage& page, const std::bitset<kSumsInPage>& logged);
  env::File* file();

  env::Disk& disk_;
  std::string path_;
  Volume& volume_;
  const SumTree& tree_;
  std::int64_t& pages_left_;
  std::uint64_t gaps_ =
      0;  // Pages that were damaged or left out. What needs one is not remembered.
  bool with_heads_ = true;
  bool has_left_heads_out_ = false;
  std::shared_ptr<env::File> file_;
  Status file_status_;
};

}  // namespace tidemark::store
