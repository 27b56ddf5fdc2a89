#include "cut/shard_gate.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::cut {

ShardGate::ShardGate(Timeline& timeline, std::uint32_t shard, GateEvents events)
    : timeline_(timeline), shard_(shard), events_(std::move(events)) {
  timeline_.add_gate(shard_, *this);
}

ShardGate::~ShardGate() { timeline_.remove_gate(shard_, *this); }

Ticket ShardGate::sequence() {
  sequenced_ = true;
  return timeline_.sequence();
}

void ShardGate::hold(Ticket ticket, Callback<> reply) {
  timeline_.hold(*this, ticket, std::move(reply));
}

std::optional<Lsn> ShardGate::first_undecided() const {
  return marks_.empty() ? std::nullopt : std::optional(marks_.front().lsn);
}

void ShardGate::withdraw_before(Lsn lsn) {
  while (!marks_.empty() && marks_.front().lsn < lsn) {
    const Ticket cut = marks_.front().cut;
    forget(cut);
    timeline_.withdraw(cut);
  }
}

void ShardGate::raise_number(std::uint64_t number) {
  last_number_ = std::max(last_number_, number);
  timeline_.raise_number(number);
}

void ShardGate::forget(Ticket cut) {
  const auto mark = std::ranges::find(marks_, cut, &Mark::cut);
  if (mark == marks_.end()) return;
  first_moved_ |= mark == marks_.begin();
  marks_.erase(mark);
}

void ShardGate::complete(Ticket cut, const Cut& numbered, Nanos not_before) {
  const auto mark = std::ranges::find(marks_, cut, &Mark::cut);
  if (mark == marks_.end()) return;
  Lsn lsn = mark->lsn;
  // The cut's time has passed, so whatever is not answerable yet will be answered after it.
  if (events_.answerable && rule_holds("mark-what-can-be-answered")) {
    lsn = std::min(lsn, events_.answerable());
  }
  forget(cut);
  if (rule_holds("cuts-only-rise") && (numbered.number <= last_number_ || lsn < last_lsn_)) return;
  last_number_ = numbered.number;
  last_lsn_ = lsn;
  if (events_.on_complete) events_.on_complete({numbered, lsn, not_before});
}

void ShardGate::report_decided() {
  if (std::exchange(first_moved_, false) && events_.on_decided) events_.on_decided();
}

bool ShardGate::take_wrote() {
  if (!std::exchange(sequenced_, false)) return false;
  const Lsn head = events_.head();
  return std::exchange(seen_head_, head) != head;
}

}  // namespace tidemark::cut
