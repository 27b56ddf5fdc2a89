// The channel of env/spare.h. Its connection ends with it, unless another has taken that over.
#pragma once

#include "env/network.h"
#include "os/connection.h"

namespace tidemark::os {

class Spare final : public env::Channel, private Connection::Owner {
 public:
  Spare(Transport& transport, const config::Node& node) : peer_{node.name} {
    Owner& owner = *this;
    connection_ = std::make_unique<Connection>(transport, owner, node, Connection::Use::kSpare);
  }

  void send(env::Message /*message*/) override {}
  std::uint64_t queued_bytes() const override { return 0; }
  bool is_taken() const override { return connection_ && connection_->is_established(); }
  void set_events(env::ChannelEvents /*events*/) override {}
  const env::Peer& peer() const override { return peer_; }

 private:
  // A spare neither reads nor writes a frame.
  bool admit(Connection& /*from*/, const FrameHeader& /*header*/) override { return false; }
  void on_frame(Connection& /*from*/, Frame /*frame*/) override {}
  void on_written(Connection& /*to*/) override {}
  void on_end(Connection& /*ended*/, Error /*error*/) override { connection_.reset(); }

  env::Peer peer_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace tidemark::os
