#include "site/tally.h"

#include <algorithm>

#include "base/rules.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::site {
namespace {

using Offers = std::map<std::string, const proto::Offer*>;

auto first_from(const proto::Offer& offer, std::uint64_t number) {
  return std::ranges::lower_bound(offer.cuts(), number, {}, &wire::CutName::number);
}

bool is_offered_by_all(const wire::CutName& cut, const Offers& offers) {
  return std::ranges::all_of(offers, [&](const auto& entry) {
    const auto held = first_from(*entry.second, cut.number());
    if (held == entry.second->cuts().end() || held->number() != cut.number()) return false;
    return wire::cut_of(*held) == wire::cut_of(cut) || !rule_holds("commit-by-identity");
  });
}

}  // namespace

wire::SiteRecord next_record(wire::SiteRecord record, std::size_t members, const Offers& offers) {
  const std::uint64_t lowest = rule_holds("floor-voids-reports") ? wire::lowest_live_number(record)
                                                                 : record.committed().number() + 1;
  if (offers.size() == members && members > 0) {
    const auto& candidates = offers.begin()->second->cuts();
    for (auto cut = candidates.rbegin(); cut != candidates.rend() && cut->number() >= lowest;
         ++cut) {
      if (!is_offered_by_all(*cut, offers)) continue;
      *record.mutable_committed() = *cut;
      return record;
    }
  }

  std::uint64_t floor = lowest;
  std::size_t holding_lowest = 0;
  for (const auto& [shard, offer] : offers) {
    const auto held = first_from(*offer, lowest);
    const bool holds_one = held != offer->cuts().end();
    floor = std::max(floor, holds_one ? held->number() : offer->next_cut());
    if (holds_one && held->number() == lowest) ++holding_lowest;
  }
  // All hold that number and it was not committed, so two leaders gave it to different cuts.
  if (holding_lowest == members) floor = lowest + 1;
  if (floor > wire::lowest_live_number(record) && rule_holds("raise-the-floor")) {
    record.set_floor(floor);
  }
  return record;
}

}  // namespace tidemark::site
