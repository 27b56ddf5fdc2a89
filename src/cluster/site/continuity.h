// Tells which of etcd's keys may be from a backup; see docs/formats/etcd.md.
//
// Nothing that etcd stores can show a restore, since a backup has all of that too. But a restore
// restarts the members. So one key lists their runs, and a *break* is when most of those have
// ended.
//
// Invariant: a key is evidence only if most members have run without a break since it was written.
#pragma once

#include <vector>

#include "env/etcd.h"
#include "site/site.pb.h"

namespace tidemark::site {

inline constexpr const char* kContinuityKey = "continuity";
inline constexpr std::uint32_t kContinuityFormat = 1;

class Doubt {
 public:
  Doubt() = default;  // Of all keys: the leader has yet to note a break.
  Doubt(const proto::Continuity& noted, env::Revision its_revision);

  bool is_noted() const { return break_at_.has_value(); }
  // Whatever the operator vouches for.
  bool is_unbroken_since(env::Revision then) const { return break_at_ && then > *break_at_; }
  // Whether a key that was written then may have had later values. So may an absent one.
  bool covers(env::Revision written_at) const;
  proto::Continuity::Past past() const { return past_; }

 private:
  std::optional<env::Revision> break_at_;
  bool is_vouched_for_ = false;
  proto::Continuity::Past past_ = proto::Continuity::DOUBTED;
};

// Calls `read`, which reads keys and then calls its argument. `done` gets the doubt that applies to
// what it read, or an error if etcd cannot tell. Guard both with a Lifetime.
void read_as_evidence(env::Etcd& etcd, Callback<Callback<>> read, Callback<Result<Doubt>> done);

// As the leader last noted it, with no check for a later break. It tells an owner to write anew.
void read_noted_doubt(env::Etcd& etcd, Callback<Result<Doubt>> done);

struct RollCall {
  std::vector<Bytes> runs;  // By member. Empty for one that has not answered.
  bool is_unbroken = false;
};
enum class Hear { kEnough, kAll };
// Asks the members for their runs, and compares those with `noted`. Fails unless most answer.
void call_the_roll(env::Etcd& etcd, const proto::Continuity& noted, Hear hear,
                   Callback<Result<RollCall>> done);

}  // namespace tidemark::site
