// Consecutive layers of the undo log, as one map from ranges of volumes to their oldest content.
// The map is in memory while its one layer is written, and in an Index afterwards.
//
// Any thread. The calls that give a Status or a Result block.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "undo/hold.h"
#include "undo/index.h"
#include "undo/layer.h"

namespace tidemark::undo {

// How a volume is kept; see proto::Share.
struct Share {
  std::uint64_t base = 0;
  bool only_lists = false;

  bool operator==(const Share&) const = default;
};
using Shares = std::map<VolumeId, Share>;
void set_shares(history::proto::LayerHeader& header, const Shares& shares);

// The numbers of overlays count as negative, so they come before every layer's.
inline constexpr std::uint64_t kFirstOverlay = std::uint64_t{1} << 63;

// The files of an undo log.
struct UndoFolder {
  env::Disk& disk;
  std::string path;

  std::string file(const std::string& name) const { return path + "/" + name; }
  std::string layer(std::uint64_t number) const { return file(Layer::name_of(number)); }
  std::string index(std::uint64_t first) const { return file("index-" + Layer::name_of(first)); }
  std::string draft(std::uint64_t first) const { return file("draft-" + Layer::name_of(first)); }
  std::string unswept(std::uint64_t first) const { return file("sweep-" + Layer::name_of(first)); }
  std::string mark() const { return file("whole"); }
  std::string pledge() const { return file("pledged"); }
  // Its layer() is an overlay's content.
  UndoFolder of_overlays() const { return {disk, file("regained")}; }
  // In the name of any of the first four.
  static std::optional<std::uint64_t> number_in(std::string_view name);
};

class Span {
 public:
  enum class Form { kOpen, kUnread, kIndexed };

  // Without an index, `about` has only the layer's header and its length.
  Span(UndoFolder folder, history::proto::IndexHeader about, Form form);

  const history::proto::LayerHeader& header() const { return about_.first(); }
  std::uint64_t first() const { return header().number(); }
  std::uint64_t last() const { return std::max(first(), about_.last()); }
  const Shares& shares() const { return shares_; }
  // Whether a moment that begins with that layer, at or before this span, can rely on it.
  bool serves(VolumeId volume, Share wanted) const;

  // These count nothing of a layer that is unread.
  std::uint64_t patches() const { return total_.patches; }
  std::uint64_t content_bytes() const { return total_.bytes; }
  std::uint64_t content_bytes(VolumeId volume) const;
  std::uint64_t disk_bytes() const { return file_bytes_ + patches() * sizeof(IndexEntry); }
  std::uint64_t disk_bytes(VolumeId volume) const;  // With its part of the frames and the index.
  bool is_read() const { return is_read_; }
  bool is_indexed() const { return is_indexed_; }
  bool wants_index() const { return !is_indexed_ && !is_open_ && (!is_read_ || patches() != 0); }

  // Takes in what was added to its open layer.
  Status follow(const Layer& layer);
  void shrink(VolumeId volume, std::uint64_t bytes);  // Of an overlay: holes have left only those.
  void close() { is_open_ = false; }
  Status write_index();
  // Keeps its index open from now on, so that it can be read after the file has been replaced.
  Status hold_index_open();

  // As Index::list(). Each reader has a cursor of its own.
  Result<std::vector<Patchwork::Part>> list(std::optional<Index>& cursor, const Extent& extent,
                                            std::size_t most);

 private:
  struct Tally {
    std::atomic<std::uint64_t> patches = 0;
    std::atomic<std::uint64_t> bytes = 0;
  };

  // These need the mutex.
  Status take_in(const Layer& layer, std::uint64_t end);
  Status read_layer();
  Status store_index();

  void count(VolumeId volume, std::uint64_t patches, std::uint64_t bytes);

  const UndoFolder folder_;
  const history::proto::IndexHeader about_;
  Shares shares_;
  std::map<VolumeId, Tally> tallies_;
  Tally total_;
  std::atomic<std::uint64_t> file_bytes_;
  std::atomic<bool> is_open_;
  std::atomic<bool> is_read_;
  std::atomic<bool> is_indexed_;

  std::mutex mutex_;
  Patchwork memory_;
  std::uint64_t taken_until_ = 0;
  std::uint64_t pages_;
  std::uint32_t levels_;
  std::shared_ptr<env::File> held_index_;
};

// Reads several spans as one, in which the oldest content counts. One thread at a time.
class SpanReader {
 public:
  void set(const Spans& spans);
  // Tiles `extent` in order, or its beginning, with up to `most` patches of each span. Only those
  // from the layer `from` on count.
  Result<std::vector<Patchwork::Part>> cover(Extent extent, std::size_t most,
                                             std::uint64_t from = kFirstOverlay);

 private:
  struct Cursor {
    std::shared_ptr<Span> span;
    std::optional<Index> index;
  };
  std::map<std::int64_t, Cursor> cursors_;  // By the first layer.
};

}  // namespace tidemark::undo
