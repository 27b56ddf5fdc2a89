#include "witness/grantor.h"

#include "base/rules.h"

namespace tidemark::witness {
namespace {
constexpr Nanos kRest = 100ms;  // Bounds etcd's load.
}

Grantor::Grantor(env::Env env, const config::Config& config, wire::Epoch epoch,
                 std::function<bool()> may_grant)
    : env_(env),
      epoch_(std::move(epoch)),
      may_grant_(std::move(may_grant)),
      callers_(env.network, kLeaseService,
               {[this, &config](const env::Peer& peer) {
                  return !peer.is_operator && config.nodes.contains(peer.name) &&
                         config.nodes.at(peer.name).site == epoch_.source_site();
                },
                [this](wire::CallerId caller, const proto::LeaseRequest& request, const Bytes&) {
                  on_request(caller, request);
                }}) {}

void Grantor::on_request(wire::CallerId caller, const proto::LeaseRequest& request) {
  if (request.epoch() != epoch_.number() || !may_grant_()) return;
  if (!rule_holds("grants-come-from-etcd")) return grant({{caller, request}});
  waiting_[caller] = request;
  if (!is_consulting_ && !rest_->is_set()) consult_etcd();
}

void Grantor::consult_etcd() {
  std::erase_if(waiting_, [this](const auto& entry) { return !callers_.has(entry.first); });
  if (waiting_.empty()) return;
  is_consulting_ = true;
  Renewal::Request all{env_.clock.boot()};
  for (const auto& [caller, request] : waiting_) {
    all.wants_lease |= request.wants_lease();
    all.bound[callers_.peer(caller).name] = request.config();
  }
  auto edit = [this, all](Tenure tenure) {
    if (doubt_of(tenure, epoch_).empty()) return renewal_.renew(std::move(tenure), all);
    return renewal_.outlast(std::move(tenure), env_.clock.boot());
  };
  auto conclude = [this, asked_at = all.asked_at,
                   requests = std::exchange(waiting_, {})](const Result<Tenure>& tenure) {
    is_consulting_ = false;
    rest_->set(kRest);
    if (!tenure || !doubt_of(*tenure, epoch_).empty() || !may_grant_()) return;
    renewal_.note(*tenure, asked_at);
    grant(requests);
  };
  key_.change(epoch_, edit, std::move(conclude));
}

void Grantor::grant(const Requests& requests) {
  for (const auto& [caller, request] : requests) {
    proto::LeaseGrant grant;
    *grant.mutable_request() = request;
    callers_.send(caller, wire::pack(grant));
  }
}

}  // namespace tidemark::witness
