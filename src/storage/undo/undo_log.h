// What one copy of a shard has kept of overwritten content, and for whom. See
// docs/formats/history.md. The Recorder adds to it, the Tidier takes from it, and a Rewind reads.
//
// Invariant: of each volume of a hold that has not ended, the spans from the hold's layer on have
// all that was overwritten since. A moment that has passed gains a hold only from another hold.
// Any thread. No call waits for a disk.
#pragma once

#include "undo/hold.h"
#include "undo/span.h"

namespace tidemark::undo {

// Makes `shares` right for the layers from that of `hold` on, if it is right for those before.
void add_to_shares(Shares& shares, const Hold& hold, std::uint64_t layer);

// Ranges of volumes whose saved content may be lost, by the number of the layer or overlay.
using Suspects = std::map<std::uint64_t, backlog::ExtentSet>;

class UndoLog {
 public:
  struct Contents {
    Spans spans;
    std::vector<Held> holds;  // By layer, and then by lsn.
    std::uint64_t next_layer = 0;
    std::uint64_t version = 0;
    std::optional<std::vector<Held>> stored;  // As in note_stored().
  };

  UndoLog(UndoFolder folder, Spans spans, std::uint64_t next_layer, std::uint64_t grafted_at = 0)
      : folder_(std::move(folder)),
        grafted_at_(grafted_at),
        spans_(std::move(spans)),
        next_layer_(next_layer) {}

  const UndoFolder& folder() const { return folder_; }
  std::uint64_t grafted_at() const { return grafted_at_; }
  // Where that layer begins in the journal as it is numbered now.
  Lsn lsn_of(const history::proto::LayerHeader& header) const {
    return Lsn{header.grafted_at() == grafted_at_ ? header.lsn() : 0};
  }
  std::uint64_t version() const { return version_; }  // Rises with each change of the contents.
  std::uint64_t last_release() const { return last_release_; }  // A version.
  Contents contents() const;
  // Those that begin with a layer in this range.
  Spans spans(std::uint64_t from = 0, std::uint64_t until = Hold::kNotBegun) const;
  std::uint64_t disk_bytes(std::uint64_t from = 0, std::uint64_t until = Hold::kNotBegun) const;
  std::uint64_t content_bytes(const Hold& hold, VolumeId volume) const;  // That it relies on.
  bool has_holds() const;
  bool has_views() const;
  // Whether less would be saved from now on without that hold, and any other view's.
  bool saves_more_for(const Hold& hold) const;
  // The content since that hold which no point or snapshot needs.
  std::uint64_t bytes_only_for_views(const Hold& hold) const;

  // Of a moment that the applier has not passed.
  Held hold(Lsn lsn, Hold::Terms terms, history::proto::LayerHeader label = {});
  // Of the same moment, and of no more than `other` has. It has ended if that has. Any `overlay`
  // comes on top of that one's.
  Held hold_like(const Hold& other, Hold::Terms terms, const std::shared_ptr<Span>& overlay = {});
  // At a start: of the moment where that layer begins, and those volumes that are whole from there.
  // Null if there are none.
  Held hold_again(std::uint64_t layer, Hold::Terms terms, Spans overlays = {});
  void release(const Held& hold);
  // A start would take up these snapshots again, whether or not they have been released since.
  void note_stored(std::vector<Held> holds);

  // --- For the scrub. Suspect only what a reader would find by now.
  void suspect(Suspects suspects);
  std::uint64_t suspicions() const { return suspicions_; }  // Rises with each call of that.
  Suspects take_suspects();

  // --- For the recorder
  history::proto::LayerHeader label_of(const Hold& hold) const;
  void append(std::shared_ptr<Span> span, const Held& beginning);  // That may be null.
  void lose_all(const Error& reason);
  void clear();  // No hold has begun.

  // --- For the tidier
  void drop_unheld();  // But not the newest span.
  // Of consecutive spans. False if they have gone.
  bool replace(const Spans& old, std::shared_ptr<Span> next);

 private:
  const UndoFolder folder_;
  const std::uint64_t grafted_at_;
  mutable std::mutex mutex_;
  Spans spans_;
  std::vector<std::shared_ptr<Hold>> holds_;
  std::optional<std::vector<Held>> stored_;  // Those with overlays.
  std::uint64_t next_layer_;
  Suspects suspects_;
  std::atomic<std::uint64_t> suspicions_ = 0;
  std::atomic<std::uint64_t> version_ = 1;
  std::atomic<std::uint64_t> last_release_ = 0;
};

}  // namespace tidemark::undo
