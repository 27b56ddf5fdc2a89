// An owner's proof that its shard has not been handed over, which an etcd that went back would not
// show. It is made after a swap of the key, so no handover from an earlier value can follow it.
//
//   it holds once                                                    | and the owner
//   -----------------------------------------------------------------|------------------------
//   the voters have decided for it (notes/poll.h)                    | notes that in its key
//   the key has such a note, and etcd has had no break since         | goes on asking them
//   the operator vouches for etcd, and no voter names a later owner  | goes on asking them
//
// Only an heir is sure to know of its handover: that may have been decided on its vote alone, or
// the other voter's disk may have been put back. So the voters decide without the local copy only
// if etcd has had no break since the last note, if the operator vouches for etcd, or if this owner
// has never claimed the shard, and so cannot have an heir.
//
// While it lives it also enrols any voter that turns up blank. Destroying it cancels it.
#pragma once

#include "mirror/shard_key.h"
#include "notes/poll.h"
#include "wire/register.h"

namespace tidemark::takeover {

class Claim {
 public:
  // None may destroy it.
  struct Events {
    std::function<bool()> is_needed;  // The owner answers nothing until it holds.
    std::function<bool()> may_answer;
    std::function<bool()> has_operators_word;
    Callback<> on_holds;
    Callback<mirror::proto::Win> on_won;  // After on_holds, and once.
    Callback<const wire::Epoch&> on_superseded;
  };

  // `made_at` is the revision of the shard's key. The second voter has the local copy.
  Claim(env::Env env, notes::Poll::Question question, env::Revision made_at, Events events);

  env::Revision made_at() const { return made_at_; }
  bool reaches(const std::string& voter) const { return poll_.reaches(voter); }
  std::string problem() const;  // Empty at first, and once it holds.

 private:
  const wire::Owner& owner() const { return wire::last_move(question_.epoch, question_.shard); }
  bool awaits_the_local_copy() const;
  void propose();
  void on_decided(const notes::proto::Vote& vote);
  void on_tick();
  void ask_etcd();

  env::Env env_;
  notes::Poll::Question question_;
  env::Revision made_at_;
  Events events_;
  Nanos began_at_ = env_.clock.steady();
  std::string rival_;  // A later owner that a voter has named, in any round.
  bool has_won_ = false;
  bool has_asked_etcd_ = false;
  bool is_etcd_believed_ = false;  // It has had no break since the last note, or is vouched for.
  notes::Poll poll_;
  wire::Register<mirror::ShardKey> key_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::takeover
