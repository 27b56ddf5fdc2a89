// A standby node's watch on the source's signs of life: renewals at the witness, renewals in its
// own etcd, and commits. The leader also founds the witness, and withdraws the announcement of an
// epoch that never began. Loop thread only.
#pragma once

#include "witness/notice.h"
#include "witness/stillness.h"

namespace tidemark::witness {

class Sentinel {
 public:
  struct Events {
    std::function<const wire::SiteRecord&()> record;
    std::function<bool()> leads;  // And has no part in a promotion just now.
  };

  // `config` must outlive it. It serves for one epoch.
  Sentinel(env::Env env, const config::Config& config, Events events);

  // These two are within `failover.promote_after`. A node that cannot tell says neither.
  bool has_seen_life() const;
  std::optional<Silence> source_silence() const;

  const std::string& silence() const { return silence_; }  // These three as in admin/fitness.proto.
  std::string doubt() const;
  std::string bar() const;

 private:
  const wire::Epoch& epoch() const { return events_.record().epoch(); }
  std::uint64_t committed() const { return events_.record().committed().number(); }
  Nanos patience() const;
  void look();
  void look_at_witness();
  Result<Tenure> tend(Tenure tenure);
  void look_at_own_etcd();

  env::Env env_;
  const config::Config& config_;
  Events events_;
  TenureKey witness_{env_, Place::kWitness};
  TenureKey own_{env_, Place::kStandby};
  bool awaits_witness_ = false;
  bool awaits_own_ = false;
  Tenure at_witness_;  // These two as last read.
  Tenure at_standby_;
  std::string silence_;
  Stillness witness_renewals_;
  Stillness own_renewals_;
  Stillness commits_;
  std::uint64_t last_cut_ = 0;  // At the last reading of the witness.
  int commits_unfounded_ = 0;   // Readings in a row that were no evidence, and followed a commit.
  std::unique_ptr<env::Timer> timer_ = env_.loop.timer([this] { look(); });
  Lifetime lifetime_;
};

}  // namespace tidemark::witness
