#include "witness/tenure.h"

#include "base/rules.h"

namespace tidemark::witness {

bool needs_lease(const config::Config& config, std::uint64_t config_epoch,
                 const wire::Epoch& epoch) {
  // Nobody may be left to grant one.
  const bool is_excused = epoch.skips_witness() && config_epoch < epoch.number();
  return config.failover.promote_after && !is_excused;
}

bool is_before(const Mark& a, const Mark& b) {
  return std::pair(a.founding(), a.writes()) < std::pair(b.founding(), b.writes());
}

bool is_before(const wire::Epoch& a, const wire::Epoch& b) {
  return std::pair(a.number(), a.ballot()) < std::pair(b.number(), b.ballot());
}

Tenure raised_to(Tenure tenure, const wire::Epoch& epoch) {
  if (!is_before(tenure.epoch(), epoch)) return tenure;
  Tenure next;
  next.set_format(tenure.format());
  *next.mutable_mark() = tenure.mark();
  next.set_charter(tenure.charter());
  *next.mutable_epoch() = epoch;
  return next;
}

Tenure after_commit(Tenure tenure, std::uint64_t cut) {
  if (cut >= tenure.announced_until_cut()) tenure.clear_announced_until_cut();
  return tenure;
}

std::string doubt_of(const Tenure& tenure, const wire::Epoch& epoch) {
  if (is_before(epoch, tenure.epoch())) return "it holds a later epoch";
  if (!is_evidence(tenure) || is_before(tenure.epoch(), epoch)) {
    return "it is new, has gone back or is another group's, and counts once the standby commits";
  }
  if (tenure.announced_until_cut() != 0 || tenure.refusal() != 0) {
    return "a promotion is under way, or was interrupted";
  }
  return "";
}

std::vector<std::string> unbound_of(const Tenure& tenure, std::vector<std::string> nodes) {
  std::erase_if(nodes, [&](const std::string& node) {
    return std::ranges::count(tenure.bound(), node) > 0 || !rule_holds("every-node-is-bound-first");
  });
  return nodes;
}

}  // namespace tidemark::witness
