// A file that says where disjoint ranges of volumes lie in layers: a B-tree that is written once,
// in order. Either end keeps one page for each level in memory. A reader that is asked about
// scattered blocks also builds a filter, a few pages at each lookup. Every call blocks.
#pragma once

#include "undo/history.pb.h"
#include "undo/index_filter.h"
#include "undo/patchwork.h"

namespace tidemark::undo {

// As it lies in a page. Above the leaves, it is the last entry below, and `at` is the child's page.
struct IndexEntry {
  std::uint64_t volume = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  std::uint64_t layer = 0;
  std::uint64_t at = 0;
  std::uint64_t hash = 0;
  std::uint32_t piece_bytes = 0;
  std::uint32_t skip = 0;

  Extent extent() const { return {static_cast<VolumeId>(volume), offset, length}; }
  store::VolumeOffset end() const { return {extent().volume, offset + length}; }
};

class IndexWriter {
 public:
  static Result<IndexWriter> create(env::Disk& disk, const std::string& path);

  Status add(const Extent& extent, const Patch& patch);  // After all that were added.
  // Fills in the shape of the tree, and makes the file durable.
  Status finish(history::proto::IndexHeader& header);

 private:
  Status add_at(std::size_t level, const IndexEntry& entry);
  Result<IndexEntry> write_page(std::size_t level);

  std::shared_ptr<env::File> file_;
  std::vector<std::vector<IndexEntry>> levels_;  // The leaves' first.
  std::uint64_t pages_ = 0;
};

class Index {
 public:
  static Result<history::proto::IndexHeader> read_header(env::Disk& disk, const std::string& path);

  Index(std::shared_ptr<env::File> file, std::uint64_t pages, std::uint32_t levels)
      : file_(std::move(file)), root_(pages - 1), path_(levels) {}

  // The first `most` patches that overlap `extent`, cut to it.
  Result<std::vector<Patchwork::Part>> list(const Extent& extent, std::size_t most);

 private:
  struct Page {
    std::uint64_t number = 0;
    std::vector<IndexEntry> entries;  // None until it is read.
  };

  // What one leaf has from the first entry that ends after `place`.
  Result<std::span<const IndexEntry>> find(store::VolumeOffset place);
  Status read(std::uint64_t number, Page& page);
  void build_some_filter();

  std::shared_ptr<env::File> file_;
  std::uint64_t root_;
  std::vector<Page> path_;  // The root first.
  std::uint64_t page_reads_ = 0;
  std::uint64_t next_build_at_ = 0;  // In those.
  std::unique_ptr<IndexFilter> filter_;
  std::uint64_t filtered_pages_ = 0;  // It counts only once it has all.
};

}  // namespace tidemark::undo
