#include "bandwidth/client.h"

#include <algorithm>

#include "bandwidth/pacer.h"

namespace tidemark::bandwidth {
namespace {

constexpr Nanos kHeldBackReport = 10ms;
constexpr Nanos kFlowingReport = 50ms;
constexpr Nanos kLongestSaving = 50ms;  // Unused rate is kept for this long.
constexpr std::uint64_t kLeastStepBytes = 16 * kKiB;
constexpr std::uint64_t kQuietBytes = 4 * kKiB;  // Cuts alone are not worth a report.

}  // namespace

Allowance::Allowance(Client& client, std::string shard, Events events)
    : client_(client),
      shard_(std::move(shard)),
      events_(std::move(events)),
      share_(client.even_share()),
      refilled_at_(client.env_.clock.steady()),
      credit_timer_(client.env_.loop.timer([this] { events_.on_more(); })) {
  client_.allowances_[shard_] = this;
  client_.report_within(kHeldBackReport);
}

Allowance::~Allowance() {
  client_.allowances_.erase(shard_);
  client_.report_within(kHeldBackReport);
}

bool Allowance::may_send(std::uint64_t in_flight_bytes) {
  refill();
  const bool has_room =
      in_flight_bytes < share_.window_bytes || (share_.is_open && !events_.demand().is_behind);
  if (credit_bytes_ >= 0 && has_room) return true;
  client_.report_within(kHeldBackReport);
  if (credit_bytes_ < 0) {
    const double seconds = -credit_bytes_ / static_cast<double>(share_.bytes_per_second);
    credit_timer_->set(1ms + Nanos(static_cast<std::int64_t>(std::min(seconds, 1.0) * 1e9)));
  }
  return false;
}

std::uint64_t Allowance::step_bytes() const {
  std::uint64_t step = share_.window_bytes / 3;
  if (share_.bytes_per_second > 0) step = std::min(step, share_.bytes_per_second / 20);
  return std::max(step, kLeastStepBytes);
}

std::uint64_t Allowance::room_bytes(std::uint64_t in_flight_bytes) const {
  if (share_.bytes_per_second > 0) return 0;
  return share_.window_bytes - std::min(share_.window_bytes, in_flight_bytes);
}

void Allowance::on_sent(std::uint64_t bytes) {
  if (share_.bytes_per_second > 0) credit_bytes_ -= static_cast<double>(bytes);
}

void Allowance::on_delivered(std::uint64_t bytes, Nanos round_trip) {
  if (least_round_trip_ == 0ns || round_trip < least_round_trip_) least_round_trip_ = round_trip;
  unreported_bytes_ += bytes;
  if (unreported_bytes_ >= kQuietBytes) client_.report_within(kFlowingReport);
}

void Allowance::on_demand_gone() {
  least_round_trip_ = 0ns;
  client_.report_within(kHeldBackReport);
}

void Allowance::set_share(Share share) {
  refill();
  share_ = share;
  events_.on_more();
}

void Allowance::refill() {
  const Nanos now = client_.env_.clock.steady();
  const Nanos passed = std::max(0ns, now - std::exchange(refilled_at_, now));
  const auto rate = static_cast<double>(share_.bytes_per_second);
  credit_bytes_ = share_.bytes_per_second == 0 ? 0
                                               : std::min(credit_bytes_ + rate * to_seconds(passed),
                                                          rate * to_seconds(kLongestSaving));
}

Client::Client(env::Env env, std::size_t shards_in_group, std::uint64_t cap)
    : env_(env),
      shards_in_group_(shards_in_group),
      configured_cap_(cap),
      cap_(cap),
      report_timer_(env.loop.timer([this] { report(); })),
      leader_(env, kService, {},
              {[this] { report(); }, [this](const env::Message& message) { on_grant(message); },
               [this](const Error&) { share_evenly(); }}) {}

void Client::set_group(std::size_t shards_in_group, std::uint64_t cap) {
  shards_in_group_ = shards_in_group;
  if (std::exchange(configured_cap_, cap) != cap) cap_ = cap;
}

void Client::set_leader(const std::string& node) {
  if (node == leader_.node()) return;
  leader_.aim_at(node);
  share_evenly();
}

Share Client::even_share() const {
  return {kLeaderlessWindowBytes, cap_ == 0 ? 0 : 1 + cap_ / shards_in_group_};
}

void Client::share_evenly() {
  for (auto& [shard, allowance] : allowances_) allowance->set_share(even_share());
}

void Client::report_within(Nanos delay) {
  delay *= slowdown(shards_in_group_);
  const Nanos due = env_.clock.steady() + delay;
  if (report_timer_->is_set() && report_due_ <= due) return;
  report_due_ = due;
  report_timer_->set(delay);
}

void Client::report() {
  proto::Demands demands;
  for (auto& [shard, allowance] : allowances_) {
    const Demand now = allowance->events_.demand();
    proto::Demand& demand = *demands.add_demands();
    demand.set_shard(shard);
    demand.set_next_cut(now.next_cut);
    demand.set_waiting_bytes(now.waiting_bytes);
    demand.set_in_flight_bytes(now.in_flight_bytes);
    demand.set_is_behind(now.is_behind && now.waiting_bytes >= kQuietBytes);
    demand.set_delivered_bytes(std::exchange(allowance->unreported_bytes_, 0));
    demand.set_round_trip_us(std::exchange(allowance->least_round_trip_, 0ns) / 1us);
    allowance->refill();
    const auto owed = static_cast<std::uint64_t>(std::max(0.0, -allowance->credit_bytes_));
    if (now.waiting_bytes > 0 || owed >= kQuietBytes) demand.set_owed_bytes(owed);
    // The leader acts on this until the next report, so a demand must not be left standing.
    if (now.waiting_bytes + now.in_flight_bytes + owed >= kQuietBytes)
      report_within(kFlowingReport);
  }
  leader_.send(wire::pack(demands));
}

void Client::on_grant(const env::Message& message) {
  const auto grant = wire::unpack<proto::Grant>(message.head);
  if (!grant || !allowances_.contains(grant->shard())) return;
  cap_ = grant->group_cap();
  allowances_[grant->shard()]->set_share({grant->window_bytes(), grant->bytes_per_second(),
                                          grant->is_open(), grant->is_nearly_full()});
}

}  // namespace tidemark::bandwidth
