#include "admin/witness_health.h"

#include "admin/grouped.h"
#include "admin/problem_code.h"

namespace tidemark::admin {

std::string WitnessHealth::describe() const {
  const char* state = vouches   ? "vouches for the source"
                      : answers ? "does NOT vouch for the source"
                                : "does NOT answer";
  return fmt::format("{}{}", state,
                     promotes_automatically.value_or(false) ? "; failover is automatic" : "");
}

std::optional<WitnessHealth> witness_health_of(const Answers& answers) {
  std::optional<WitnessHealth> health;
  Grouped problems;
  for (const auto& [node, answer] : answers.nodes) {
    if (!answer.fitness().has_witness()) continue;
    if (!health) health.emplace();
    const proto::Fitness::Witness& said = answer.fitness().witness();
    if (!said.silence().empty()) {
      health->answers = health->vouches = false;
      problems.add(node, {Code::kWitnessDown, "no answer from the witness: see `tidemark doctor`"});
    } else if (!said.doubt().empty()) {
      health->vouches = false;
      problems.add(node, {Code::kWitnessUnsure,
                          "the witness does not vouch for the source, as " + said.doubt()});
    }
    if (said.lacks_lease()) {
      problems.add(
          node, {Code::kNoLease,
                 "answers no request, as neither the other site nor the witness renews its lease"});
    }
    if (said.is_decider()) health->promotes_automatically = said.bar().empty();
    if (said.bar().empty()) continue;
    problems.add(node,
                 {Code::kFailoverManual, "would not promote its site unasked: " + said.bar()});
  }
  if (health) problems.append_to(health->problems);
  return health;
}

}  // namespace tidemark::admin
