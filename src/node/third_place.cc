#include "node/third_place.h"

#include "wire/warrant.h"

namespace tidemark::node {

ThirdPlace::ThirdPlace(env::Env env, const config::Config& config, const config::Node& self,
                       site::Membership& membership, Events events)
    : env_(env),
      config_(config),
      self_(self),
      membership_(membership),
      events_(std::move(events)) {}

void ThirdPlace::follow(source::SourceSite* source) {
  if (!config_.failover.promote_after) {
    petitioner_.reset();
    grantor_.reset();
    self_promotion_.reset();
  }
  if (self_promotion_) self_promotion_->follow_config();
  if (source != nullptr) {
    source->lease().set_needed(witness::needs_lease(config_, events_.config_epoch(), epoch()));
  }
  if (config_.witness.empty()) return leave_epoch();
  if (source != nullptr) follow_as_source(*source);
  if (epoch().source_site() != self_.site) follow_as_other_site();
}

void ThirdPlace::leave_epoch() {
  incumbent_.reset();
  petitioner_.reset();
  grantor_.reset();
  sentinel_.reset();
}

void ThirdPlace::follow_as_source(source::SourceSite& source) {
  if (source.lease().is_needed() && !petitioner_) {
    petitioner_.emplace(env_, config_, config_.other_site(self_.site), epoch().number(),
                        source.lease(), events_.config_serial);
  }
  if (incumbent_) return;
  promoting_until_ = Nanos::min();
  lease_ = &source.lease();
  auto give_way = [this](const wire::Epoch& later) {
    env_.loop.post(lifetime_.guard(
        [this, later] { membership_.learn(wire::record_entering(later, self_.site)); }));
  };
  incumbent_.emplace(
      env_, self_.name, epoch(), source.lease(),
      witness::Incumbent::Events{
          events_.config_serial, [this] { return leads(); }, events_.saw_the_promotion,
          [&source](Nanos until) { source.confirmation().take_word_of_witness(until); }, give_way});
  source.lease().on_use([this] {
    if (incumbent_) incumbent_->hurry();
    if (petitioner_) petitioner_->hurry();
  });
}

void ThirdPlace::follow_as_other_site() {
  if (!sentinel_ && !membership_.record().deposed()) {
    sentinel_.emplace(env_, config_,
                      witness::Sentinel::Events{
                          [this]() -> const wire::SiteRecord& { return membership_.record(); },
                          [this] { return leads() && !is_being_promoted(); }});
  }
  if (!config_.failover.promote_after) return;
  if (!grantor_) {
    grantor_.emplace(env_, config_, epoch(),
                     [this] { return membership_.is_informed() && !is_being_promoted(); });
  }
  if (self_promotion_) return;
  self_promotion_.emplace(env_, config_, self_.name, [this] {
    const auto silence = sentinel_ && leads() ? sentinel_->source_silence() : std::nullopt;
    return silence && bar().empty() ? silence : std::nullopt;
  });
}

bool ThirdPlace::is_being_promoted() const {
  return env_.clock.boot() < promoting_until_ || membership_.holds_commits();
}

std::string ThirdPlace::bar() const {
  if (config_.nodes_of(self_.site).size() > 1 && events_.is_alone()) {
    return "that takes the consent of two nodes, and only one runs";
  }
  return sentinel_->bar();
}

bool ThirdPlace::allows(const env::Peer& peer, const admin::proto::Request& order) const {
  if (!config_.nodes.contains(peer.name) || order.is_without_etcd()) return false;
  if (order.has_enter()) {
    const wire::Epoch& next = order.enter();
    return wire::check_consents(env_.network, next, config_.nodes_of(next.source_site())) ||
           wire::check_consents(env_.network, next, {self_.name});
  }
  if (!config_.failover.promote_after || !sentinel_ ||
      config_.nodes.at(peer.name).site != self_.site || sentinel_->has_seen_life()) {
    return false;
  }
  if (!order.has_propose()) return order.has_freeze();
  const wire::Epoch& next = order.propose().epoch();
  const bool is_plain = next.number() == epoch().number() + 1 && next.source_site() == self_.site &&
                        next.parent_cut().number() != 0 && !next.has_back_to() &&
                        !next.is_planned() && !next.skips_witness();
  return !order.propose().is_without_etcd() && (is_plain || !order.propose().has_epoch());
}

Bytes ThirdPlace::consent_to(const wire::Epoch& epoch) const {
  if (!sentinel_ || !sentinel_->source_silence()) return {};
  return wire::consent_to(env_.network, epoch).value_or(Bytes{});
}

void ThirdPlace::describe(admin::proto::NodeStatus& status) const {
  if (!incumbent_ && !sentinel_) return;
  admin::proto::Fitness::Witness& said = *status.mutable_fitness()->mutable_witness();
  said.set_silence(incumbent_ ? incumbent_->silence() : sentinel_->silence());
  said.set_doubt(incumbent_ ? incumbent_->doubt() : sentinel_->doubt());
  said.set_lacks_lease(incumbent_ && lease_->is_overdue() && lease_->is_wanted());
  if (!sentinel_ || !self_promotion_ || !leads()) return;
  said.set_is_decider(true);
  said.set_bar(bar());
  if (said.bar().empty()) said.set_bar(self_promotion_->bar());
}

}  // namespace tidemark::node
