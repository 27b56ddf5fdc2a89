// What an old owner does before it steps down with writes past the seal. If etcd has forgotten the
// handover, it may have answered those. So it asks the heir for the shard, and one that has never
// served hands it back. No node serves before etcd has noted its run. So a note of this disk from
// past the seal shows that an heir has not, even one whose own disk cannot tell. Silence decides
// nothing. Destroying it cancels it.
#pragma once

#include "env/dialer.h"
#include "mirror/shard_key.h"
#include "notes/etcd_note.h"

namespace tidemark::takeover {

class Objection {
 public:
  // Neither may destroy it.
  struct Events {
    Callback<> on_overruled;
    Callback<wire::Epoch> on_superseded;
  };

  // `epoch` has the handover.
  Objection(env::Env env, const store::Store& store, std::string shard, wire::Epoch epoch,
            Events events);

  // The handover stands in etcd, beyond doubt, or the heir may have served.
  bool is_overruled() const { return is_overruled_; }
  bool asks_the_heir() const { return !heir_.node().empty(); }

 private:
  void read_note();
  void read_key();
  bool has_served_since() const;
  void ask_heir();
  void on_answer(const env::Message& message);
  void give_up();

  env::Env env_;
  const store::Store& store_;
  std::string shard_;
  wire::Epoch epoch_;
  Events events_;
  bool is_overruled_ = false;
  wire::Register<mirror::proto::StoredNote> note_;
  wire::Register<mirror::ShardKey> key_;
  env::Dialer heir_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::takeover
