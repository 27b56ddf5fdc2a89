// Keeps one channel open to a service, redialling with a bounded, random back-off.
#pragma once

#include <memory>
#include <string>

#include "env/env.h"

namespace tidemark::env {

class Dialer {
 public:
  struct Events {
    Callback<> on_dial;  // A fresh channel exists: send the greeting.
    Callback<Message> on_message;
    Callback<Error> on_close;  // Optional. A redial follows.
  };

  Dialer(Env env, std::string service, ChannelOptions options, Events events);

  // Drops the channel if `node` differs from the last one, and dials it. Empty: dial nobody.
  void aim_at(const std::string& node);
  // Drops the channel, with no on_close, and dials again after `delay`.
  void redial(Nanos delay);
  void set_options(ChannelOptions options) { options_ = options; }  // For later channels.
  // Lost if there is no channel.
  void send(Message message);

  const std::string& node() const { return node_; }
  bool has_answered() const { return has_answered_; }  // On the present channel.
  std::uint64_t queued_bytes() const { return channel_ ? channel_->queued_bytes() : 0; }

 private:
  void dial();

  Env env_;
  std::string service_;
  ChannelOptions options_;
  Events events_;
  std::string node_;
  std::unique_ptr<Channel> channel_;
  std::unique_ptr<Timer> retry_;
  Nanos back_off_;
  bool has_answered_ = false;
};

}  // namespace tidemark::env
