// Dates a moment of the source's clock on the standby's, never too late.
//
// The standby stamps each ack as it sends it, so when the ack arrives the standby's clock shows at
// least that. Time spent in a queue, either way, can then only make a cut look older.
// The best recent stamp is used, so a clock that jumps or stalls misleads for a second at most.
// A stamp that is far ahead of the last may mean that this machine was frozen in between. Earlier
// moments then go by the last stamp, as this clock takes them to be more recent than they are.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "ship/cut_list.h"
#include "ship/protocol.h"
#include "wire/pack.h"

namespace tidemark::ship {

class PeerClock {
 public:
  void observe(const proto::Moment& stamp, Nanos arrived);
  void forget_the_best() { best_.reset(); }  // The next stamp may be another machine's.

  proto::Moment at_least(Nanos local) const;  // Needs one observation.

 private:
  struct Sample {
    proto::Moment stamp;
    Nanos arrived{};

    Nanos least_at(Nanos local) const;
  };
  struct Jump {
    Sample before;
    Nanos noticed_at{};
  };

  std::optional<Sample> best_;
  std::map<std::uint64_t, Sample> last_best_;  // By boot id.
  std::vector<Jump> jumps_;                    // Oldest first.
};

inline proto::DatedCut dated(const cut::CompleteCut& cut, const env::Clock& own,
                             const PeerClock& standby) {
  proto::DatedCut dated;
  *dated.mutable_name() = wire::name_of(cut.cut);
  if (cut.not_before == kUndated) return dated;
  *dated.mutable_at_source() = moment_of(own, cut.not_before);
  *dated.mutable_at_standby() = standby.at_least(cut.not_before);
  return dated;
}

}  // namespace tidemark::ship
