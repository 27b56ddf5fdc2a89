// A simulated group with a witness, and a client in each site that writes whenever it can.
#pragma once

#include "admin/promotion.h"
#include "node/tests/group.h"

namespace tidemark::node {

inline std::string refusal_in(const Status& outcome) {
  return outcome ? "" : outcome.error().message;
}

class WitnessedGroup : public Group {
 public:
  explicit WitnessedGroup(std::optional<Nanos> promote_after = {},
                          const simulator::Shape& shape = {});

  Status start_and_settle();
  fake::Etcd& witness() { return world.etcd(config::kWitness); }
  void cut_link() { world.network().partition("east", "west"); }
  void cut_from_witness(const std::string& site);
  void heal_witness() { witness().faults() = {}; }
  void cut_power(const std::string& site);
  void start_site(const std::string& site);
  Status promote(admin::PromotionOptions options = {.site = "west"});
  admin::proto::Fitness::Witness said_by_leader(const std::string& site);

  // Whether the site answers a write within that time from now.
  bool answers(const std::string& site, Nanos within = 30s);
  std::vector<std::string> turns;  // The sites that have answered, each time that it changed.
  Nanos longest_pause{};           // Between two answers.

 private:
  void probe();

  std::map<std::string, Nanos> answered_at_;
  std::set<std::string> awaited_;
  Lifetime probing_;
};

}  // namespace tidemark::node
