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

}  // namespace

std::uint64_t tell_cuts(const ship::CutList& cuts, const store::Store& store, std::uint64_t next,
                        proto::ToKeeper& ping) {
  ping.set_lowest_cut(cuts.next_number(Lsn{}, 0));
  while (const cut::CompleteCut* anchor = cuts.first_anchor_from(Lsn{}, next)) {
    proto::TailCut& told = *ping.add_cuts();
    *told.mutable_name() = wire::name_of(anchor->cut);
    told.mutable_position()->set_incarnation(store.position(anchor->lsn).incarnation);
    told.mutable_position()->set_lsn(std::to_underlying(anchor->lsn));
    told.set_checksum(checksum_of(told));
    next = anchor->cut.number + 1;
  }
  return next;
}

void keep_cuts(const proto::ToKeeper& ping, TailCuts& kept) {
  kept.MergeFrom(ping.cuts());
  drop_if(kept, [&](std::uint64_t number) { return number < ping.lowest_cut(); });
  if (kept.size() <= kMostCuts) return;
  for (std::uint64_t stride = 2; kept.size() > kMostCuts / 4 * 3; stride *= 2) {
    drop_if(kept, [&](std::uint64_t number) { return stride == 0 || number % stride != 0; });
  }
}

void take_cuts(const TailCuts& kept, const ShardKey& seal, ship::CutList& cuts) {
  const std::uint64_t run = seal.durable().incarnation();
  for (const proto::TailCut& cut : kept) {
    const Lsn lsn{cut.position().lsn()};
    const bool is_sound = cut.checksum() == checksum_of(cut) || !rule_holds("check-a-tails-cuts");
    // A copy takes a stand-in's cuts only in the run for which it has the owner's mandate.
    const bool is_of_the_run = cut.position().incarnation() == run &&
                               incarnation_at(seal, lsn) == run && lsn <= Lsn{seal.end()};
    const bool is_next = cut.name().number() > cuts.last_number() && cuts.count_from(lsn + 1) == 0;
    if (!is_sound || !is_of_the_run || !is_next) continue;
    cuts.add({.cut = wire::cut_of(cut.name()), .lsn = lsn, .not_before = ship::kUndated});
  }
}

}  // namespace tidemark::mirror
