// What a grant writes to a tenure. No I/O.
//
// A lease runs from before a reading that shows no refusal. So that the standby can tell when the
// last was granted, `renewals` must have risen shortly before. Any node's write will do for that,
// so a site of any size writes about once a second.
#pragma once

#include "witness/tenure.h"

namespace tidemark::witness {

class Renewal {
 public:
  struct Request {
    Nanos asked_at{};
    bool wants_lease = false;
    std::map<std::string, std::uint64_t> bound;  // Nodes, with the serials of their configs.
  };

  // For a tenure that vouches. Call it again with the same request if the swap fails.
  Tenure renew(Tenure tenure, const Request& request);
  // For one that does not. Lifts a refusal that its promotion has left standing.
  Tenure outlast(Tenure tenure, Nanos now);
  void note(const Tenure& outcome, Nanos asked_at) { last_ = {outcome.renewals(), asked_at}; }

 private:
  struct Sighting {
    std::uint64_t count = 0;
    Nanos at{};
  };

  std::optional<Sighting> last_;     // Of `renewals`.
  std::optional<Sighting> refused_;  // The first since a promotion last refused.
};

// Until the next request. It varies, so that nodes which start together do not stay in step.
Nanos renewal_interval(bool is_urgent, std::uint64_t random);

}  // namespace tidemark::witness
