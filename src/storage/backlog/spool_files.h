// The spool's two files, which grow at their ends and are punched out from their beginnings. Every
// call blocks, and may be made from any thread. See docs/formats/backlog.md.
//
// An entry and its span are true of the journal's history whenever their checksums hold, so no
// order of writes matters for safety. They are synced only so that a power cut keeps them.
#pragma once

#include <atomic>
#include <deque>

#include "backlog/span.h"

namespace tidemark::backlog {

struct StoredCut {
  Cut cut;  // Numbered zero if there is none.
  Nanos not_before{};
  std::uint64_t boot_id = 0;  // Of the clock that not_before was read on.
};

// One span, which may be empty, and the cut at its end.
struct SpoolEntry {
  std::uint64_t slot = 0;  // Its place in the index.
  Lsn begin{};
  Lsn end{};
  std::uint64_t incarnation = 0;  // Of the journal, at `end`.
  env::Range stored;
  std::uint64_t checksum = 0;
  std::uint64_t data_bytes = 0;
  std::uint64_t data_bytes_before = 0;  // In all earlier slots.
  StoredCut cut;

  // The place of the entry that follows.
  SpoolEntry next() const {
    return {.slot = slot + 1,
            .begin = end,
            .stored = {stored.offset + stored.length},
            .data_bytes_before = data_bytes_before + data_bytes};
  }
};

class SpoolFiles final : public store::ApplyObserver {
 public:
  static constexpr std::uint64_t kEntryBytes = 128;

  static Result<std::shared_ptr<SpoolFiles>> open(env::Disk& disk, const std::string& folder);
  static Status remove(env::Disk& disk, const std::string& folder);
  SpoolFiles(env::Disk& disk, std::string folder, std::shared_ptr<env::File> data,
             std::shared_ptr<env::File> index);

  // The last unbroken run of intact entries.
  Result<std::deque<SpoolEntry>> load();
  // Writes the span at the place that `entry` names, and fills in the rest of the entry.
  Status append(SpoolEntry& entry, ByteView stored);
  Result<Span> read(const SpoolEntry& entry);
  // If these fail, it costs only space.
  void free_before(const SpoolEntry& entry);
  void free_from(const SpoolEntry& entry);
  Result<std::uint64_t> free_bytes() { return disk_.free_bytes(folder_); }

  Status before_apply(store::Image& /*image*/,
                      std::span<const store::Record> /*records*/) override {
    return {};
  }
  Status before_checkpoint(Lsn lsn) override;

 private:
  void sync();

  env::Disk& disk_;
  std::string folder_;
  std::shared_ptr<env::File> data_;
  std::shared_ptr<env::File> index_;
  std::atomic<bool> is_unsynced_ = false;
  std::atomic<bool> are_names_synced_ = false;
};

}  // namespace tidemark::backlog
