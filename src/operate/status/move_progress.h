// How far the moves of copies in a site have come, by status/next_step.h. Does no I/O.
#pragma once

#include "status/survey.h"

namespace tidemark::status {

struct MoveProgress {
  std::string shard;
  std::string from;
  std::string to;
  std::uint64_t copied_bytes = 0;  // What the joiner has taken, with the writes since it began.
  std::uint64_t most_bytes = 0;    // The size of the volumes.
  std::string waits_for;
  bool is_copying = false;  // The joiner and a copy that can fill it are at work.
  bool is_unasked = false;  // It rebuilds the copy of a node that was away.

  std::string describe() const;
};
std::vector<MoveProgress> moves_in(const config::Config& config, const std::string& site,
                                   const Answers& answers);
// What comes of the copies on nodes that are away, unless they are being rebuilt already.
std::vector<admin::proto::Absence> absences_in(const config::Config& config,
                                               const std::string& site, const Answers& answers);

}  // namespace tidemark::status
