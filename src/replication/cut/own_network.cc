#include "cut/own_network.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::cut {
namespace {

constexpr const char* kAnyKey = "leader";
constexpr Nanos kReadInterval = 1s;
constexpr Nanos kMemory = 10s;
constexpr int kSlowReads = 3;  // Fewer may have met an everyday stall of etcd.

}  // namespace

void OwnNetwork::note_far_peer(Nanos round_trip) {
  const Nanos now = env_.clock.steady();
  if (is_reading_ || read_at_ > now - kReadInterval) return;
  if (std::exchange(read_at_, now) < now - kMemory) slow_reads_ = 0;
  is_reading_ = true;
  env_.etcd.get(kAnyKey, lifetime_.guard([this, round_trip](const Result<env::Entry>& entry) {
    is_reading_ = false;
    const bool was_slow = entry && env_.clock.steady() - read_at_ >= round_trip / 2;
    slow_reads_ = was_slow ? std::min(slow_reads_ + 1, kSlowReads) : 0;
  }));
}

bool OwnNetwork::is_slow() const {
  return slow_reads_ == kSlowReads && read_at_ >= env_.clock.steady() - kMemory &&
         rule_holds("etcd-tells-which-of-two-is-far");
}

}  // namespace tidemark::cut
