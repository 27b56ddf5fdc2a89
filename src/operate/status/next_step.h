// When the move of a copy may take its next step. Does no I/O, and keeps no state.
//
//   stage    | it ends once                    at the source     | at the standby
//   ---------|---------------------------------------------------|--------------------------------
//   FILLING  | the joiner has the past, and is current           | holds the committed cut
//   SWITCHED | nothing can rest on the leaver: no key names it   | the members hold all it offered
//
// A move is undone if the leaver has come to own the shard, or if the joiner has no room or stops.
// A rebuild is also undone if the leaver is current again first, or if the joiner goes away.
#pragma once

#include "group/rosters.h"
#include "status/survey.h"

namespace tidemark::status {

struct Step {
  std::optional<group::Roster::Stage> next;
  std::string reason;  // For people: what it waits for, or why it is to be undone.
  // It goes by a silence or a shortage, which may pass. Take it only once that has lasted.
  bool needs_patience = false;
};

// `answers` are from the roster's nodes, at least.
Step next_step(const config::Config& config, const group::Roster& roster, const Answers& answers);

// Why the members cannot yet do without an old copy's present content. Empty if they can. For its
// past, see history/offers.h.
std::string why_copy_is_needed(const config::Config& config, const config::Shard& shard,
                               const std::string& site, const Answers& answers);

}  // namespace tidemark::status
