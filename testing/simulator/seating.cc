#include "simulator/seating.h"

#include "group/roster_book.h"

namespace tidemark::simulator {

void Seating::expect(const config::Config& before, const wire::Epoch& epoch, config::Config& file) {
  version_.Clear();
  of_edition_ = group::keep_copies(before, rosters_, epoch, file).SerializeAsString();
  seat(file);
}

void Seating::hear(const group::ConfigKeeper& keeper, bool is_on_the_file, config::Config& file) {
  const group::Edition& edition = keeper.edition();
  bool has_changed = false;
  if (is_on_the_file && std::is_gteq(group::compare(edition.version(), version_))) {
    version_ = edition.version();
    has_changed = std::exchange(of_edition_, edition.rosters()) != edition.rosters();
  }
  for (const group::Roster& roster : keeper.rosters().all().all()) {
    has_changed |= group::raise(rosters_, roster);
    if (roster.stage() == group::Roster::DONE && !roster.is_unasked())
      done_.insert(roster.warrant());
  }
  if (has_changed) seat(file);
}

void Seating::seat(config::Config& file) {
  group::reseat(file, of_edition_, rosters_);
  for (const auto& [name, shard] : file.shards) {
    for (const auto& [site, seats] : shard.seats) {
      std::set<std::string>& holders = holders_[{name, site}];
      holders.insert(seats.members.begin(), seats.members.end());
      if (!seats.extra.empty()) holders.insert(seats.extra);
    }
  }
}

std::set<std::string> Seating::holders_of(const std::string& shard, const std::string& site) const {
  const auto found = holders_.find({shard, site});
  return found == holders_.end() ? std::set<std::string>{} : found->second;
}

}  // namespace tidemark::simulator
