// Has a shard's voters decide the handover that its key proposes. Any node may, and several at
// once. Nobody acts on a handover, or tells of it, until they have.
//
// It reads the key once the voters have promised. The first row that fits decides.
//
//   what it finds                                          | so it
//   -------------------------------------------------------|---------------------------------------
//   a vote for a later owner than it knows                 | has that decided
//   another value in the key                               | ends
//   etcd has had no break since the old owner wrote        | has the handover decided
//   the operator vouches for etcd, and no claim is later   | has the handover decided
//   a later claim or write, or the old owner wants to go on| gives the key back to that owner
//   anything else                                          | waits
#pragma once

#include "mirror/shard_key.h"
#include "notes/poll.h"
#include "site/continuity.h"
#include "wire/register.h"

namespace tidemark::takeover {

class Succession {
 public:
  // Neither may destroy it.
  struct Events {
    Callback<const wire::Epoch&> on_move;      // With an owner that has been decided.
    std::function<bool()> has_operators_word;  // It stands in for a second voter.
  };

  // `epoch` lacks `heir`. It begins after `delay`.
  Succession(env::Env env, notes::Poll::Question question, wire::Owner heir, Nanos delay,
             Events events);

  const wire::Owner& heir() const { return heir_; }
  bool has_ended() const { return has_ended_; }
  void contest() { is_contested_ = true; }  // The old owner is here, on a sound disk.
  std::string problem() const;

 private:
  const wire::Owner& known() const { return wire::last_move(question_.epoch, question_.shard); }
  void step();
  void read();
  void on_key(const site::Doubt& doubt, bool is_after_the_promises);
  void give_back();
  void learn(const wire::Epoch& later);

  env::Env env_;
  notes::Poll::Question question_;
  wire::Owner heir_;
  Events events_;
  Nanos began_at_ = env_.clock.steady();
  bool is_contested_ = false;
  bool is_busy_ = false;
  bool is_outdated_ = false;  // The poll: the question has changed.
  bool has_ended_ = false;
  std::optional<notes::Poll> poll_;
  wire::Register<mirror::ShardKey> key_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::takeover
