// A shard's gate, which leaves the cuts while a stand-in may answer for the shard, and joins again.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>

#include "base/rules.h"
#include "cut/gate.h"

namespace tidemark::takeover {

class SwitchedGate final : public cut::Gate {
 public:
  // Records from `answerable` on count as undecided, so they do not ship: a stand-in could not
  // follow on from there.
  explicit SwitchedGate(std::function<Lsn()> answerable) : answerable_(std::move(answerable)) {}

  bool is_joined() const { return gate_ != nullptr; }
  void join(std::unique_ptr<cut::Gate> gate) {
    gate_ = std::move(gate);
    gate_->raise_number(number_);
  }
  void leave() { gate_.reset(); }

  // Names a request of several records, right after they are appended.
  void keep_whole(Lsn begin, Lsn end) {
    while (!writes_.empty() && writes_.front().end <= answerable_()) writes_.pop_front();
    writes_.push_back({begin, end});
  }
  // Where the answerable writes end: the position itself, or the start of the write that it is in.
  Lsn answerable() const {
    const Lsn position = answerable_();
    const auto write = std::ranges::upper_bound(writes_, position, {}, &Write::end);
    if (write == writes_.end() || !rule_holds("mark-tears-no-write")) return position;
    return std::min(position, write->begin);
  }

  cut::Ticket sequence() override { return gate_ ? gate_->sequence() : cut::Ticket{}; }
  bool may_reply(cut::Ticket ticket) override { return !gate_ || gate_->may_reply(ticket); }
  void hold(cut::Ticket ticket, Callback<> reply) override {
    gate_->hold(ticket, std::move(reply));
  }
  std::optional<Lsn> first_undecided() const override {
    const std::optional<Lsn> marked = gate_ ? gate_->first_undecided() : std::nullopt;
    const Lsn most = answerable();
    return std::min(most, marked.value_or(most));
  }
  void withdraw_before(Lsn lsn) override {
    if (gate_) gate_->withdraw_before(lsn);
  }
  void raise_number(std::uint64_t number) override {
    number_ = std::max(number_, number);
    if (gate_) gate_->raise_number(number);
  }

 private:
  struct Write {
    Lsn begin;
    Lsn end;
  };

  std::function<Lsn()> answerable_;
  std::deque<Write> writes_;  // Those that were not yet answerable when the last was added.
  std::unique_ptr<cut::Gate> gate_;
  std::uint64_t number_ = 0;
};

}  // namespace tidemark::takeover
