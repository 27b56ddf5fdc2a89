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
  const Nanos now = timeline_.sequence();
  for (Mark& mark : marks_) {
    if ((mark.requests.empty() ? now : mark.requests.back().came) < mark.before) {
      mark.requests.push_back({now, events_.head()});
    }
  }
  return ticket_of(now);
}

void ShardGate::place(Nanos cut, Nanos opens) {
  auto mark = std::ranges::find(marks_, cut, &Mark::cut);
  if (mark == marks_.end()) return;
  const std::vector<Request> requests = std::exchange(mark->requests, {});
  mark->before = Nanos::min();
  const auto outside = std::ranges::lower_bound(requests, opens, {}, &Request::came);
  if (outside == requests.begin() || !rule_holds("take-in-what-came-before-the-hull")) return;
  const bool has_outside = outside != requests.end() && rule_holds("leave-out-what-came-later");
  const Lsn lsn = has_outside ? outside->head : events_.head();
  first_moved_ |= mark == marks_.begin();
  // What came before this cut's moment came before the later ones' too.
  for (; mark != marks_.end(); ++mark) mark->lsn = std::max(mark->lsn, lsn);
}

void ShardGate::hold(Ticket ticket, Callback<> reply) {
  timeline_.hold(*this, ticket, std::move(reply));
}

std::optional<Lsn> ShardGate::first_undecided() const {
  return marks_.empty() ? std::nullopt : std::optional(marks_.front().lsn);
}

void ShardGate::withdraw_before(Lsn lsn) {
  while (!marks_.empty() && marks_.front().lsn < lsn) {
    const Nanos cut = marks_.front().cut;
    forget(cut);
    timeline_.withdraw(cut);
  }
}

void ShardGate::raise_number(std::uint64_t number) {
  last_number_ = std::max(last_number_, number);
  timeline_.raise_number(number);
}

void ShardGate::forget(Nanos cut) {
  const auto mark = std::ranges::find(marks_, cut, &Mark::cut);
  if (mark == marks_.end()) return;
  first_moved_ |= mark == marks_.begin();
  marks_.erase(mark);
}

void ShardGate::complete(const Cut& cut, Nanos not_before) {
  const auto mark = std::ranges::find(marks_, cut.id.time, &Mark::cut);
  if (mark == marks_.end()) return;
  Lsn lsn = mark->lsn;
  // The cut's time has passed, so whatever is not answerable yet will be answered after it.
  if (events_.answerable && rule_holds("mark-what-can-be-answered")) {
    lsn = std::min(lsn, events_.answerable());
  }
  forget(cut.id.time);
  if (rule_holds("cuts-only-rise") && (cut.number <= last_number_ || lsn < last_lsn_)) return;
  last_number_ = cut.number;
  last_lsn_ = lsn;
  if (events_.on_complete) events_.on_complete({cut, lsn, not_before});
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
