#include "bandwidth/pacer.h"

#include <algorithm>

#include "bandwidth/cap.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::bandwidth {
namespace {

constexpr Nanos kGrantInterval = 10ms;
constexpr Nanos kCapInterval = 1s;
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
    link_.add_delivered(demand.delivered_bytes(), round_trip, env_.clock.steady());
  }
  if (!grant_timer_->is_set()) grant_timer_->set(kGrantInterval * slowdown(shards_.size()));
}

void Pacer::grant() {
  // Until then the nodes keep to the cap that the last leader gave them.
  if (!has_asked_for_cap_ || members_.empty()) return;
  std::vector<Demand> demands;
  demands.reserve(members_.size());
  for (auto& [shard, member] : members_) {
    member.note_progress(false, env_.clock.steady());
    demands.push_back(member.is_stuck ? Demand{} : member.demand);
  }
  auto shares = share_out(demands, link_.bytes(), cap_);
  // With no backlog there is nothing to put in order, and a window would only delay a rise in load.
  const bool is_open =
      !link_.has_standing_queue() && std::ranges::none_of(demands, &Demand::is_behind);
  for (Share& share : shares) {
    share.is_open = is_open;
    share.is_nearly_full = cap_ == 0 && link_.is_nearly_full();
  }

  auto share = shares.begin();
  for (auto& [shard, member] : members_) {
    if (!member.granted || is_worth_granting(*member.granted, *share)) {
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
      cap_ = is_set ? value->bytes_per_second() : configured_cap_;
    }
    grant();
  }));
}

}  // namespace tidemark::bandwidth
