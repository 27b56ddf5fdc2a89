// One source shard's side of the cuts: marks them in its journal order, holds replies, and tells
// the shard which cuts became complete. Loop thread only.
#pragma once

#include <cstdint>
#include <optional>

#include "base/callback.h"
#include "base/ids.h"

namespace tidemark::cut {

struct CompleteCut {
  Cut cut;
  Lsn lsn{};  // The lesser of head() when the cut was marked, and answerable() once it had passed.
  // On this node's boot clock: every write in the group answered before it is inside the cut.
  Nanos not_before{};
};

// head may run inside sequence() of any gate of the node. The others run from the loop.
struct GateEvents {
  std::move_only_function<Lsn()> head;
  // Nothing beyond it has been answered or read. It never falls, and lies inside no write. A cut
  // ends here at the latest, so it never waits for a disk. Empty: it is head().
  std::move_only_function<Lsn()> answerable;
  Callback<CompleteCut> on_complete;  // In order of lsn, and of number.
  Callback<> on_decided;              // first_undecided() moved.
};

// Says which cuts a request fell outside of.
enum class Ticket : std::uint64_t {};

class Gate {
 public:
  // Calls the held replies, and leaves the membership.
  virtual ~Gate() = default;

  // Call after a write has arrived and right before appending it, or when a read has its data.
  // Marks every cut that the request may be past.
  virtual Ticket sequence() = 0;
  // True if a reply with this ticket may go now. If not, pass it to hold().
  virtual bool may_reply(Ticket ticket) = 0;
  virtual void hold(Ticket ticket, Callback<> reply) = 0;

  // The head at the oldest marked cut that may still become complete. Each is decided within a
  // bounded time, with or without a leader.
  virtual std::optional<Lsn> first_undecided() const = 0;
  // Gives up the undecided cuts before `lsn`: on_complete will not be called for them.
  virtual void withdraw_before(Lsn lsn) = 0;
  // Later cuts will be numbered above `number`, which the standby already knows.
  virtual void raise_number(std::uint64_t number) = 0;
};

}  // namespace tidemark::cut
