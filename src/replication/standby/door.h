// Where a shard is called by the other site's source, or by its partner copy, whatever the shard's
// role. This is the fence: a caller from an older epoch is told of the newer one, and nothing of
// its is taken. Of the source's nodes only the shard's owner may name its volumes, and another may
// stand in for it only while it is silent, and only as ship/voucher.h allows. Until a rejoin's
// first commit, the node of the shard's second copy may take the place of an owner that is away.
// The node of its local copy may say that it has inherited the shard, and no other may.
#pragma once

#include <string>

#include "config/config.h"
#include "ship/entrance.h"
#include "standby/knock.h"
#include "standby/replica.h"
#include "wire/callers.h"

namespace tidemark::standby {

class Door {
 public:
  struct Events {
    std::move_only_function<const wire::Epoch&()> epoch;
    std::move_only_function<Result<Replica*>()> replica;  // Or why there is none.
    Callback<wire::Epoch> on_higher_epoch;
    // Fails unless the replica stays, and has this layout. With EFBIG, the config lacks volumes of
    // it only since they are too large for this node.
    std::move_only_function<Status(const ship::proto::Layout&)> take_layout;
    // Fails unless the replica stays, and does as that says.
    std::move_only_function<Status(const ship::proto::Follow&)> follow_owner;
    Callback<wire::Owner> on_heir;  // epoch() then has it, and take_layout() stores it.
  };

  Door(env::Env env, const config::Config& config, const config::Node& node,
       const config::Shard& shard, Events events);
  // Call before the replica goes.
  void hang_up();

 private:
  bool may_call(const env::Peer& peer) const;
  // There the owner, or any node that stands in for it, ships to the second copy.
  bool is_at_source() const { return events_.epoch().source_site() == node_.site; }
  bool is_partner(wire::CallerId caller) const;
  const std::string& owner() const;
  Replica::Sender kind_of(wire::CallerId caller, const ship::proto::Hello& hello) const;
  Status check_heir(wire::CallerId caller, const wire::Owner& heir, const Replica& replica) const;
  Status check_second_copy(const Replica& replica) const;
  Status check_stand_in(wire::CallerId caller, const ship::proto::Hello& hello,
                        const Replica& replica) const;
  void pass_on(ship::proto::ToStandby message, Bytes body);
  void turn_sender_away(const Error& reason);
  void on_request(wire::CallerId caller, ship::proto::ToStandby message, Bytes body);
  Result<Replica*> admit(wire::CallerId caller, const ship::proto::Hello& hello);
  bool vouches_for_image() const;
  void answer_question(wire::CallerId caller, const ship::proto::Hello& hello);
  void say_if_current(wire::CallerId caller, std::uint64_t epoch, bool is_partner_silent);
  void refuse(wire::CallerId caller, const Error& reason, const ship::proto::Layout& offered = {});

  env::Env env_;
  const config::Config& config_;
  const config::Node& node_;
  const config::Shard& shard_;
  mutable Events events_;
  std::optional<wire::CallerId> sender_;
  bool has_only_greeted_ = false;
  bool has_had_sender_ = false;
  bool has_had_local_copies_ = false;  // A reload that ends them may overtake a handover.
  Replica::Sender sender_kind_ = Replica::Sender::kOwner;
  Nanos heard_at_{};                                   // From the sender.
  Replica* replica_ = nullptr;                         // While there is a sender.
  std::optional<ship::proto::Layout> untaken_layout_;  // Until its first message.
  std::optional<Bytes> secret_;                        // If the sender is the owner.
  ship::proto::Mandate mandate_;                       // These two, if it is a stand-in.
  std::optional<ship::proto::Progress> stood_in_to_;
  std::string last_refusal_;
  std::optional<Knock> knock_;
  ship::Entrance entrance_;
  wire::Callers<ship::proto::ToStandby> callers_;
};

}  // namespace tidemark::standby
