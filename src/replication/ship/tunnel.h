// What the three parties to a detour share: the caller (detour.h), the neighbour that carries its
// channel (carrier.h), and the node that it calls (entrance.h).
#pragma once

#include <fmt/format.h>

#include <vector>

#include "env/network.h"
#include "site/patience.h"

namespace tidemark::ship {

inline constexpr const char* kCarryService = "carry";
inline constexpr env::ChannelOptions kAcrossTheLink{.silence_limit = site::kLongestStall,
                                                    .bulk = true};

inline std::string carried(const std::string& service) { return "carried/" + service; }

// What the caller signs. It is of use to one carrier, for one channel.
inline Bytes statement_of(const std::string& service, const std::string& carrier, ByteView nonce) {
  return fmt::format("detour\n{}\n{}\n{}", service, carrier, nonce);
}

// One end of a carried channel. Until open(), what is sent waits.
class Tunnel final : public env::Channel {
 public:
  // Gives the events for the channel to the carrier, which must then be passed to attach().
  env::ChannelEvents inner_events() {
    return {
        [this](env::Message message) { std::shared_ptr(events_)->on_message(std::move(message)); },
        [this](Error error) { std::shared_ptr(events_)->on_close(std::move(error)); }};
  }
  void attach(std::unique_ptr<env::Channel> inner) { inner_ = std::move(inner); }
  env::Channel& inner() const { return *inner_; }
  void open(env::Peer far_end) {
    far_end_ = std::move(far_end);
    for (env::Message& message : std::exchange(waiting_, {})) inner_->send(std::move(message));
  }

  void send(env::Message message) override {
    far_end_ ? inner_->send(std::move(message)) : waiting_.push_back(std::move(message));
  }
  std::uint64_t queued_bytes() const override { return inner_->queued_bytes(); }
  bool is_taken() const override { return far_end_.has_value(); }
  // May be called from one of the present events.
  void set_events(env::ChannelEvents events) override {
    events_ = std::make_shared<env::ChannelEvents>(std::move(events));
  }
  const env::Peer& peer() const override { return far_end_ ? *far_end_ : inner_->peer(); }

 private:
  std::shared_ptr<env::ChannelEvents> events_;
  std::optional<env::Peer> far_end_;
  std::vector<env::Message> waiting_;  // A greeting: a caller sends no more until it is answered.
  std::unique_ptr<env::Channel> inner_;
};

// A network that does all as another does, for those that change one thing.
class NetworkLayer : public env::Network {
 public:
  explicit NetworkLayer(env::Network& below) : below_(below) {}

  std::unique_ptr<env::Channel> connect(const std::string& node, const std::string& service,
                                        env::ChannelOptions options,
                                        env::ChannelEvents events) override {
    return below_.connect(node, service, options, std::move(events));
  }
  void listen(const std::string& service, Callback<std::unique_ptr<env::Channel>> accept) override {
    below_.listen(service, std::move(accept));
  }
  Result<Bytes> sign(ByteView statement) override { return below_.sign(statement); }
  Result<Bytes> secret_for(ByteView purpose) override { return below_.secret_for(purpose); }
  Result<env::Peer> signer_of(ByteView statement, ByteView signature) override {
    return below_.signer_of(statement, signature);
  }

 private:
  env::Network& below_;
};

}  // namespace tidemark::ship
