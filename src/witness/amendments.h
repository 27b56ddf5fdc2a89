// What a reload tells the witness and the standby's etcd, before the source accepts its config.
#pragma once

#include "witness/tenure_key.h"

namespace tidemark::witness {

// For a witness that is added. It may have served before, and missed a promotion since.
void revoke_charter(env::Env env, const wire::Epoch& epoch, Callback<Status> done);

// For a config, of that serial, under which the source needs no lease. The standby may never get
// it. Once either place has been told, it does not promote itself all the same.
void release(env::Env env, Place place, const wire::Epoch& epoch, std::uint64_t serial,
             Callback<Status> done);

}  // namespace tidemark::witness
