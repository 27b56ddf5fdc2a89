// The accepting end of a service whose messages are all of one protobuf type.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "env/env.h"
#include "wire/pack.h"

namespace tidemark::wire {

enum class CallerId : std::uint64_t {};

template <typename Request>
class Callers {
 public:
  struct Events {
    std::move_only_function<bool(const env::Peer&)> admits;
    Callback<CallerId, Request, Bytes> on_request;  // With the message's body.
    Callback<CallerId> on_close;                    // Optional. Not called for drop().
  };

  Callers(env::Network& network, std::string service, Events events)
      : network_(network), service_(std::move(service)), events_(std::move(events)) {
    network_.listen(service_, [this](auto channel) { accept(std::move(channel)); });
  }
  ~Callers() { network_.listen(service_, {}); }
  Callers(const Callers&) = delete;
  Callers& operator=(const Callers&) = delete;

  // Does nothing if the caller has gone.
  void send(CallerId id, env::Message message) {
    if (auto it = channels_.find(id); it != channels_.end()) it->second->send(std::move(message));
  }
  void broadcast(const env::Message& message) {
    for (auto& [id, channel] : channels_) channel->send(message);
  }
  bool has(CallerId id) const { return channels_.contains(id); }
  void drop(CallerId id) { channels_.erase(id); }
  const env::Peer& peer(CallerId id) const { return channels_.at(id)->peer(); }
  std::size_t size() const { return channels_.size(); }

 private:
  // A caller that asks for more while this much waits for it is closed.
  static constexpr std::uint64_t kMostUnreadBytes = env::kMaxMessageBytes;

  void accept(std::unique_ptr<env::Channel> channel) {
    if (!events_.admits(channel->peer())) return;
    const CallerId id{++last_id_};
    auto on_message = [this, id](env::Message message) {
      auto request = unpack<Request>(message.head);
      if (!request || channels_.at(id)->queued_bytes() > kMostUnreadBytes) return close(id);
      events_.on_request(id, std::move(*request), std::move(message.body));
    };
    channel->set_events({on_message, [this, id](const Error&) { close(id); }});
    channels_.emplace(id, std::move(channel));
  }
  void close(CallerId id) {
    drop(id);
    if (events_.on_close) events_.on_close(id);
  }

  env::Network& network_;
  std::string service_;
  Events events_;
  std::map<CallerId, std::unique_ptr<env::Channel>> channels_;
  std::uint64_t last_id_ = 0;
};

}  // namespace tidemark::wire
