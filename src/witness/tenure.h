// The rules for a tenure: the record of which site may serve. No I/O.
//
// In this folder "the witness" is the etcd in a third place that the config's [witness] names. It
// has nothing to do with the witnesses of a disk (mirror/witnesses.h) or of a sync.
#pragma once

#include "config/config.h"
#include "witness/tenure.pb.h"

namespace tidemark::witness {

using proto::Mark;
using proto::Tenure;

inline constexpr Nanos kLease = 4s;  // A renewal's interval, an everyday stall, and a second more.
inline constexpr Nanos kLeaseWithDrift = kLease + kLease / 8;

// `config_epoch` is the one in which the config was accepted.
bool needs_lease(const config::Config& config, std::uint64_t config_epoch,
                 const wire::Epoch& epoch);

bool is_before(const Mark& a, const Mark& b);
bool is_before(const wire::Epoch& a, const wire::Epoch& b);
inline bool is_evidence(const Tenure& tenure) { return !tenure.charter().empty(); }

// Unchanged, unless it is of an earlier epoch.
Tenure raised_to(Tenure tenure, const wire::Epoch& epoch);
// Unchanged, unless that commit shows that the announced epoch never began.
Tenure after_commit(Tenure tenure, std::uint64_t cut);

// Why it does not vouch for the source of `epoch`. Empty if it does.
std::string doubt_of(const Tenure& tenure, const wire::Epoch& epoch);
// Those of `nodes` that may answer without a lease, for all that it knows.
std::vector<std::string> unbound_of(const Tenure& tenure, std::vector<std::string> nodes);

}  // namespace tidemark::witness
