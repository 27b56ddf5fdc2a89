// The commands that an operator runs, and runs again, until the sites have swapped roles.
#pragma once

#include "simulator/cluster.h"

namespace tidemark::simulator {

class Handover {
 public:
  enum class Kind { kPromotion, kPromotionWithoutEtcd, kSwitchover };

  explicit Handover(Cluster& cluster) : cluster_(cluster) {}

  void begin(Kind kind);  // To the present standby. Runs no command yet.
  Console& step();        // Begins the command that is due, at that console.
  void cancel();          // A switchover, which a later step() then runs again.
  // The source serves, and the other site is its standby. True before the first begin().
  bool is_done();
  const std::string& site() const { return site_; }
  bool is_planned() const { return kind_ == Kind::kSwitchover; }

  bool has_lost_etcd(const std::string& site) const {
    return kind_ == Kind::kPromotionWithoutEtcd && site == site_;
  }
  void replace_lost_etcd();

 private:
  Cluster& cluster_;
  Kind kind_ = Kind::kPromotion;
  std::string site_;
  std::uint64_t settled_epoch_ = 1;
  bool is_begun_ = false;
  bool is_promoting_ = false;  // The console's outcome is that of this promotion.
};

}  // namespace tidemark::simulator
