// What a site's nodes say of the witness, and of automatic promotion. No I/O.
#pragma once

#include "admin/problem.h"
#include "admin/survey.h"

namespace tidemark::admin {

struct WitnessHealth {
  bool answers = true;  // These two hold for every node that answers.
  bool vouches = true;  // For the source of the site's epoch.
  // Whether a source that died now would be replaced, given an image. Only a standby's leader
  // knows, and only with `failover.promote_after`.
  std::optional<bool> promotes_automatically;
  Problems problems;

  std::string describe() const;
};

// None if no node that answers deals with a witness.
std::optional<WitnessHealth> witness_health_of(const Answers& answers);

}  // namespace tidemark::admin
