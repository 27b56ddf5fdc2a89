#include "node/witness.h"

#include "base/rules.h"
#include "ship/protocol.h"
#include "site/site.pb.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::node {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr Nanos kRetryDelay = 200ms;
constexpr Nanos kJournalWait = 1ms;

}  // namespace

Witness::Witness(env::Env env, store::Store& store, const std::string& shard, std::uint64_t epoch,
                 Nanos interval, Events events)
    : env_(env),
      store_(store),
      key_("shards/" + shard),
      epoch_(epoch),
      interval_(interval),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { step(); })) {
  timer_->set(0ns);
}

void Witness::step() {
  if (!revision_) return read();
  // A record of this run sets it apart from every copy of the disk made before it.
  if (!run_begin_ && store_.has_room(0, 1)) {
    run_begin_ = store_.append_note({});
    store_.request_sync();
  }
  if (!run_begin_ || store_.durable() < *run_begin_) return timer_->set(kJournalWait);
  if (witnessed_ == store_.durable()) return timer_->set(interval_);
  write();
}

void Witness::read() {
  env_.etcd.get(key_, lifetime_.guard([this](Result<env::Entry> entry) {
    if (!entry) return retry(entry.error());
    if (!entry->value.empty()) {
      const auto seen = wire::unpack<site::proto::Witness>(entry->value);
      const Status known = wire::check_format("etcd's " + key_, seen ? seen->format() : 0, kFormat);
      if (!known) return retry(known.error());
      const bool is_behind =
          seen->epoch() > epoch_ ||
          (seen->epoch() == epoch_ && !store_.has_in_history(ship::from_wire(seen->position())));
      if (is_behind && rule_holds("old-disk-does-not-serve")) return events_.on_lost();
    }
    revision_ = entry->revision;
    step();
  }));
}

void Witness::write() {
  const Lsn durable = store_.durable();
  site::proto::Witness value;
  value.set_format(kFormat);
  value.set_epoch(epoch_);
  *value.mutable_position() = ship::to_wire(store_.position(durable));
  auto on_swapped = [this, durable](Result<std::optional<env::Revision>> swapped) {
    if (!swapped) return retry(swapped.error());
    revision_ = *swapped;
    if (!revision_) return read();
    problem_.clear();
    timer_->set(interval_);
    if (!std::exchange(witnessed_, durable)) events_.on_confirmed();
  };
  env_.etcd.compare_and_swap(key_, *revision_, value.SerializeAsString(),
                             lifetime_.guard(on_swapped));
}

void Witness::retry(const Error& error) {
  problem_ = error.message;
  revision_.reset();
  timer_->set(witnessed_ ? interval_ : kRetryDelay);
}

}  // namespace tidemark::node
