// An epoch carries the signature of the operator who began it, so that nodes can pass it on.
#pragma once

#include "env/network.h"
#include "wire/common.pb.h"

namespace tidemark::wire {

// Whatever their warrants and moves.
bool has_same_terms(const Epoch& a, const Epoch& b);

// Fails unless an operator of the group has signed exactly this.
Status check_warrant(env::Network& network, ByteView statement, ByteView warrant);

Status add_warrant(env::Network& network, Epoch& epoch);
Status check_warrant(env::Network& network, const Epoch& epoch);

// The same for the decision that the site which `epoch` deposed gives up its image.
Result<Bytes> sign_rejoin(env::Network& network, std::uint64_t epoch, const std::string& site);
Status check_rejoin(env::Network& network, const SiteRecord& record, const std::string& site);

}  // namespace tidemark::wire
