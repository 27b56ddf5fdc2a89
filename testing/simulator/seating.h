// Where the group's copies lie, by the latest edition and rosters that any node has had.
#pragma once

#include <set>

#include "group/config_keeper.h"
#include "group/rosters.h"

namespace tidemark::simulator {

class Seating {
 public:
  // `file` is the operator's new one, and `before` the last, as it was seated.
  void expect(const config::Config& before, const wire::Epoch& epoch, config::Config& file);
  // `is_on_the_file`: the node runs on the operator's last one.
  void hear(const group::ConfigKeeper& keeper, bool is_on_the_file, config::Config& file);

  const group::Rosters& rosters() const { return rosters_; }
  // Every node that has had a seat.
  std::set<std::string> holders_of(const std::string& shard, const std::string& site) const;
  std::uint64_t moved_copies() const { return done_.size(); }

 private:
  void seat(config::Config& file);

  group::proto::Version version_;  // Of the latest edition of the operator's last file.
  Bytes of_edition_;
  group::Rosters rosters_;
  std::map<std::pair<std::string, std::string>, std::set<std::string>> holders_;
  std::set<Bytes> done_;  // The warrants of the moves that were.
};

}  // namespace tidemark::simulator
