#include "takeover/handover.h"

#include <algorithm>
#include <ranges>

#include "base/rules.h"
#include "mirror/lease.h"
#include "ship/layout.h"

namespace tidemark::takeover {
namespace {

constexpr std::uint32_t kMostUnaskedInARow = 2;  // There and back.
constexpr Nanos kRest = 10min;                   // It ends a row.
constexpr int kMostEarlierOwners = 4;            // Each site record has them.
constexpr Nanos kShortestSilence = 1s;           // A crowded machine pauses for less.

std::uint32_t unasked_in_a_row(const wire::Owner& owner, Nanos wall_time) {
  const std::int64_t now = wall_time / 1s;
  const bool has_rested =
      owner.since_unix_s() <= now - kRest / 1s || owner.since_unix_s() >= now + kRest / 1s;
  return has_rested ? 0 : owner.unasked_in_a_row();
}

std::uint64_t sum_of(const google::protobuf::MessageLite& message) {
  return std::to_underlying(store::checksum_of(message.SerializeAsString()));
}

// An heir has dropped the volumes that the config has lost since the owner went.
bool knows_the_volumes(const mirror::proto::Readiness& heir,
                       const mirror::proto::HeirTerms& heir_terms,
                       const ship::VolumeSizes& configured) {
  if (heir.layout() == heir_terms.layout()) return true;
  std::vector<std::uint64_t> wanted;
  for (int i = 0; i < std::min(heir_terms.volumes_size(), heir_terms.volume_sums_size()); ++i) {
    if (configured.contains(VolumeId{heir_terms.volumes(i)}))
      wanted.push_back(heir_terms.volume_sums(i));
  }
  return !wanted.empty() && std::ranges::is_permutation(wanted, heir.volume_sums());
}

}  // namespace

mirror::proto::HeirTerms sums_for_heir(const ship::proto::Layout& layout) {
  mirror::proto::HeirTerms sums;
  ship::proto::Layout now = ship::layout_at(layout, Lsn{UINT64_MAX});
  for (ship::proto::Volume& volume : *now.mutable_volumes()) {
    volume.clear_life();
    sums.add_volumes(std::to_underlying(volume_id(volume.name())));
    sums.add_volume_sums(sum_of(volume));
  }
  sums.set_layout(sum_of(now));
  return sums;
}

std::string obstacle_to_handover(const mirror::ShardKey& seal, const Estate& estate) {
  const mirror::proto::HeirTerms& heir_terms = seal.heir_terms();
  const bool is_passable =
      heir_terms.bar_is_inherited() || (heir_terms.bar_ends_with_rejoin() && estate.has_rejoined);
  if (!heir_terms.bar().empty() && !is_passable && rule_holds("a-bar-stops-a-handover")) {
    return heir_terms.bar();
  }
  if (estate.local_copy.empty()) return "it has no local copy";
  if (heir_terms.heir() != estate.local_copy) {
    return estate.local_copy + " was not its local copy when its node went";
  }
  if (!estate.why_seal_is_doubted.empty()) return estate.why_seal_is_doubted;
  if (!estate.why_local_copy_lacks_it.empty()) {
    return "its local copy lacks its last writes: " + estate.why_local_copy_lacks_it;
  }
  if (estate.is_standby_past_it && rule_holds("no-handover-from-behind-the-standby")) {
    return "the standby holds later writes than its seal";
  }
  const bool awaits_standby = !heir_terms.needs_no_standby() || estate.may_standby_have_it_soon;
  if (!estate.why_standby_lacks_it.empty() && awaits_standby &&
      rule_holds("hand-over-a-committed-seal")) {
    return "the standby has not committed its last writes: " + estate.why_standby_lacks_it;
  }
  if (!estate.heir) return estate.local_copy + " has not said that it can serve";
  if (!estate.heir->problem().empty() && rule_holds("no-handover-to-an-unfit-node")) {
    return fmt::format("{} is unfit to serve: {}", estate.local_copy, estate.heir->problem());
  }
  return knows_the_volumes(*estate.heir, heir_terms, estate.configured)
             ? ""
             : "its local copy does not know its volumes as they last were";
}

std::string why_not_unasked(const mirror::ShardKey& seal, std::optional<Nanos> move_after,
                            Nanos wall_time) {
  if (seal.cause() == mirror::ShardKey::STOP && rule_holds("a-planned-stop-moves-nothing")) {
    return "its node was stopped on purpose";
  }
  if (!move_after) return "failover.move_after is \"never\"";
  return why_handovers_rest(seal.owner(), seal.heir_terms().heir(), wall_time);
}

std::string why_handovers_rest(const wire::Owner& owner, const std::string& heir, Nanos wall_time) {
  // Releases up to 0.2.1 list none, and had no other heir.
  const bool is_a_return = owner.earlier().empty() || std::ranges::count(owner.earlier(), heir) > 0;
  if (!is_a_return || unasked_in_a_row(owner, wall_time) < kMostUnaskedInARow ||
      !rule_holds("no-handover-back-and-forth")) {
    return "";
  }
  return fmt::format("it was handed over and back less than {} minutes ago", kRest / 1min);
}

Nanos longest_silence(std::optional<Nanos> move_after) {
  if (!move_after || !rule_holds("seal-in-time-for-the-handover")) return Nanos::max();
  return std::max(kShortestSilence, *move_after - mirror::kLeaseOutwait);
}

// An owner that seals its own shard has stopped answering by then.
Nanos lease_after(const mirror::ShardKey& seal) {
  const bool is_by_another =
      seal.state() == mirror::ShardKey::SEALED && seal.cause() == mirror::ShardKey::FAILURE;
  return is_by_another && rule_holds("outwait-the-lease") ? mirror::kLeaseOutwait : 0ns;
}

mirror::ShardKey handed_over(mirror::ShardKey seal, const std::string& owner, bool is_asked,
                             Nanos wall_time) {
  wire::Owner heir;
  heir.set_node(seal.heir_terms().heir());
  heir.set_number(seal.owner().number() + 1);
  *heir.mutable_began() =
      ship::to_wire(store::Position{seal.durable().incarnation(), Lsn{seal.end()}});
  heir.set_since_unix_s(wall_time / 1s);
  heir.set_is_quiesced(seal.heir_terms().bar_is_inherited());
  if (!is_asked) {
    heir.set_unasked_in_a_row(unasked_in_a_row(seal.owner(), wall_time) + 1);
    heir.add_earlier(owner);
    for (const std::string& earlier : seal.owner().earlier()) {
      if (heir.unasked_in_a_row() > 1 && heir.earlier_size() < kMostEarlierOwners) {
        heir.add_earlier(earlier);
      }
    }
  }

  seal.set_state(mirror::ShardKey::HANDING_OVER);
  seal.clear_cause();
  *seal.mutable_durable() = heir.began();  // The old disk may have had more than it answered.
  *seal.mutable_owner() = std::move(heir);
  seal.mutable_heir_terms()->set_heir(owner);
  return seal;
}

}  // namespace tidemark::takeover
