// Which disks, beside a shard's own, have held an image of it in the present epoch. While one of
// them is sound, a restore has no excuse.
#pragma once

#include <map>
#include <string>

#include "simulator/hosts.h"

namespace tidemark::simulator {

class Survivors {
 public:
  explicit Survivors(Hosts& hosts);

  bool has_image(const std::string& shard, std::uint64_t epoch) const;

 private:
  struct Seen {
    std::uint64_t epoch = 0;
    Nanos at{};
  };

  void on_record(const std::string& site, const wire::SiteRecord& record);
  bool still_holds(const std::string& shard, const std::string& node, std::uint64_t epoch) const;

  Hosts& hosts_;
  std::map<std::pair<std::string, std::string>, Seen> seen_;  // By shard and node.
  Lifetime lifetime_;
};

}  // namespace tidemark::simulator
