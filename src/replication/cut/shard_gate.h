// The Gate of one shard: where each of the node's cuts lies in this shard's journal.
// A method that calls an event does so last, since the event may destroy the gate.
#pragma once

#include <deque>
#include <vector>

#include "cut/gate.h"
#include "cut/timeline.h"

namespace tidemark::cut {

class ShardGate final : public Gate {
 public:
  ShardGate(Timeline& timeline, std::uint32_t shard, GateEvents events);
  ShardGate(const ShardGate&) = delete;
  ShardGate& operator=(const ShardGate&) = delete;
  ~ShardGate() override;

  Ticket sequence() override;
  bool may_reply(Ticket ticket) override { return timeline_.may_reply(ticket); }
  void hold(Ticket ticket, Callback<> reply) override;
  std::optional<Lsn> first_undecided() const override;
  void withdraw_before(Lsn lsn) override;
  void raise_number(std::uint64_t number) override;

  // For the timeline, which names a cut by its time. No request from `before` on will be inside it.
  void mark(Nanos cut, Nanos before) { marks_.push_back({cut, before, events_.head()}); }
  // Moves the mark past the requests that came before `opens`.
  void place(Nanos cut, Nanos opens);
  void forget(Nanos cut);
  void complete(const Cut& cut, Nanos not_before);
  void report_decided();
  // True if a request made the journal grow since the last call.
  bool take_wrote();

 private:
  struct Request {
    Nanos came;
    Lsn head;
  };
  struct Mark {
    Nanos cut;
    Nanos before;
    Lsn lsn;
    std::vector<Request> requests;  // Since the mark, up to the first that is sure to be outside.
  };

  Timeline& timeline_;
  std::uint32_t shard_;
  GateEvents events_;
  std::deque<Mark> marks_;  // The undecided cuts, oldest first.
  bool first_moved_ = false;
  std::uint64_t last_number_ = 0;
  Lsn last_lsn_{};
  bool sequenced_ = false;
  Lsn seen_head_{};
};

}  // namespace tidemark::cut
