// Grants leases to the source's nodes on behalf of this site's etcd, which does not admit them.
// Each grant rests on a reading that began after the request came. Loop thread only.
#pragma once

#include "wire/callers.h"
#include "witness/renewal.h"
#include "witness/tenure_key.h"

namespace tidemark::witness {

inline constexpr const char* kLeaseService = "lease";

class Grantor {
 public:
  // `config` must outlive it. `may_grant` is false while this node knows better than etcd may.
  Grantor(env::Env env, const config::Config& config, wire::Epoch epoch,
          std::function<bool()> may_grant);

 private:
  using Requests = std::map<wire::CallerId, proto::LeaseRequest>;

  void on_request(wire::CallerId caller, const proto::LeaseRequest& request);
  void consult_etcd();
  void grant(const Requests& requests);

  env::Env env_;
  wire::Epoch epoch_;
  std::function<bool()> may_grant_;
  TenureKey key_{env_, Place::kStandby};
  Renewal renewal_;
  Requests waiting_;  // The last of each caller.
  bool is_consulting_ = false;
  std::unique_ptr<env::Timer> rest_ = env_.loop.timer([this] { consult_etcd(); });
  wire::Callers<proto::LeaseRequest> callers_;
};

}  // namespace tidemark::witness
