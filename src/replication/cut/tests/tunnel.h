// A machine whose messages cost it time: each queues for a tunnel that runs on its processors, and
// then for the node's loop. The kernel dates an arrival between the two.
#pragma once

#include <memory>

#include "fake/world.h"

namespace tidemark::cut {

class Tunnel final : public env::Network {
 public:
  struct Costs {
    double slowness = 1;  // Multiplies the times below.
    Nanos in_tunnel = 15us;
    Nanos in_loop = 10us;
    fake::Delay waking{50us, 200us};  // Of a tunnel that had nothing to do.
    // Other work takes the tunnel's processor for this long, this share of the time.
    fake::Delay stall{100us, 1500us};
    double stalled_share = 0.1;
  };

  Tunnel(fake::World& world, fake::Machine& machine, Costs costs);

  std::unique_ptr<env::Channel> connect(const std::string& node, const std::string& service,
                                        env::ChannelOptions options,
                                        env::ChannelEvents events) override;
  void listen(const std::string& service, Callback<std::unique_ptr<env::Channel>> accept) override;
  Result<Bytes> sign(ByteView) override { return fail("cuts sign nothing"); }
  Result<Bytes> secret_for(ByteView) override { return fail("cuts have no secrets"); }
  Result<env::Peer> signer_of(ByteView, ByteView) override { return fail("cuts sign nothing"); }

  // Messages of other services, each second.
  void set_chatter(int messages) { chatter_ = messages; }
  std::uint64_t messages() const { return messages_; }

 private:
  class Channel;

  Nanos scaled(Nanos time) const { return duration_cast<Nanos>(time * costs_.slowness); }
  // Each gives the time at which a message that comes at `now` has passed.
  Nanos pass_tunnel(Nanos now);
  Nanos pass_loop(Nanos now);
  void do_other_work();

  fake::World& world_;
  fake::Machine& machine_;
  Costs costs_;
  int chatter_ = 0;
  std::uint64_t messages_ = 0;
  Nanos tunnel_free_at_{};
  Nanos loop_free_at_{};
};

}  // namespace tidemark::cut
