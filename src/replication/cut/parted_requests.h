// Keeps cuts out of requests that enter the journal in parts. No I/O.
//
// Such a request had arrived whole before any cut that falls inside it, and no other change lies
// between its parts. So that cut may take in the rest, and waits here until the rest is answerable.
// To end it before the request would not do: a small journal must ship the first parts to go on.
#pragma once

#include <deque>
#include <optional>

#include "cut/gate.h"

namespace tidemark::cut {

class PartedRequests {
 public:
  // Call for each change, right after it is appended.
  void note_part(Lsn begin, Lsn end, bool is_last);
  // No more comes of the request that is under way, if there is one.
  void end_parts() { is_open_ = false; }
  // No cut before `lsn` will be added.
  void forget_before(Lsn lsn);

  void add(const CompleteCut& cut);  // In order.
  // The oldest cut, if it lies inside no request or can be moved to that one's end.
  std::optional<CompleteCut> take(Lsn answerable);
  // The least position that take() may yet give to a cut that waits.
  std::optional<Lsn> first_waiting() const;
  void withdraw_before(Lsn lsn);

 private:
  struct Span {
    Lsn begin;
    Lsn end;  // So far.
  };

  const Span* request_around(Lsn lsn) const;
  bool is_open(const Span& request) const { return is_open_ && &request == &requests_.back(); }

  std::deque<Span> requests_;
  bool is_open_ = false;             // More is to come of the last.
  std::deque<CompleteCut> waiting_;  // Bounded: the oldest is given up.
};

}  // namespace tidemark::cut
