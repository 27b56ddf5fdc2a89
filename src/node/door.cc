#include "node/door.h"

namespace tidemark::node {

Door::Door(env::Env env, std::string shard, std::set<std::string> other_site_nodes, Events events)
    : env_(env),
      shard_(std::move(shard)),
      other_site_nodes_(std::move(other_site_nodes)),
      events_(std::move(events)),
      callers_(env.network, ship::service_of(shard_),
               {[this](const env::Peer& peer) { return other_site_nodes_.contains(peer.name); },
                [this](wire::CallerId caller, ship::proto::ToTarget message, Bytes body) {
                  on_request(caller, std::move(message), std::move(body));
                },
                [this](wire::CallerId caller) {
                  if (caller == source_) hang_up();
                }}) {}

void Door::hang_up() {
  if (!source_) return;
  callers_.drop(*std::exchange(source_, std::nullopt));
  std::exchange(replica_, nullptr)->disconnect();
}

void Door::on_request(wire::CallerId caller, ship::proto::ToTarget message, Bytes body) {
  if (caller == source_) return replica_->on_message(std::move(message), std::move(body));
  if (!message.has_hello()) return;  // The rest of a stream that was refused.
  const auto replica = admit(message.hello());
  if (!replica) return refuse(caller, replica.error());
  hang_up();
  last_refusal_.clear();
  source_ = caller;
  replica_ = *replica;
  auto on_error = [this, caller](const Error& error) {
    refuse(caller, error);
    source_.reset();
    std::exchange(replica_, nullptr)->disconnect();
  };
  replica_->connect(
      {[this, caller](env::Message reply) { callers_.send(caller, std::move(reply)); }, on_error});
}

Result<Replica*> Door::admit(const ship::proto::Hello& hello) {
  if (hello.epoch().number() > events_.epoch().number()) events_.on_higher_epoch(hello.epoch());
  const wire::Epoch& epoch = events_.epoch();
  if (hello.epoch().number() < epoch.number()) {
    return fail("site {} was promoted, and is the source of epoch {}", epoch.source_site(),
                epoch.number());
  }
  auto replica = events_.replica();
  TRY(replica);
  if (hello.epoch().number() != (*replica)->terms().epoch.number()) {
    return fail("the standby is entering epoch {}", epoch.number());
  }
  TRY(ship::check_hello(hello, (*replica)->terms()));
  return replica;
}

// The caller hangs up when it has read this.
void Door::refuse(wire::CallerId caller, const Error& reason) {
  if (std::exchange(last_refusal_, reason.message) != reason.message) {
    env_.log.warn("{}: refused {}: {}", shard_, callers_.peer(caller).name, reason.message);
  }
  ship::proto::ToSource message;
  message.mutable_refusal()->set_reason(reason.message);
  *message.mutable_refusal()->mutable_epoch() = events_.epoch();
  callers_.send(caller, wire::pack(message));
}

}  // namespace tidemark::node
