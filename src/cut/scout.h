// Looks for a node that would lead the cuts better than this one. No I/O.
//
// A bound is about as wide as a member's own slowness plus the leader's. So while bounds are wide,
// the member with the narrowest is put on trial: every member times its round trips to both.
#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <string>

#include "base/units.h"
#include "cut/cut.pb.h"

namespace tidemark::cut {

class Scout {
 public:
  // A deputy rests before its first trial, so that the cuts cannot be passed round and round.
  Scout(Nanos now, bool is_deputy);

  bool wants_trial(Nanos now, Nanos median_bound) const;
  void begin(Nanos now, Nanos median_bound, std::string candidate, std::set<std::string> members);
  // The two that are compared give no result, since each is near to itself.
  void add_result(const std::string& member, const std::optional<wire::TrialResult>& result);
  void rest(Nanos now) { last_began_ = now; }
  void end() { candidate_.clear(); }

  const std::string& candidate() const { return candidate_; }  // Empty: there is no trial.
  bool has_won() const;
  bool has_lost(Nanos now) const;
  std::string findings() const;

 private:
  Nanos last_began_;
  Nanos rest_;        // Doubles with each trial,
  Nanos last_bound_;  // unless bounds have grown well past this.
  std::string candidate_;
  std::set<std::string> awaited_;
  Nanos deadline_{};
  int results_ = 0;
  double seconds_to_leader_ = 0;
  double seconds_to_candidate_ = 0;
};

}  // namespace tidemark::cut
