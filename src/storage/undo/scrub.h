// Finds what the holds of an undo log have lost: content that fails its checksum, marks that were
// saved in place of bad blocks, and indexes that cannot be read.
//
// A pass reads each file once, however many holds rest on it, and only raises suspicions. Each hold
// is then tried at just those places. Every call blocks. One thread at a time.
#pragma once

#include "undo/rewind.h"

namespace tidemark::undo {

struct Damage {  // Of one hold.
  backlog::ExtentSet lost;
  bool has_broken_index = false;  // So more is lost than can be listed.

  bool empty() const { return lost.empty() && !has_broken_index; }
};

class Scrub {
 public:
  explicit Scrub(std::shared_ptr<UndoLog> log) : log_(std::move(log)) {}

  void begin_pass();
  bool step();  // Reads about 2 MiB. False once the pass has ended.
  Damage damage_of(const Held& hold);
  void forget_suspects();  // No hold has any damage.

 private:
  struct Break {
    std::shared_ptr<Span> span;
    Extent rest;  // That could not be listed.
  };

  std::shared_ptr<Span> span_to_read() const;
  void read_some(const std::shared_ptr<Span>& span, VolumeId volume);

  const std::shared_ptr<UndoLog> log_;
  std::uint64_t end_layer_ = 0;  // Later ones were written after the pass began.
  std::uint64_t next_ = 0;       // It has passed every span that ends before this layer or overlay.
  std::pair<std::uint64_t, std::uint64_t> layers_;  // Of the span in which `place_` lies.
  backlog::Place place_;
  Suspects found_;  // In that span.
  Suspects suspects_;
  std::vector<Break> breaks_;
};

}  // namespace tidemark::undo
