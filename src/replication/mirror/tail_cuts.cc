#include "mirror/tail_cuts.h"

#include <algorithm>
#include <array>

#include "base/rules.h"
#include "mirror/lane_format.h"
#include "mirror/trail.h"
#include "wire/pack.h"

namespace tidemark::mirror {
namespace {

constexpr int kMostCuts = 4096;

std::uint64_t checksum_of(const proto::TailCut& cut) {
  const std::array<std::uint64_t, 5> fields{
      cut.name().term(), static_cast<std::uint64_t>(cut.name().time_ns()), cut.name().number(),
      cut.position().incarnation(), cut.position().lsn()};
  return std::to_underlying(store::checksum_of(bytes_of(fields)));
}

void drop_if(TailCuts& cuts, const auto& is_dropped) {
  auto by_number = [&](const proto::TailCut& cut) { return is_dropped(cut.name().number()); };
  cuts.erase(std::remove_if(cuts.begin(), cuts.end(), by_number), cuts.end());
}

std::uint64_t add_anchors(const ship::CutList& cuts, std::uint64_t next, const auto& run_at,
                          proto::ToKeeper& request) {
  while (const cut::CompleteCut* anchor = cuts.first_anchor_from(Lsn{}, next)) {
    proto::TailCut& told = *request.add_cuts();
    *told.mutable_name() = wire::name_of(anchor->cut);
    told.mutable_position()->set_incarnation(run_at(anchor->lsn));
    told.mutable_position()->set_lsn(std::to_underlying(anchor->lsn));
    told.set_checksum(checksum_of(told));
    next = anchor->cut.number + 1;
  }
  return next;
}

}  // namespace

std::uint64_t tell_cuts(const ship::CutList& cuts, const store::Store& store, std::uint64_t next,
                        proto::ToKeeper& ping) {
  ping.set_lowest_cut(cuts.next_number(Lsn{}, 0));
  return add_anchors(cuts, next, [&](Lsn lsn) { return store.position(lsn).incarnation; }, ping);
}

std::uint64_t tell_cuts_at(const ShardKey& seal, const ship::CutList& cuts, std::uint64_t next,
                           proto::ToKeeper& request) {
  return add_anchors(cuts, next, [&](Lsn lsn) { return incarnation_at(seal, lsn); }, request);
}

void keep_cuts(const proto::ToKeeper& ping, TailCuts& kept) {
  // A stand-in tells all of its cuts again on each channel.
  for (const proto::TailCut& cut : ping.cuts()) {
    if (kept.empty() || cut.name().number() > kept.rbegin()->name().number()) *kept.Add() = cut;
  }
  drop_if(kept, [&](std::uint64_t number) { return number < ping.lowest_cut(); });
  if (kept.size() <= kMostCuts) return;
  for (std::uint64_t stride = 2; kept.size() > kMostCuts / 4 * 3; stride *= 2) {
    drop_if(kept, [&](std::uint64_t number) { return stride == 0 || number % stride != 0; });
  }
}

void take_cuts(const TailCuts& kept, const ShardKey& seal, ship::CutList& cuts) {
  for (const proto::TailCut& cut : kept) {
    const Lsn lsn{cut.position().lsn()};
    const bool is_sound = cut.checksum() == checksum_of(cut) || !rule_holds("check-a-tails-cuts");
    const bool is_in_history =
        cut.position().incarnation() == incarnation_at(seal, lsn) && lsn <= Lsn{seal.end()};
    const bool is_next = cut.name().number() > cuts.last_number() && cuts.count_from(lsn + 1) == 0;
    if (!is_sound || !is_in_history || !is_next) continue;
    cuts.add({.cut = wire::cut_of(cut.name()), .lsn = lsn, .not_before = ship::kUndated});
  }
}

}  // namespace tidemark::mirror
