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

// A standby that promotes itself has no operator. Two of its nodes sign instead, or its only one:
// as many as could bring the others into an epoch by saying that they are in it.
std::size_t consents_needed(std::size_t site_nodes);
Result<Bytes> consent_to(env::Network& network, const Epoch& epoch);
Status check_consents(env::Network& network, const Epoch& epoch,
                      const std::vector<std::string>& site_nodes);

}  // namespace tidemark::wire
