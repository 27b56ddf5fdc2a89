#include "store/tree_digests.h"

#include <xxhash.h>

#include "base/rules.h"

namespace tidemark::store {
namespace {

// Blocks with no checksum yet are told apart until find_holes(), since they may lie in a hole.
Sum digest_of_run(Sum entry) {
  if (entry.has_checksum()) return Sum::known(entry.checksum());
  return entry == kNoSumYet ? kNoSumYet : kNoDigest;
}

Sum fold(std::span<const Sum> digests) {
  const Sum front = digests.front();
  if (!front.is_page() && std::ranges::count(digests, front) == kSumsInPage) return front;
  if (!std::ranges::all_of(digests, is_known)) return kNoDigest;
  return Sum::page(XXH3_64bits(digests.data(), digests.size_bytes()), false);
}

std::uint64_t seal_of(Sum entry, Sum digest) {
  const std::array both{entry, digest};
  return XXH3_64bits(both.data(), sizeof both);
}

// Null as for SumTree::load().
Result<std::shared_ptr<const SumPage>> entries_of(const SumTree& tree, const SumTree::Node& node) {
  if (node.entry.is_page()) return tree.load(node);
  auto page = std::make_shared<SumPage>();
  page->fill(node.entry);
  return page;
}

// Among the pages above the leaves, in pre-order.
std::uint64_t inner_place(const SumTree::Node& node) {
  return node.place - node.first / kSumsInPage;
}

std::optional<Cover::Part> part_of(VolumeId volume, const std::vector<SumRun>& runs,
                                   bool may_be_zeroes) {
  if (runs.empty()) return std::nullopt;
  const auto& [first, end, sum] = runs.front();
  return Cover::Part{{volume, first * kBlockBytes, (end - first) * kBlockBytes},
                     may_be_zeroes && sum.is_zeroes()};
}

std::bitset<kSumsInPage> children_reached(const DigestPage& page, const SumRuns& runs) {
  std::bitset<kSumsInPage> reached;
  const std::uint64_t child_blocks = blocks_below(page.level - 1);
  for (std::uint64_t index = 0; index < kSumsInPage; ++index) {
    const std::optional<SumRun> run = runs.first_from(page.first + index * child_blocks);
    index = run ? (run->first - page.first) / child_blocks : kSumsInPage;
    if (index < kSumsInPage) reached.set(index);
  }
  return reached;
}

}  // namespace

std::string digests_name(std::uint64_t serial) { return fmt::format("digests-{}", serial); }

TreeDigests::TreeDigests(env::Disk& disk, const std::string& store_folder, Volume& volume,
                         std::int64_t& pages_left)
    : disk_(disk),
      path_(fmt::format("{}/checksums/{}", store_folder, digests_name(volume.serial()))),
      volume_(volume),
      tree_(volume.sums().tree()),
      pages_left_(pages_left) {}

// Null if it cannot be opened, which costs only time.
env::File* TreeDigests::file() {
  if (file_ || !file_status_) return file_.get();
  const auto opened = disk_.open(path_, env::OpenMode::kCreate);
  if (!opened) file_status_ = std::unexpected(opened.error());
  file_ = opened.value_or(nullptr);
  return file_.get();
}

// The page's own node, or one above it whose entry stands for all its blocks.
Result<SumTree::Buffered> TreeDigests::find(Sum root, const DigestPage& page) const {
  SumTree::Buffered found{{root}};
  Node& node = found.below;
  while ((node.entry.is_page() || !found.runs.empty()) && node.level > page.level) {
    if (is_head(node.entry)) {
      auto buffered = tree_.load_buffers(node, page.first, page.first + kSumsInPage);
      TRY(buffered);
      found = std::move(*buffered).value_or(SumTree::Buffered{{kSumLost}});
      continue;
    }
    const auto entries = entries_of(tree_, node);
    TRY(entries);
    if (!*entries) return SumTree::Buffered{{kSumLost}};
    node = node.child(**entries, node.index_of(page.first));
  }
  return found;
}

void TreeDigests::prefetch(const DigestPage& page) {
  const auto found = find(volume_.sums().root(), page);
  if (!found || !found->below.entry.is_page()) return;
  const Node& node = found->below;
  tree_.start_loading(node);
  if (node.level > 1 && file() != nullptr) {
    file()->prefetch({inner_place(node) * sizeof(Memos), sizeof(Memos)});
  }
}

// None if they are too many for a page above level 2. The comparison then asks for its children.
std::optional<std::vector<SumRun>> TreeDigests::logged_leaves(const DigestPage& page,
                                                              std::int64_t most) {
  const std::size_t limit = page.level == 2 ? kSumsInPage : std::max<std::int64_t>(most, 0);
  auto leaves =
      volume_.sums().logged_leaves(page.first, page.first + blocks_below(page.level), limit + 1);
  return leaves.size() > limit ? std::nullopt : std::optional(std::move(leaves));
}

std::int64_t TreeDigests::prefetch_logged(const DigestPage& page, std::int64_t most) {
  const auto leaves = page.level == 1 ? std::nullopt : logged_leaves(page, most);
  if (!leaves) return 0;
  tree_.prefetch(volume_.sums().root(), *leaves);
  return std::ssize(*leaves);
}

Result<Sum> TreeDigests::digest_page(const Node& node, Runs buffered) {
  --pages_left_;
  SumPage digests;
  TRY(digest_children(node, buffered, digests));
  return fold(digests);
}

Status TreeDigests::digest_children(const Node& node, Runs buffered, std::span<Sum> out) {
  if (!rule_holds("compare-what-the-buffers-have")) buffered = {};
  if (!node.entry.is_page() && buffered.empty()) {
    std::ranges::fill(out, digest_of_run(node.entry));
    return {};
  }
  std::ranges::fill(out, kNoDigest);
  if (is_head(node.entry)) {
    const auto found = tree_.load_buffers(node, node.first, node.end());
    TRY(found);
    if (*found) return digest_children((*found)->below, (*found)->runs, out);
    ++gaps_;
    return {};
  }
  const auto loaded = entries_of(tree_, node);
  TRY(loaded);
  if (!*loaded) {
    ++gaps_;
    return {};
  }
  std::ranges::transform(**loaded, out.begin(), digest_of_run);
  if (node.level > 1) return digest_pages(node, **loaded, buffered, out);
  for (const SumRun& run : buffered) out[run.first - node.first] = digest_of_run(run.sum);
  return {};
}

// Of those children that are pages, or that a buffer changes.
Status TreeDigests::digest_pages(const Node& node, const SumPage& entries, Runs buffered,
                                 std::span<Sum> out) {
  SumPage sources = entries;  // What each digest is worked out from.
  std::vector<Runs> runs(kSumsInPage);
  std::ignore = node.for_each_reached(buffered, [&](std::uint64_t index, Runs reaching) {
    runs[index] = reaching;
    out[index] = kNoDigest;
    sources[index] = Sum::page(
        XXH3_64bits_withSeed(reaching.data(), reaching.size_bytes(), entries[index].bits), false);
    return Status{};
  });

  Memos memos;
  const std::span bytes(reinterpret_cast<char*>(memos.data()), sizeof memos);
  const std::uint64_t offset = inner_place(node) * sizeof memos;
  if (file() != nullptr) std::ignore = file()->read(offset, bytes);
  std::vector<std::uint64_t> missing;
  for (std::uint64_t index = 0; index < kSumsInPage; ++index) {
    if (!sources[index].is_page()) continue;
    if (memos[index].seal == seal_of(sources[index], memos[index].digest)) {
      out[index] = memos[index].digest;
    } else if (is_head(entries[index]) && !with_heads_) {
      ++gaps_;
      has_left_heads_out_ = true;
    } else {
      missing.push_back(index);
      if (node.level == 2 || pages_left_ > 0) tree_.start_loading(node.child(entries, index));
    }
  }
  bool has_news = false;
  for (const std::uint64_t index : missing) {
    if (node.level > 2 && pages_left_ <= 0) {
      ++gaps_;
      break;
    }
    const std::uint64_t gaps_before = gaps_;
    const auto digest = digest_page(node.child(entries, index), runs[index]);
    TRY(digest);
    out[index] = *digest;
    if (gaps_ != gaps_before) continue;
    memos[index] = {*digest, seal_of(sources[index], *digest)};
    has_news = true;
  }
  if (has_news && file_status_) file_status_ = file()->write(offset, {bytes.data(), bytes.size()});
  return {};
}

Status TreeDigests::find_holes(DigestPage& page) {
  std::uint64_t data_end = 0;
  for (std::uint64_t index = 0; index < kSumsInPage; ++index) {
    if (page.children[index] != kNoSumYet) continue;
    page.children[index] = kNoDigest;
    const Extent child = page.child(index);
    const std::uint64_t end = std::min(child.end(), volume_.size());
    if (child.offset < data_end || child.offset >= end) continue;
    const auto data = volume_.next_data({child.offset, end - child.offset});
    TRY(data);
    if (*data) {
      data_end = (*data)->offset + (*data)->length;
    } else {
      page.children[index] = kKnownZeroes;
    }
  }
  return {};
}

// Each of these children is filled as a page of its own, and so at one moment of its own.
Status TreeDigests::work_out(DigestPage& page, const std::bitset<kSumsInPage>& logged) {
  if (logged.none()) return {};
  const bool is_worth_it = !volume_.is_in_doubt() && logged_leaves(page, pages_left_);
  for (std::uint64_t index = 0; index < kSumsInPage; ++index) {
    if (!logged[index]) continue;
    page.children[index] = kNoDigest;
    if (!is_worth_it) continue;
    --pages_left_;
    DigestPage child{page.volume, page.level - 1, page.child(index).offset / kBlockBytes};
    TRY(fill(child));
    page.children[index] = fold(child.children);
  }
  return {};
}

Status TreeDigests::fill(DigestPage& page) {
  std::vector<Cover> covers;
  std::vector<SumRun> newer;  // Than the log, oldest first.
  const auto visit_newer = [&](const SumRuns& changes) {
    if (page.level == 1 && rule_holds("compare-what-the-tree-lacks")) {
      std::ranges::copy(changes.within(page.first, page.first + kSumsInPage),
                        std::back_inserter(newer));
      return;
    }
    covers.emplace_back(page, [&](const Extent& rest) {
      return part_of(page.volume,
                     changes.within(rest.offset / kBlockBytes, rest.end() / kBlockBytes, 1), true);
    });
  };
  std::vector<SumRun> logged_blocks;         // Of a leaf.
  std::bitset<kSumsInPage> logged_children;  // Of any other page.
  const auto visit_logged = [&](const SumRuns& logged) {
    if (!rule_holds("compare-what-the-log-has")) return;
    if (page.level == 1) {
      logged_blocks = logged.within(page.first, page.first + kSumsInPage);
    } else {
      logged_children = children_reached(page, logged);
    }
  };
  const Sum root = volume_.sums().visit_changes(visit_newer, visit_logged);
  covers.emplace_back(page, [&](const Extent& rest) {
    return part_of(page.volume, volume_.bad_runs(rest.offset / kBlockBytes, 1), false);
  });
  const std::uint64_t gaps_before = gaps_;
  const auto found = find(root, page);
  TRY(found);
  TRY(digest_children(found->below, found->runs, page.children));
  // Later checkpoints may have reused the slots of that root.
  const bool has_gap = found->below.entry == kSumLost || (gaps_ != gaps_before && pages_left_ > 0);
  if (has_gap && volume_.sums().root() != root) return fill(page);
  for (const auto& [first, end, sum] : logged_blocks) {
    std::fill_n(&page.children[first - page.first], end - first, digest_of_run(sum));
  }
  TRY(work_out(page, logged_children));
  TRY(find_holes(page));
  // An adopted checksum is of what was just read, so a comparison that follows the scrub need not
  // read again.
  for (const auto& [first, end, sum] : newer) {
    const bool is_sure = sum.is_zeroes() || (sum.has_checksum() && sum.is_adopted());
    std::fill_n(&page.children[first - page.first], end - first,
                is_sure ? digest_of_run(sum) : kNoDigest);
  }
  if (volume_.is_in_doubt() && rule_holds("read-a-doubted-volume")) {
    std::ranges::replace_if(page.children, std::not_fn(&Sum::is_zeroes), kNoDigest);
  }
  for (const Cover& cover : covers) cover.lay_over(page);
  return {};
}

Status TreeDigests::refresh(Sum root, bool with_heads) {
  with_heads_ = with_heads;
  TRY(digest_page({root}, {}));
  return file_status_;
}

}  // namespace tidemark::store
