#include "group/stays.h"

#include <algorithm>

#include "base/birth.h"
#include "base/rules.h"

namespace tidemark::group {
namespace {

using Stays = google::protobuf::RepeatedPtrField<Edition::Stay>;

bool is_continued(const Stays& stays, int index) {
  return index + 1 < stays.size() && !stays[index + 1].has_from();
}

// Each from an arrival to a removal, whatever its databases.
std::vector<Edition::Stay> lives_of(const Edition::Birth& birth) {
  std::vector<Edition::Stay> lives;
  for (int first = 0, last = 0; last < birth.stays_size(); ++last) {
    if (is_continued(birth.stays(), last)) continue;
    Edition::Stay& life = lives.emplace_back(birth.stays(last));
    if (birth.stays(first).has_from()) *life.mutable_from() = birth.stays(first).from();
    first = last + 1;
  }
  return lives;
}

}  // namespace

DatabaseOf databases_in(const config::Config& config) {
  DatabaseOf databases;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) databases[volume.name] = volume.database;
  }
  return databases;
}

void note_stays(const Edition& before, const DatabaseOf& leaving, Cuts cuts, Edition& next) {
  auto after = [&](std::uint64_t cut) {
    Edition::Moment moment;
    moment.set_epoch(next.version().epoch());
    moment.set_cut(cut);
    return moment;
  };
  std::set<std::string_view> present;
  for (const Edition::Birth& birth : before.births()) {
    if (!birth.is_removed()) present.insert(birth.volume());
  }
  for (Edition::Birth& birth : *next.mutable_births()) {
    auto& stays = *birth.mutable_stays();
    const bool is_open = !stays.empty() && !stays.rbegin()->has_until();
    if (const auto gone = leaving.find(birth.volume()); gone != leaving.end()) {
      if (!is_open && !stays.empty()) continue;  // Only a node that was away still had it.
      Edition::Stay& stay = is_open ? *stays.rbegin() : *stays.Add();
      *stay.mutable_until() = after(std::max(cuts.committed, cuts.newest));
      stay.set_database(gone->second);
      if (!birth.is_removed() && present.contains(birth.volume())) stays.Add();
    } else if (!birth.is_removed() && !is_open && is_accepted(before.version()) &&
               !present.contains(birth.volume())) {
      // A source that restarts may give the numbers of uncommitted cuts again.
      *stays.Add()->mutable_from() = after(cuts.committed);
    }
  }
}

std::set<Removal> removed_since(const Edition& edition, const DatabaseOf& present,
                                std::uint64_t epoch, std::uint64_t cut,
                                const std::set<std::string>& missed) {
  auto precedes_it = [&](const Edition::Moment& moment) {
    return std::pair(moment.epoch(), moment.cut()) < std::pair(epoch, cut);
  };
  auto ends_later = [&](const Edition::Stay& stay) {
    return stay.has_until() && !precedes_it(stay.until());
  };
  DatabaseOf then = present;
  std::vector<std::string> removed;
  std::set<Removal> removals;
  for (const Edition::Birth& birth : edition.births()) {
    const std::string& name = birth.volume();
    const auto stay = std::ranges::find_if(birth.stays(), ends_later);
    if (stay != birth.stays().end()) then[name] = stay->database();
    const std::vector<Edition::Stay> lives = lives_of(birth);
    const auto life = std::ranges::find_if(lives, ends_later);
    if (life != lives.end() && precedes_it(life->from()) &&
        rule_holds("a-removal-has-a-position")) {
      removed.push_back(name);
    } else if (missed.contains(name) && birth.stamp() > known_birth(0) &&
               std::ranges::none_of(lives, &Edition::Stay::has_until)) {
      for (const auto& [volume, database] : present) removals.emplace(name, database);
    }
  }
  for (const std::string& gone : removed) {
    for (const auto& [volume, database] : present) {
      if (then.at(volume) == then.at(gone)) removals.emplace(gone, database);
    }
  }
  return removals;
}

std::map<std::pair<std::uint64_t, std::uint64_t>, std::set<std::string>> arrivals_in(
    const Edition& edition) {
  decltype(arrivals_in(edition)) arrivals;
  for (const Edition::Birth& birth : edition.births()) {
    const std::vector<Edition::Stay> lives = lives_of(birth);
    if (lives.empty() || lives.back().has_until() || !lives.back().has_from()) continue;
    const Edition::Moment& from = lives.back().from();
    arrivals[{from.epoch(), from.cut()}].insert(birth.volume());
  }
  return arrivals;
}

}  // namespace tidemark::group
