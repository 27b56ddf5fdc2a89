#include "bandwidth/pacer.h"

#include <algorithm>
#include <ranges>

#include "bandwidth/cap.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::bandwidth {
namespace {

constexpr Nanos kGrantInterval = 10ms;
// Rates must add up to the cap, so all change together, which costs a message to every shard.
constexpr Nanos kRateIntervalWhileHeld = 50ms;
constexpr Nanos kRateInterval = 500ms;
constexpr Nanos kCapInterval = 1s;
// Of a full link. Fewer shards may all be late for a busy host, and have little to put in order.
constexpr std::size_t kLeastWitnesses = 3;
constexpr Nanos kStuckAfter = 3s;
constexpr std::uint64_t kLeastUsefulRate = 64 * kKiB;  // A second. It pays for a batch in time.

}  // namespace

Pacer::Pacer(env::Env env, std::set<std::string> site_nodes, std::set<std::string> shards,
             std::uint64_t configured_cap)
    : env_(env),
      site_nodes_(std::move(site_nodes)),
      shards_(std::move(shards)),
      configured_cap_(configured_cap),
      cap_(configured_cap),
      grant_timer_(env.loop.timer([this] { grant(); })),
      cap_timer_(env.loop.timer([this] { read_cap(); })),
      callers_(env.network, kService,
               {[this](const env::Peer& peer) { return site_nodes_.contains(peer.name); },
                [this](wire::CallerId caller, const proto::Demands& demands, const Bytes&) {
                  on_demands(caller, demands);
                },
                [this](wire::CallerId caller) {
                  std::erase_if(members_,
                                [&](auto& entry) { return entry.second.caller == caller; });
                  grant_timer_->set(0ns);
                }}) {
  read_cap();
}

void Pacer::Member::note_progress(bool has_delivered, Nanos now) {
  const bool could_move =
      demand.waiting_bytes + demand.in_flight_bytes > 0 && granted && granted->window_bytes > 0 &&
      (granted->bytes_per_second == 0 || granted->bytes_per_second >= kLeastUsefulRate);
  if (has_delivered || !could_move) moved_at = now;
  is_stuck = !has_delivered && (is_stuck || now - moved_at >= kStuckAfter);
}

void Pacer::on_demands(wire::CallerId caller, const proto::Demands& demands) {
  std::erase_if(members_, [&](const auto& entry) {
    return entry.second.caller == caller &&
           std::ranges::count(demands.demands(), entry.first, &proto::Demand::shard) == 0;
  });
  for (const proto::Demand& demand : demands.demands()) {
    if (!shards_.contains(demand.shard())) continue;
    Member& member = members_[demand.shard()];
    if (member.caller != caller) member = {.caller = caller};
    // A debt takes a rate to pay it off, as waiting data does, and nothing moves until then.
    member.note_progress(demand.delivered_bytes() + demand.owed_bytes() > 0, env_.clock.steady());
    member.demand = {demand.next_cut(), demand.waiting_bytes() + demand.owed_bytes(),
                     demand.in_flight_bytes(), demand.is_behind()};
    const std::chrono::microseconds round_trip(demand.round_trip_us());
    member.uptake.note(
        {demand.in_flight_bytes(), demand.delivered_bytes(), round_trip, demand.owed_bytes() > 0},
        slowdown(shards_.size()), env_.clock.steady());
    link_.add_delivered(demand.delivered_bytes(), round_trip, env_.clock.steady());
  }
  if (!grant_timer_->is_set()) grant_timer_->set(kGrantInterval * slowdown(shards_.size()));
}

std::vector<Nanos> Pacer::fresh_round_trips() const {
  std::vector<Nanos> all;
  for (const auto& [shard, member] : members_) {
    if (const auto fresh = member.uptake.fresh_round_trip(env_.clock.steady())) {
      all.push_back(*fresh);
    }
  }
  std::ranges::sort(all);
  return all;
}

std::vector<Demand> Pacer::usable_demands(std::span<const Nanos> round_trips) {
  const Nanos now = env_.clock.steady();
  std::vector<Demand> demands;
  demands.reserve(members_.size());
  for (auto& [shard, member] : members_) {
    member.note_progress(false, now);
    Demand& demand = demands.emplace_back(member.is_stuck ? Demand{} : member.demand);
    if (member.is_stuck) continue;
    if (!round_trips.empty()) {
      demand.in_flight_bytes =
          member.uptake.bytes_on_the_link(round_trips[(round_trips.size() - 1) / 2]);
    }
    demand.usable_bytes_per_second = member.uptake.usable_rate(
        demand.waiting_bytes, member.granted.value_or(Share{}).bytes_per_second, cap_, now);
  }
  return demands;
}

bool Pacer::are_rates_due() const {
  const Nanos now = env_.clock.steady();
  const Nanos waited = (now - rated_at_) / slowdown(shards_.size());
  return must_rate_ || waited >= kRateInterval ||
         std::ranges::any_of(std::views::values(members_), [&](const Member& member) {
           return !member.granted ||
                  (waited >= kRateIntervalWhileHeld && member.uptake.is_held_by_its_rate(now));
         });
}

void Pacer::grant() {
  // Until then the nodes keep to the cap that the last leader gave them.
  if (!has_asked_for_cap_ || members_.empty()) return;
  const std::vector<Nanos> round_trips = fresh_round_trips();
  const std::vector<Demand> demands = usable_demands(round_trips);
  const bool rates_change = are_rates_due();
  if (rates_change) rated_at_ = env_.clock.steady();
  must_rate_ = false;
  auto shares = share_out(demands, link_.bytes(), cap_);
  // With no backlog there is nothing to put in order, and a window would only delay a rise in load.
  const bool is_open =
      !link_.has_standing_queue() && std::ranges::none_of(demands, &Demand::is_behind);
  const bool is_nearly_full =
      cap_ == 0 && link_.is_nearly_full() && round_trips.size() >= kLeastWitnesses;
  for (Share& share : shares) {
    share.is_open = is_open;
    share.is_nearly_full = is_nearly_full;
  }

  auto share = shares.begin();
  for (auto& [shard, member] : members_) {
    if (!rates_change) share->bytes_per_second = member.granted->bytes_per_second;
    if (!member.granted || share->bytes_per_second != member.granted->bytes_per_second ||
        is_worth_granting(*member.granted, *share)) {
      member.granted = *share;
      proto::Grant grant;
      grant.set_shard(shard);
      grant.set_window_bytes(share->window_bytes);
      grant.set_bytes_per_second(share->bytes_per_second);
      grant.set_is_open(share->is_open);
      grant.set_is_nearly_full(share->is_nearly_full);
      grant.set_group_cap(cap_);
      callers_.send(member.caller, wire::pack(grant));
    }
    ++share;
  }
}

void Pacer::read_cap() {
  env_.etcd.get(kCapKey, lifetime_.guard([this](Result<env::Entry> entry) {
    cap_timer_->set(kCapInterval);
    has_asked_for_cap_ = true;
    if (entry) {
      const auto value = wire::unpack<proto::Cap>(entry->value);
      const bool is_known =
          value && wire::check_stored_format(kCapKey, value->format(), kCapFormat);
      if (!is_known && entry->revision != unknown_cap_ && !entry->value.empty()) {
        unknown_cap_ = entry->revision;
        env_.log.error("the key {} in etcd is not of format {}: using the configured cap", kCapKey,
                       kCapFormat);
      }
      const bool is_set = is_known && value->is_set();
      const std::uint64_t cap = is_set ? value->bytes_per_second() : configured_cap_;
      must_rate_ |= std::exchange(cap_, cap) != cap;
    }
    grant();
  }));
}

}  // namespace tidemark::bandwidth
