// One file of old content: what the volumes held when it began, wherever they were overwritten
// while it was the newest. Where entries overlap, the first is right. See docs/formats/history.md.
//
// Every call blocks. A layer is used from one thread at a time.
#pragma once

#include <algorithm>
#include <memory>
#include <string>

#include "undo/frames.h"
#include "undo/history.pb.h"
#include "undo/old_content.h"
#include "undo/patchwork.h"

namespace tidemark::undo {

class Layer {
 public:
  using EntryVisitor = absl::FunctionRef<Status(const std::vector<Patchwork::Part>&)>;

  // The file appears whole, and is durable when this returns. It has format 2 if it has a number.
  static Result<Layer> create(env::Disk& disk, const std::string& folder,
                              history::proto::LayerHeader header, Lsn covered = {});
  static Result<Layer> open(env::Disk& disk, const std::string& path);
  static std::string name_of(std::uint64_t number);

  const history::proto::LayerHeader& header() const { return header_; }
  std::uint64_t number() const;  // In its name.
  const std::shared_ptr<env::File>& file() const { return file_; }
  std::uint64_t length() const { return seal_.length(); }
  // The store has no record from before its graft, so there is none to miss.
  Lsn covered() const { return Lsn{std::max(seal_.covered_lsn(), header_.grafted_at())}; }

  // Takes in the whole entries that follow the seal, and cuts off a torn one. Call before add().
  Status recover_tail();
  Status read_tail();                               // The part of that which only reads.
  Status add(const Extent& extent, ByteView data);  // As a PieceVisitor.
  Status write_out();                               // All that was added can be read.
  Status sync();                                    // All that was added is durable, and sealed.
  Status seal(Lsn covered);                         // The same, and it covers that position.
  Status drop_unsynced();  // After one of those has failed, it can go on once this succeeds.
  // Durably frees the entries from `at` on. After a crash, some more may be left.
  Status cut_back(std::uint64_t at);
  // Whether its file is no longer the one at `path`, as far as can be told now.
  bool is_gone_from(env::Disk& disk, const std::string& path) const;
  // Goes on in a copy of its file, which appears whole and durably. Drops what is unsynced.
  Status put_back(env::Disk& disk, const std::string& folder);

  // Visits the entries up to `end`, oldest first, and gives where each begins. Checks no content.
  // `from` is zero, or an earlier `end`.
  Result<std::vector<std::uint64_t>> list(std::uint64_t end, EntryVisitor visit,
                                          std::uint64_t from = 0) const;
  // Reads and checks the content of the entry at `at`.
  Status read_entry(std::uint64_t at, PieceVisitor visit) const;
  // Reads about `bytes` of entries from `at` on, and gives where to go on. Zero is the beginning.
  Result<std::uint64_t> read_some(std::uint64_t at, std::uint64_t bytes, PieceVisitor visit) const;

 private:
  struct Entry {
    std::vector<Patchwork::Part> parts;
    std::uint64_t end = 0;
  };

  Result<Entry> entry_at(std::uint64_t at) const;
  std::uint64_t content_begin(std::uint64_t frame_end) const;
  Status take_name(env::Disk& disk, const std::string& folder) const;
  Status flush();
  Status write_seal();

  std::shared_ptr<env::File> file_;
  history::proto::LayerHeader header_;
  history::proto::LayerSeal seal_;
  std::uint64_t free_slot_ = 0;  // The other one holds the newest seal known to be durable.
  std::uint64_t written_ = 0;
  std::uint64_t sealed_ = 0;  // The length in that seal.
  history::proto::LayerEntry pending_;
  Bytes pending_data_;
};

}  // namespace tidemark::undo
