#include "ship/entrance.h"

#include "ship/detour.pb.h"
#include "wire/pack.h"

namespace tidemark::ship {

void Entrance::listen(const std::string& service, Callback<std::unique_ptr<env::Channel>> accept) {
  service_ = service;
  accept_ = std::move(accept);
  if (!accept_) {
    strangers_.clear();
    NetworkLayer::listen(service, {});
    return NetworkLayer::listen(carried(service), {});
  }
  NetworkLayer::listen(service, [this](auto channel) { accept_(std::move(channel)); });
  NetworkLayer::listen(carried(service),
                       [this](auto channel) { accept_carried(std::move(channel)); });
}

void Entrance::accept_carried(std::unique_ptr<env::Channel> channel) {
  if (channel->peer().is_operator) return;
  const auto stranger = strangers_.emplace(strangers_.end());
  auto on_message = [this, stranger](const env::Message& message) {
    stranger->nonce.empty() ? challenge(*stranger) : check(stranger, message);
  };
  Tunnel& tunnel = *stranger->tunnel;
  tunnel.set_events({on_message, [this, stranger](const Error&) { strangers_.erase(stranger); }});
  channel->set_events(tunnel.inner_events());
  tunnel.attach(std::move(channel));
}

void Entrance::challenge(Stranger& stranger) {
  stranger.nonce = fmt::format("{:016x}", loop_.random());
  proto::Challenge challenge;
  challenge.set_nonce(stranger.nonce);
  stranger.tunnel->inner().send(wire::pack(challenge));
}

void Entrance::check(Strangers::iterator stranger, const env::Message& message) {
  std::unique_ptr<Tunnel> tunnel = std::move(stranger->tunnel);
  const Bytes statement = statement_of(service_, tunnel->inner().peer().name, stranger->nonce);
  strangers_.erase(stranger);
  const auto proof = wire::unpack<proto::Proof>(message.head);
  if (!proof) return;
  auto caller = signer_of(statement, proof->signature());
  if (!caller) return;
  tunnel->open(std::move(*caller));
  accept_(std::move(tunnel));
}

}  // namespace tidemark::ship
