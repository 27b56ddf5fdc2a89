#include "node/replica.h"

#include "wire/record.h"

namespace tidemark::node {
namespace {
constexpr std::size_t kOfferedCuts = 64;
}

Replica::Replica(env::Env env, ship::Terms terms)
    : env_(env),
      terms_(std::move(terms)),
      worker_(env.loop.worker("unpack", env::Priority::kBackground)) {}

Result<std::unique_ptr<Replica>> Replica::start(env::Env env, store::Store& store,
                                                ship::Terms terms, ship::Commitment stored,
                                                Events events) {
  auto replica = std::make_unique<Replica>(env, std::move(terms));
  auto on_change = [self = replica.get(), on_settled = std::move(events.on_settled)]() mutable {
    if (self->receiver_) self->receiver_->on_inbox_change();
    if (self->inbox_->is_settled()) on_settled();
  };
  auto inbox = ship::Inbox::open(
      env, store, std::move(stored),
      {std::move(events.store), std::move(on_change), std::move(events.on_offer)});
  TRY(inbox);
  replica->inbox_ = std::move(*inbox);
  return replica;
}

void Replica::connect(ship::Receiver::Events line) {
  receiver_ = std::make_unique<ship::Receiver>(env_, *inbox_, *worker_, terms_, std::move(line));
  receiver_->on_inbox_change();
}

void Replica::on_message(ship::proto::ToTarget message, Bytes body) {
  if (message.has_batch()) source_backlog_bytes_ = message.batch().backlog_bytes();
  if (receiver_) receiver_->on_message(std::move(message), std::move(body));
}

site::proto::Offer Replica::offer() const {
  site::proto::Offer offer;
  offer.set_shard(terms_.shard);
  for (wire::CutName& cut : inbox_->live_cuts(kOfferedCuts)) *offer.add_cuts() = std::move(cut);
  if (inbox_->durable().epoch() == terms_.epoch.number()) {
    // With more cuts than fit, the first that is left out may come right after the last.
    const bool is_cut_short = offer.cuts().size() == kOfferedCuts;
    offer.set_next_cut(is_cut_short ? offer.cuts().rbegin()->number() + 1
                                    : inbox_->durable().next_cut());
  }
  return offer;
}

void Replica::describe(const wire::SiteRecord& known, admin::proto::ShardStatus& status) const {
  wire::SiteRecord record = inbox_->commitment().record;
  if (known.epoch().number() == record.epoch().number()) wire::raise(record, known);
  const auto held = inbox_->find(record.committed());
  status.set_phase(admin::proto::ShardStatus::RECEIVING);
  status.set_is_connected(receiver_ != nullptr);
  status.set_is_in_step(held.has_value());
  if (held) {
    status.set_committed_cut(record.committed().number());
    if (const auto age = ship::age_of(env_.clock, held->cut().at_target())) {
      status.set_lag_ns(age->count());
    }
  }
  status.set_next_cut(inbox_->durable().next_cut());
  status.set_backlog_bytes(source_backlog_bytes_);
  status.set_is_by_reference(inbox_->durable().has_newest() || inbox_->durable().round() != 0);
  status.set_is_target_full(receiver_ && receiver_->is_full());
}

}  // namespace tidemark::node
