#include "cut/parted_requests.h"

#include <algorithm>

namespace tidemark::cut {
namespace {

constexpr std::size_t kMostWaitingCuts = 1024;

}  // namespace

void PartedRequests::note_part(Lsn begin, Lsn end, bool is_last) {
  if (is_open_) {
    requests_.back().end = end;
  } else if (!is_last) {
    requests_.push_back({begin, end});
  }
  is_open_ = !is_last;
}

void PartedRequests::forget_before(Lsn lsn) {
  if (!waiting_.empty()) lsn = std::min(lsn, waiting_.front().lsn);
  while (!requests_.empty() && !is_open(requests_.front()) && requests_.front().end <= lsn) {
    requests_.pop_front();
  }
}

void PartedRequests::add(const CompleteCut& cut) {
  if (waiting_.size() == kMostWaitingCuts) waiting_.pop_front();
  waiting_.push_back(cut);
}

const PartedRequests::Span* PartedRequests::request_around(Lsn lsn) const {
  const auto next = std::ranges::lower_bound(requests_, lsn, {}, &Span::begin);
  if (next == requests_.begin()) return nullptr;
  const Span& request = *std::prev(next);
  return lsn < request.end || is_open(request) ? &request : nullptr;
}

std::optional<CompleteCut> PartedRequests::take(Lsn answerable) {
  if (waiting_.empty()) return std::nullopt;
  CompleteCut cut = waiting_.front();
  if (const Span* request = request_around(cut.lsn)) {
    if (is_open(*request) || answerable < request->end) return std::nullopt;
    cut.lsn = request->end;
  }
  waiting_.pop_front();
  return cut;
}

std::optional<Lsn> PartedRequests::first_waiting() const {
  if (waiting_.empty()) return std::nullopt;
  const Span* request = request_around(waiting_.front().lsn);
  return request != nullptr ? request->end : waiting_.front().lsn;
}

void PartedRequests::withdraw_before(Lsn lsn) {
  while (first_waiting().value_or(lsn) < lsn) waiting_.pop_front();
}

}  // namespace tidemark::cut
