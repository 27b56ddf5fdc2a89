#include "witness/amendments.h"

namespace tidemark::witness {

void revoke_charter(env::Env env, const wire::Epoch& epoch, Callback<Status> done) {
  auto revoke = [](Tenure tenure) {
    tenure.clear_charter();
    tenure.clear_bound();
    return tenure;
  };
  change_tenure(env, Place::kWitness, epoch, revoke, std::move(done));
}

void release(env::Env env, Place place, const wire::Epoch& epoch, std::uint64_t serial,
             Callback<Status> done) {
  auto unbind = [epoch, serial](Tenure tenure) -> Result<Tenure> {
    if (const std::string doubt = doubt_of(tenure, epoch); !doubt.empty()) return fail("{}", doubt);
    tenure.clear_bound();
    tenure.set_least_config(std::max(tenure.least_config(), serial));
    return tenure;
  };
  change_tenure(env, place, epoch, unbind, std::move(done));
}

}  // namespace tidemark::witness
