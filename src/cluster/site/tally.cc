#include "site/tally.h"

#include <algorithm>

#include "base/rules.h"
#include "wire/images.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::site {
namespace {

constexpr std::uint64_t kJoinPatienceCuts = 16;
// How many later cuts show that a shard's owner lives on, though its second copy lacks a cut.
constexpr int kLeadOverAbsentCopy = 8;
constexpr int kLeadOverCurrentCopy = 32;

auto first_from(const proto::Offer& offer, std::uint64_t number) {
  return std::ranges::lower_bound(offer.cuts(), number, {}, &wire::CutName::number);
}

bool holds(const proto::Offer& offer, const wire::CutName& cut) {
  const bool is_later = first_from(offer, cut.number()) == offer.cuts().end();
  const auto& cuts = is_later ? offer.later_cuts() : offer.cuts();
  const auto held = std::ranges::lower_bound(cuts, cut.number(), {}, &wire::CutName::number);
  if (held == cuts.end() || held->number() != cut.number()) return false;
  return wire::cut_of(*held) == wire::cut_of(cut) || !rule_holds("commit-by-identity");
}

const wire::CutName* newest_common_cut(const Offers& offers, std::uint64_t lowest) {
  const proto::Offer& any = *offers.begin()->second;
  for (const auto* cuts : {&any.later_cuts(), &any.cuts()}) {
    for (auto cut = cuts->rbegin(); cut != cuts->rend() && cut->number() >= lowest; ++cut) {
      auto offers_it = [&](const auto& entry) { return holds(*entry.second, *cut); };
      if (std::ranges::all_of(offers, offers_it)) return &*cut;
    }
  }
  return nullptr;
}

// Null while it is better to wait.
const wire::CutName* cut_with_newcomers(const wire::CutName& newest, Offers offers,
                                        const Offers& others, std::uint64_t lowest) {
  // Offers list only the oldest cuts and stand still during a wait, so they cannot end one.
  std::uint64_t received = UINT64_MAX;
  for (const auto& [shard, offer] : offers) received = std::min(received, offer->last_cut());
  bool is_worth_waiting = true;
  for (const auto& [shard, offer] : others) {
    const bool is_close = offer->last_cut() > 0 && offer->next_cut() <= newest.number() &&
                          newest.number() <= offer->last_cut() + kJoinPatienceCuts;
    if (!is_close) continue;
    offers[shard] = offer;
    is_worth_waiting &= received <= offer->next_cut() + kJoinPatienceCuts;
  }
  const wire::CutName* common = newest_common_cut(offers, lowest);
  return common != nullptr || is_worth_waiting ? common : &newest;
}

void raise_floor(wire::SiteRecord& record, const Offers& offers, std::size_t members,
                 std::uint64_t lowest) {
  std::uint64_t floor = lowest;
  std::size_t holding_lowest = 0;
  for (const auto& [shard, offer] : offers) {
    const auto held = first_from(*offer, lowest);
    const bool holds_one = held != offer->cuts().end();
    floor = std::max(floor, holds_one ? held->number() : offer->next_cut());
    if (holds_one && held->number() == lowest) ++holding_lowest;
  }
  // All hold that number and it was not committed, so two leaders gave it to different cuts.
  if (holding_lowest == members && members > 0) floor = lowest + 1;
  if (floor > wire::lowest_live_number(record) && rule_holds("raise-the-floor")) {
    record.set_floor(floor);
  }
}

}  // namespace

wire::SiteRecord next_record(wire::SiteRecord record, const Offers& all,
                             const std::function<bool()>& may_wait) {
  const std::uint64_t lowest = rule_holds("floor-voids-reports") ? wire::lowest_live_number(record)
                                                                 : record.committed().number() + 1;
  // Nothing commits without members, so none could join with a committed cut.
  if (record.members().shards().empty()) {
    for (const auto& [shard, offer] : all) add_member(record, shard);
  }
  const std::size_t members = record.members().shards_size();
  Offers offers;
  Offers others;
  for (const auto& [shard, offer] : all) {
    (wire::is_member(record, offer->shard()) ? offers : others)[shard] = offer;
  }
  const wire::CutName* cut =
      offers.size() == members && members > 0 ? newest_common_cut(offers, lowest) : nullptr;
  if (cut != nullptr) {
    const auto* shared = others.empty() ? cut : cut_with_newcomers(*cut, offers, others, lowest);
    if (shared == nullptr && may_wait()) return record;
    if (shared != nullptr) cut = shared;
    *record.mutable_committed() = *cut;
    for (const auto& [shard, offer] : others) {
      if (wire::is_left_behind(record, shard) && !rule_holds("rejoin-the-partial-cuts")) continue;
      if (holds(*offer, *cut) || !rule_holds("join-with-a-held-cut")) add_member(record, shard);
    }
    return record;
  }

  raise_floor(record, offers, members, lowest);
  for (const auto& [shard, offer] : others) {
    const bool is_in_step = wire::cut_of(offer->committed()) == wire::cut_of(record.committed());
    if (is_in_step && wire::is_left_behind(record, shard) &&
        rule_holds("rejoin-the-partial-cuts")) {
      add_member(record, shard);
    }
  }
  return record;
}

wire::SiteRecord next_record_of_second_copies(wire::SiteRecord record, const Offers& all) {
  const std::uint64_t lowest = wire::lowest_live_number(record);
  Offers offers = all;
  std::erase_if(offers,
                [&](const auto& one) { return !wire::is_member(record, one.second->shard()); });
  if (offers.empty()) return record;
  auto live_cuts = [&](const auto& one) {
    return one.second->cuts().end() - first_from(*one.second, lowest);
  };
  const auto& cuts = std::ranges::max_element(offers, {}, live_cuts)->second->cuts();
  const bool is_any_away = std::ssize(offers) < record.members().shards_size();
  for (int lead = 0; lead < cuts.size(); ++lead) {
    const wire::CutName& cut = cuts[cuts.size() - 1 - lead];
    if (cut.number() < lowest) break;
    const bool may_pass_absent =
        lead >= kLeadOverAbsentCopy || !rule_holds("stay-with-an-absent-second-copy");
    auto allows = [&](const auto& one) {
      const bool is_current = one.second->last_cut() >= record.committed().number();
      return holds(*one.second, cut) ||
             (is_current ? lead >= kLeadOverCurrentCopy : may_pass_absent);
    };
    if ((is_any_away && !may_pass_absent) || !std::ranges::all_of(offers, allows)) continue;
    *record.mutable_committed() = cut;
    return record;
  }
  raise_floor(record, offers, record.members().shards_size(), lowest);
  // If cuts have stopped, a copy must not keep its last few at the price of all later writes.
  std::uint64_t newest = 0;
  for (const auto& [shard, offer] : offers) newest = std::max(newest, offer->last_cut());
  auto is_stuck = [&](const auto& one) {
    return one.second->is_full() && one.second->last_cut() == newest;
  };
  if (newest >= wire::lowest_live_number(record) && std::ranges::any_of(offers, is_stuck) &&
      rule_holds("a-full-second-copy-folds-its-cuts")) {
    record.set_floor(newest + 1);
  }
  return record;
}

}  // namespace tidemark::site
