#include "standby/door.h"

#include <algorithm>
#include <cerrno>

#include "base/rules.h"
#include "group/companions.h"
#include "group/placement.h"
#include "ship/voucher.h"
#include "store/run_ends.h"
#include "wire/owners.h"
#include "wire/record.h"

namespace tidemark::standby {
namespace {

// As that of a host which was replaced. It is greeted all the same, and so learns that it is old.
bool is_of_an_old_disk(const ship::proto::Hello& hello, const Replica& replica) {
  const ship::proto::Progress& held = replica.inbox().durable();
  return held.epoch() == hello.epoch().number() &&
         store::rules_out(ship::from_wire(hello.run_ends()), ship::from_wire(held.exact())) &&
         rule_holds("no-layout-from-an-old-disk");
}

using Sender = Replica::Sender;

// Several cuts, and less than the owner's own site takes to give it up.
constexpr Nanos kOwnersSilence = 200ms;
constexpr Nanos kPartnersSilence = 50ms;  // One that has relayed within this needs no knock.

}  // namespace

Door::Door(env::Env env, const config::Config& config, const config::Node& node,
           const config::Shard& shard, Events events)
    : env_(env),
      config_(config),
      node_(node),
      shard_(shard),
      events_(std::move(events)),
      entrance_(env),
      callers_(entrance_, ship::service_of(shard.name),
               {[this](const env::Peer& peer) { return may_call(peer); },
                [this](wire::CallerId caller, ship::proto::ToStandby message, Bytes body) {
                  on_request(caller, std::move(message), std::move(body));
                },
                [this](wire::CallerId caller) {
                  if (caller == sender_) hang_up();
                }}) {}

bool Door::may_call(const env::Peer& peer) const {
  if (peer.is_operator || !config_.nodes.contains(peer.name)) return false;
  const config::Node& caller = config_.nodes.at(peer.name);
  return caller.site != node_.site || is_at_source() || config_.has_copy_on(shard_.name, caller);
}

bool Door::is_partner(wire::CallerId caller) const {
  const auto peer = config_.nodes.find(callers_.peer(caller).name);
  return peer != config_.nodes.end() && peer->second.site == node_.site && !is_at_source();
}

Status Door::check_stand_in(wire::CallerId caller, const ship::proto::Hello& hello,
                            const Replica& replica) const {
  if (!rule_holds("ship-only-your-own")) return {};
  const std::string& site = config_.nodes.at(callers_.peer(caller).name).site;
  if (hello.has_layout() || site != events_.epoch().source_site())
    return fail("only {} may ship shard {}", owner(), shard_.name);
  if (sender_ && sender_kind_ != Sender::kStandIn &&
      env_.clock.steady() - heard_at_ < kOwnersSilence) {
    return std::unexpected(Error{fmt::format("{} still ships it", owner()), EAGAIN});
  }
  return ship::check_mandate(replica.inbox().newest(), events_.epoch().number(), hello.mandate());
}

const std::string& Door::owner() const {
  return group::Placement(config_, events_.epoch(), shard_).owner();
}

Sender Door::kind_of(wire::CallerId caller, const ship::proto::Hello& hello) const {
  if (is_partner(caller)) return Sender::kPartner;
  const std::string& name = callers_.peer(caller).name;
  if (name == owner()) return Sender::kOwner;
  const bool is_second_copy = hello.has_layout() && !is_at_source() &&
                              config_.has_copy_on(shard_.name, config_.nodes.at(name));
  return is_second_copy ? Sender::kSecondCopy : Sender::kStandIn;
}

// Its certificate and the operator's config are the proof. A mark of the last owner's would add
// nothing, since a local copy knows the secret that makes those.
Status Door::check_heir(wire::CallerId caller, const wire::Owner& heir,
                        const Replica& replica) const {
  if (!rule_holds("only-a-local-copy-inherits")) return {};
  const config::Node& node = config_.nodes.at(callers_.peer(caller).name);
  // A second copy that ships for a dead heir may bring the first news of it.
  const bool speaks_for_it = node.name == heir.node() ||
                             (!is_at_source() && config_.partner_of(shard_, node) == heir.node() &&
                              check_second_copy(replica));
  if (!speaks_for_it || node.site != events_.epoch().source_site() ||
      !config_.has_copy_on(shard_.name, node)) {
    return fail("only {} may ship shard {}", owner(), shard_.name);
  }
  const bool holds_nothing = replica.inbox().newest().epoch() != events_.epoch().number();
  if (has_had_local_copies_ || node.name == owner() || holds_nothing) return {};
  return fail(
      "{} may inherit shard {} only while replication.source_copies is 2: set that, and reload",
      node.name, shard_.name);
}

// It is trusted no further than by a restore, which takes the shard from it until that commit.
Status Door::check_second_copy(const Replica& replica) const {
  if (!rule_holds("ship-only-your-own")) return {};
  if (!events_.epoch().feeds_second_copies() ||
      replica.inbox().commitment().record.committed().number() != 0) {
    return fail("only {} may ship shard {}", owner(), shard_.name);
  }
  if (!sender_ || sender_kind_ != Sender::kOwner) return {};
  return std::unexpected(Error{fmt::format("{} still ships it", owner()), EAGAIN});
}

void Door::hang_up() {
  if (!sender_) return;
  callers_.drop(*std::exchange(sender_, std::nullopt));
  std::exchange(replica_, nullptr)->disconnect();
}

void Door::on_request(wire::CallerId caller, ship::proto::ToStandby message, Bytes body) {
  has_had_local_copies_ |= config_.source_copies > 1;
  // A reload may have ended its right since it called.
  if (!may_call(callers_.peer(caller)))
    return caller == sender_ ? hang_up() : callers_.drop(caller);
  if (caller == sender_) {
    if (sender_kind_ == Sender::kOwner && callers_.peer(caller).name != owner() &&
        wire::owner_number(events_.epoch(), shard_.name) != 0) {
      return turn_sender_away({"the shard was handed over to " + owner()});
    }
    has_only_greeted_ = false;
    heard_at_ = env_.clock.steady();
    // A partner that is behind, or an old disk, has an older layout and sends only its hello.
    if (const auto layout = std::exchange(untaken_layout_, std::nullopt)) {
      if (!events_.take_layout(*layout)) return hang_up();
    }
    return pass_on(std::move(message), std::move(body));
  }
  if (!message.has_hello()) return;  // The rest of a stream that was refused.
  if (config::seats_of(shard_, node_.site).extra == node_.name && !is_at_source() &&
      !is_partner(caller) && message.hello().epoch().number() == events_.epoch().number()) {
    return refuse(caller, {"this copy is being moved", EBUSY});
  }
  if (message.hello().only_asks()) return answer_question(caller, message.hello());
  const auto replica = admit(caller, message.hello());
  if (!replica) return refuse(caller, replica.error(), message.hello().layout());
  hang_up();
  last_refusal_.clear();
  sender_ = caller;
  has_had_sender_ = has_only_greeted_ = true;
  sender_kind_ = kind_of(caller, message.hello());
  heard_at_ = env_.clock.steady();
  untaken_layout_.reset();
  if (message.hello().has_layout() &&
      (is_partner(caller) || is_of_an_old_disk(message.hello(), **replica))) {
    untaken_layout_ = message.hello().layout();
  }
  replica_ = *replica;
  secret_.reset();
  if (sender_kind_ == Sender::kOwner)
    secret_ = message.hello().secret().substr(0, ship::kSecretBytes);
  mandate_ = message.hello().mandate();
  stood_in_to_.reset();
  replica_->connect(
      sender_kind_, message.hello().is_other_copy_sick(),
      [this, caller](env::Message reply) { callers_.send(caller, std::move(reply)); },
      [this](const Error& error) { turn_sender_away(error); });
}

void Door::pass_on(ship::proto::ToStandby message, Bytes body) {
  if (message.has_follow() && sender_kind_ == Sender::kOwner && is_at_source()) {
    const Status follows = events_.follow_owner(message.follow());
    if (!follows && sender_) turn_sender_away(follows.error());
    return;
  }
  if (secret_ && message.has_batch())
    message.mutable_batch()->mutable_after()->set_secret(*secret_);
  if (sender_kind_ == Sender::kSecondCopy && !check_second_copy(*replica_)) {
    return turn_sender_away({"the rejoin has ended, so a stand-in takes over", EAGAIN});
  }
  if (sender_kind_ == Sender::kStandIn && rule_holds("ship-only-your-own")) {
    if (!stood_in_to_) stood_in_to_ = replica_->inbox().newest();
    const wire::Position before = stood_in_to_->exact();
    Status taken =
        ship::take_from_stand_in(*stood_in_to_, events_.epoch().number(), mandate_, message, body);
    // A stand-in's batch lies within one run, so this is just where the run before ended.
    if (taken && !replica_->inbox().commitment().takes_cuts && before.lsn() != 0 &&
        before.incarnation() != stood_in_to_->exact().incarnation()) {
      ship::proto::Follow next_run;
      *next_run.add_run_ends() = stood_in_to_->exact();
      *next_run.add_run_ends() = before;
      taken = events_.follow_owner(next_run);
      if (!sender_) return;
    }
    if (!taken) return turn_sender_away(taken.error());
  }
  replica_->on_message(std::move(message), std::move(body));
}

void Door::turn_sender_away(const Error& reason) {
  refuse(*sender_, reason);
  sender_.reset();
  std::exchange(replica_, nullptr)->disconnect();
}

Result<Replica*> Door::admit(wire::CallerId caller, const ship::proto::Hello& hello) {
  // A partner's epoch comes by way of the site's leader, with the site's own standing in it.
  if (hello.epoch().number() > events_.epoch().number() && !is_partner(caller)) {
    events_.on_higher_epoch(hello.epoch());
  }
  const wire::Epoch& epoch = events_.epoch();
  if (hello.epoch().number() < epoch.number()) {
    return fail("site {} was promoted, and is the source of epoch {}", epoch.source_site(),
                epoch.number());
  }
  auto replica = events_.replica();
  TRY(replica);
  if (hello.epoch().number() != (*replica)->terms().epoch.number()) {
    return std::unexpected(Error{"the standby is entering the epoch", EAGAIN});
  }
  if (is_partner(caller) && sender_ && !is_partner(*sender_)) {
    // A source that has only greeted may be on its way to the partner, whose commits then wait.
    return std::unexpected(Error{"this copy takes the stream from the source itself",
                                 has_only_greeted_ ? EAGAIN : EBUSY});
  }
  TRY(wire::check_format("the source's shipping protocol", hello.version(),
                         ship::kProtocolVersion));
  // An heir that only asks whether this site has rejoined sends no layout, and no mandate either.
  const bool may_inherit =
      hello.has_layout() || (!hello.has_mandate() && rule_holds("an-heir-finds-the-rejoin"));
  if (may_inherit && !is_partner(caller)) {
    if (wire::supersedes(epoch, hello.epoch(), shard_.name)) {
      return fail("the shard was handed over to {}", owner());
    }
    if (wire::supersedes(hello.epoch(), epoch, shard_.name)) {
      const wire::Owner& heir = wire::last_move(hello.epoch(), shard_.name);
      TRY(check_heir(caller, heir, **replica));
      events_.on_heir(heir);
      replica = events_.replica();
      TRY(replica);
    }
  }
  const Sender kind = kind_of(caller, hello);
  if (kind == Sender::kStandIn) TRY(check_stand_in(caller, hello, **replica));
  if (kind == Sender::kSecondCopy) TRY(check_second_copy(**replica));
  // Only the config says that cuts which lack another shard do not protect such a database.
  const std::vector<std::string> shared = group::shared_volumes_of(config_, shard_);
  for (const std::string& volume : hello.kin()) {
    if (std::ranges::binary_search(shared, volume)) continue;
    return std::unexpected(Error{fmt::format("this copy's config lacks a part of database {}",
                                             volume.substr(0, volume.find('/'))),
                                 EAGAIN});
  }
  if (hello.has_layout() && !is_partner(caller) && !is_of_an_old_disk(hello, **replica)) {
    TRY(events_.take_layout(hello.layout()));
  }
  return replica;
}

// A copy that is opened again keeps its image. One that is starting may have any disk.
bool Door::vouches_for_image() const {
  const auto replica = events_.replica();
  if (replica) return (*replica)->inbox().is_in_step();
  return has_had_sender_ && replica.error().code == EAGAIN;
}

void Door::answer_question(wire::CallerId caller, const ship::proto::Hello& hello) {
  const std::uint64_t epoch = hello.epoch().number();
  auto misses_partner = [this] {
    return sender_ && sender_kind_ == Sender::kPartner &&
           env_.clock.steady() - heard_at_ >= kPartnersSilence;
  };
  if (!hello.is_other_copy_sick() || !misses_partner() || knock_) {
    return say_if_current(caller, epoch, false);
  }
  knock_.emplace(env_, callers_.peer(*sender_).name, shard_.name, [=, this](bool is_silent) {
    knock_.reset();
    say_if_current(caller, epoch, is_silent && misses_partner());
  });
}

void Door::say_if_current(wire::CallerId caller, std::uint64_t epoch, bool is_partner_silent) {
  ship::proto::ToSource message;
  ship::proto::Refusal& answer = *message.mutable_refusal();
  answer.set_is_brief(is_partner_silent);
  if (const auto replica = events_.replica(); replica && vouches_for_image()) {
    const ship::proto::Progress& held = (*replica)->inbox().durable();
    if (held.epoch() == epoch && ship::is_exact(held) && !(*replica)->is_sick()) {
      answer.set_current_at(held.exact().lsn());
    }
  }
  callers_.send(caller, wire::pack(message));
}

// The caller hangs up when it has read this.
void Door::refuse(wire::CallerId caller, const Error& reason, const ship::proto::Layout& offered) {
  const bool is_routine = reason.code == EAGAIN || reason.code == EBUSY || is_partner(caller);
  if (!is_routine && std::exchange(last_refusal_, reason.message) != reason.message) {
    env_.log.warn("{}: refused {}: {}", shard_.name, callers_.peer(caller).name, reason.message);
  }
  ship::proto::ToSource message;
  message.mutable_refusal()->set_reason(reason.message);
  message.mutable_refusal()->set_is_brief(reason.code == EAGAIN);
  message.mutable_refusal()->set_is_sick(reason.code == ship::kSick);
  message.mutable_refusal()->set_may_lack_image(!vouches_for_image());
  *message.mutable_refusal()->mutable_epoch() = events_.epoch();
  for (const ship::proto::Volume& volume : offered.volumes()) {
    if (reason.code == EFBIG &&
        std::ranges::count(shard_.volumes, volume.name(), &config::Volume::name) == 0) {
      message.mutable_refusal()->add_too_large(volume.name());
    }
  }
  callers_.send(caller, wire::pack(message));
}

}  // namespace tidemark::standby
