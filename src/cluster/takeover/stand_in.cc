#include "takeover/stand_in.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::takeover {
namespace {
constexpr Nanos kStandbysTurn =
    2s;  // To object to the seal, and to spare the heir all catching up.

bool has_rejoined(const StandIn::Shard& shard) {
  return shard.standby_nodes != std::vector{shard.local_copy};
}

}  // namespace

StandIn::StandIn(env::Env env, cut::Cuts& cuts, bandwidth::Client& pacing, const Shard& shard,
                 const mirror::KeyState& seal, Callback<> on_end)
    : clock_(env.clock),
      shard_(shard),
      has_rejoined_(has_rejoined(shard)),
      end_(Lsn{seal.shard_key.end()}),
      watch_(
          env, cuts, {shard.terms.shard, seal, shard.peers},
          {[this](const std::vector<cut::CompleteCut>& checked) { to_standby_.add_cuts(checked); },
           std::move(on_end)}),
      to_standby_(env, shard.terms, seal.shard_key,
                  {"the standby", shard.standby_nodes, shard.peers,
                   has_rejoined_ ? &pacing : nullptr, true},
                  [this](std::uint64_t number) { watch_.raise_number(number); }) {
  if (shard.local_copy.empty() || !has_rejoined_ ||
      !rule_holds("bring-the-local-copy-to-the-seal")) {
    return;
  }
  to_local_copy_.emplace(env, shard.terms, seal.shard_key,
                         TailShipper::Route{shard.local_copy, {shard.local_copy}},
                         [](std::uint64_t) {});
}

bool StandIn::follow(const Shard& shard) {
  if (shard.terms.volumes != shard_.terms.volumes || shard.terms.kin != shard_.terms.kin ||
      shard.local_copy != shard_.local_copy || has_rejoined(shard) != has_rejoined_) {
    return false;
  }
  // With one source copy, only wholly new nodes show a rejoin's end. What a second copy has
  // acknowledged must not pass for the other site's.
  const auto& nodes = shard.standby_nodes;
  if (std::ranges::find_first_of(nodes, shard_.standby_nodes) == nodes.end()) return false;
  if (shard.standby_nodes != shard_.standby_nodes) to_standby_.aim_at(shard.standby_nodes);
  if (shard.peers != shard_.peers) {
    to_standby_.set_carriers(shard.peers);
    watch_.set_peers(shard.peers);
  }
  shard_ = shard;
  return true;
}

std::string StandIn::obstacle() const {
  return to_standby_.obstacle().empty() ? watch_.obstacle() : to_standby_.obstacle();
}

bool StandIn::awaits_confirm() const {
  return to_standby_.obstacle().empty() && !watch_.obstacle().empty();
}

std::string StandIn::why_local_copy_is_not_current() const {
  if (has_rejoined_ && !to_local_copy_) return "nothing feeds it";
  const TailShipper& shipper = to_local_copy_ ? *to_local_copy_ : to_standby_;
  if (shipper.has_delivered()) return watch_.obstacle();
  if (!shipper.obstacle().empty()) return shipper.obstacle();
  const std::string problem = shipper.status().problem;
  return problem.empty() ? "it is taking the shard's last writes" : problem;
}

std::string StandIn::why_standby_lacks_the_seal() const {
  if (!has_rejoined_) return "the other site has not rejoined since the promotion";
  const ship::SenderStatus standby = status();
  if (to_standby_.has_delivered() && Lsn{standby.committed_lsn} == end_) return "";
  if (!to_standby_.obstacle().empty()) return to_standby_.obstacle();
  if (!standby.problem.empty()) return standby.problem;
  return standby.newest ? "its whole image waits for a shard that is left behind"
                        : "they are on their way";
}

Estate StandIn::estate() const {
  std::string doubt = watch_.obstacle();
  if (doubt.empty() && !watch_.is_trusted()) doubt = "its peers have yet to vouch for its seal";
  const ship::SenderStatus standby = status();
  const bool is_hopeless = !has_rejoined_ || !standby.problem.empty() ||
                           !to_standby_.obstacle().empty() || standby.newest;
  return {shard_.local_copy,
          doubt,
          why_standby_lacks_the_seal(),
          why_local_copy_is_not_current(),
          watch_.peers().readiness_of(shard_.local_copy),
          shard_.terms.volumes,
          to_standby_.is_past_the_seal(),
          !is_hopeless && clock_.steady() - began_at_ < kStandbysTurn,
          has_rejoined_};
}

}  // namespace tidemark::takeover
