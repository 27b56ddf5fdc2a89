#include "node/tests/witnessed_group.h"

namespace tidemark::node {

WitnessedGroup::WitnessedGroup(std::optional<Nanos> promote_after, const simulator::Shape& shape)
    : Group(1, shape) {
  file.witness = {{"witness", 2379}};
  file.failover.promote_after = promote_after;
}

Status WitnessedGroup::start_and_settle() {
  TRY(start_all());
  stop_writes();
  probe();
  world.run_for(8s);
  return {};
}

void WitnessedGroup::probe() {
  world.after(20ms, probing_.guard([this] { probe(); }));
  for (const auto& [site, unused] : file.sites) {
    const auto volume = open(site, "s0.log");
    if (!volume || !awaited_.insert(site).second) continue;
    (*volume)->write(0, "mail", true, probing_.guard([this, site = site](const Status& written) {
      awaited_.erase(site);
      if (!written) return;
      if (!turns.empty())
        longest_pause = std::max(longest_pause, world.now() - answered_at_[turns.back()]);
      if (turns.empty() || turns.back() != site) turns.push_back(site);
      answered_at_[site] = world.now();
    }));
  }
}

bool WitnessedGroup::answers(const std::string& site, Nanos within) {
  return world.run_until([&, since = world.now()] { return answered_at_[site] > since; }, within);
}

void WitnessedGroup::cut_from_witness(const std::string& site) {
  for (const std::string& node : file.nodes_of(site))
    witness().faults().unreachable_from.insert(node);
}

void WitnessedGroup::cut_power(const std::string& site) {
  for (const std::string& node : file.nodes_of(site)) machine(node).power_cut();
  awaited_.erase(site);
}

void WitnessedGroup::start_site(const std::string& site) {
  for (const std::string& node : file.nodes_of(site)) start(node);
}

Status WitnessedGroup::promote(admin::PromotionOptions options) {
  std::optional<admin::Promotion> promotion;
  TRY(desk().await<Result<wire::Epoch>>([&](auto done) {
    promotion.emplace(desk().env(), file, std::move(options),
                      admin::Promotion::Events{[](const auto&) { return true; }, done});
  }));
  return {};
}

admin::proto::Fitness::Witness WitnessedGroup::said_by_leader(const std::string& site) {
  return host(host(site + "-0").node().membership()->leader())
      .node()
      .status({})
      .fitness()
      .witness();
}

}  // namespace tidemark::node
