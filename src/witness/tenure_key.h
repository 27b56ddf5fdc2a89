// The tenure at the witness or at the standby, as far as it can be believed. Loop thread only.
//
// A witness that is empty, has gone back behind what this process or its site has seen, or was
// founded under another authority, is shown without a charter. The next change stores that.
#pragma once

#include "env/env.h"
#include "wire/register.h"
#include "witness/tenure.h"

namespace tidemark::witness {

inline constexpr const char* kWitnessKey = "tenure";
inline constexpr const char* kStandbyKey = "lease";
inline constexpr const char* kSeenKey = "witness-seen";
inline constexpr std::uint32_t kFormat = 1;
inline constexpr int kTriesOfACommand = 4;  // The source writes the same key.

enum class Place { kWitness, kStandby };

class TenureKey {
 public:
  using Edit = std::function<Result<Tenure>(Tenure)>;

  // The standby's is in `env.etcd`.
  TenureKey(env::Env env, Place place);

  // Reads it, and swaps if `edit` changes anything. That is given it raised to `epoch`, and is
  // repeated if the swap fails. One call at a time. `done` may destroy this.
  void change(const wire::Epoch& epoch, Edit edit, Callback<Result<Tenure>> done, int tries = 2);

  // Makes it evidence from now on. Only for one who knows that no later epoch has begun.
  Result<Tenure> founded(Tenure tenure) const;

  // These two use the site's etcd, and do nothing while one of them is under way.
  void recall();    // What the site has seen counts from the next change on.
  void remember();  // What this process has seen.
  bool has_recalled() const { return has_recalled_; }  // When the last change began.

 private:
  Tenure believed(Tenure stored);

  env::Env env_;
  Place place_;
  wire::Register<Tenure> key_;
  wire::Register<proto::Seen> memory_;
  bool is_memory_busy_ = false;
  std::optional<Mark> recalled_;
  bool has_recalled_ = false;
  Mark seen_;
  std::pair<std::uint64_t, Bytes> sound_charter_;  // The last that was checked.
};

// TenureKey::change(), for a command that keeps no key. It goes on if the caller is destroyed.
void change_tenure(env::Env env, Place place, const wire::Epoch& epoch, TenureKey::Edit edit,
                   Callback<Status> done);

}  // namespace tidemark::witness
