// A source node's dealings with the witness: about once a second it tells it of its epoch, hears of
// any later one, and takes its word and a lease. Loop thread only.
#pragma once

#include "witness/lease.h"
#include "witness/probation.h"
#include "witness/renewal.h"
#include "witness/tenure_key.h"

namespace tidemark::witness {

class Incumbent {
 public:
  struct Events {
    std::function<std::uint64_t()> config_serial;
    std::function<bool()> leads;
    std::function<bool()> saw_the_promotion;      // That began this epoch.
    Callback<Nanos> on_word;                      // That the site is the source, good until then.
    Callback<const wire::Epoch&> on_later_epoch;  // May destroy this.
  };

  // `lease` must outlive it.
  Incumbent(env::Env env, std::string node, wire::Epoch epoch, Lease& lease, Events events);

  void hurry();
  const std::string& silence() const { return silence_; }  // These two as in admin/fitness.proto.
  const std::string& doubt() const { return doubt_; }

 private:
  void ask();
  Tenure edit(Tenure tenure, const Renewal::Request& request);
  bool is_newly_promoted() const;
  bool may_believe() const;
  void conclude(const Result<Tenure>& tenure, const Renewal::Request& request);

  env::Env env_;
  std::string node_;
  wire::Epoch epoch_;
  Lease& lease_;
  Events events_;
  Nanos began_at_ = env_.clock.boot();
  TenureKey key_{env_, Place::kWitness};
  Probation probation_;
  Renewal renewal_;
  std::string silence_;
  std::string doubt_ = "it has not been asked yet";
  std::unique_ptr<env::Timer> timer_ = env_.loop.timer([this] { ask(); });  // Unset while it asks.
};

}  // namespace tidemark::witness
