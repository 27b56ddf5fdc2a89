#include "group/stays.h"

#include <algorithm>

#include "base/birth.h"
#include "base/rules.h"

namespace tidemark::group {

void note_stays(const Edition& before, const DatabaseOf& removed, std::uint64_t cut,
                Edition& next) {
  Edition::Moment now;
  now.set_epoch(next.version().epoch());
  now.set_cut(cut);
  std::set<std::string_view> present;
  for (const Edition::Birth& birth : before.births()) {
    if (!birth.is_removed()) present.insert(birth.volume());
  }
  for (Edition::Birth& birth : *next.mutable_births()) {
    auto& stays = *birth.mutable_stays();
    const bool is_open = !stays.empty() && !stays.rbegin()->has_until();
    if (const auto gone = removed.find(birth.volume()); gone != removed.end()) {
      if (!is_open && !stays.empty()) continue;  // Only a node that was away still had it.
      Edition::Stay& stay = is_open ? *stays.rbegin() : *stays.Add();
      *stay.mutable_until() = now;
      stay.set_database(gone->second);
    } else if (!birth.is_removed() && !is_open && is_accepted(before.version()) &&
               !present.contains(birth.volume())) {
      *stays.Add()->mutable_from() = now;
    }
  }
}

DatabaseOf removed_since(const Edition& edition, std::uint64_t epoch, std::uint64_t cut,
                         const std::set<std::string>& missed) {
  auto precedes_it = [&](const Edition::Moment& moment) {
    return std::pair(moment.epoch(), moment.cut()) < std::pair(epoch, cut);
  };
  DatabaseOf removed;
  for (const Edition::Birth& birth : edition.births()) {
    const std::string& name = birth.volume();
    if (missed.contains(name) && birth.stamp() > known_birth(0) &&
        std::ranges::none_of(birth.stays(), &Edition::Stay::has_until)) {
      removed[name] = name.substr(0, name.find('.'));
    }
    for (const Edition::Stay& stay : birth.stays()) {
      if (stay.has_until() && precedes_it(stay.from()) && !precedes_it(stay.until()) &&
          rule_holds("a-removal-has-a-position")) {
        removed[name] = stay.database();
      }
    }
  }
  return removed;
}

std::map<std::pair<std::uint64_t, std::uint64_t>, std::set<std::string>> arrivals_in(
    const Edition& edition) {
  decltype(arrivals_in(edition)) arrivals;
  for (const Edition::Birth& birth : edition.births()) {
    if (birth.stays().empty() || birth.stays().rbegin()->has_until()) continue;
    const Edition::Moment& from = birth.stays().rbegin()->from();
    arrivals[{from.epoch(), from.cut()}].insert(birth.volume());
  }
  return arrivals;
}

}  // namespace tidemark::group
