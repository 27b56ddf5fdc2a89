#include "mirror/stand_in.h"

#include "base/rules.h"

namespace tidemark::mirror {

StandIn::StandIn(env::Env env, cut::Cuts& cuts, const Shard& shard, const KeyState& seal,
                 bool saw_it_made, Callback<> on_end)
    : watch_(
          env, cuts, {shard.terms.shard, seal, shard.peers, saw_it_made},
          {[this](const std::vector<cut::CompleteCut>& checked) { to_standby_.add_cuts(checked); },
           std::move(on_end)}),
      to_standby_(env, shard.terms, seal.custody, {"the standby", shard.standby_nodes, shard.peers},
                  [this](std::uint64_t number) { watch_.raise_number(number); }) {
  if (shard.local_copy.empty() || !rule_holds("bring-the-local-copy-to-the-seal")) return;
  to_local_copy_.emplace(env, shard.terms, seal.custody,
                         Courier::Route{shard.local_copy, {shard.local_copy}},
                         [](std::uint64_t) {});
}

std::string StandIn::obstacle() const {
  return to_standby_.obstacle().empty() ? watch_.obstacle() : to_standby_.obstacle();
}

std::string StandIn::why_local_copy_is_not_current() const {
  if (!to_local_copy_) return "nothing feeds it";
  if (to_local_copy_->has_delivered()) return watch_.obstacle();
  if (!to_local_copy_->obstacle().empty()) return to_local_copy_->obstacle();
  const std::string problem = to_local_copy_->status().problem;
  return problem.empty() ? "it is taking the shard's last writes" : problem;
}

}  // namespace tidemark::mirror
