// Finds the members that a standby's commits should leave behind. No I/O.
//
// A *straggler* offers no cut and gets no nearer to one, while other members go on receiving cuts.
// So neither a link that is down nor a backlog that drains makes one. A member whose own machine
// ships slower than it writes is one too.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/units.h"
#include "site/tally.h"

namespace tidemark::site {

class Stragglers {
 public:
  // Call it whenever the offers give no commit.
  std::vector<wire::ShardId> find(const wire::SiteRecord& record, const Offers& offers, Nanos now);
  // Those left behind that commits should wait for just now. One that ships, but always a moment
  // late, would otherwise never hold a cut that can still be committed.
  std::vector<wire::ShardId> to_gather(const wire::SiteRecord& record, const Offers& offers,
                                       Nanos now);
  void note_rejoined(wire::ShardId shard, Nanos now);

 private:
  struct Shard {
    std::pair<std::uint64_t, std::uint64_t> progress;  // Its last cut, and its work.
    std::optional<Nanos> progressed_at;
    std::optional<Nanos> awaited_since;
    std::optional<Nanos> in_vain_since;  // Its cuts end no wait, and it has no other work.
    Nanos rejoined_at = Nanos::min();
    // While it is left behind.
    std::uint64_t next_cut = 0;
    Nanos shipped_at = Nanos::min();
  };
  std::map<wire::ShardId, Shard> shards_;
  std::optional<Nanos> gathers_from_;
  std::uint64_t committed_ = 0;
};

}  // namespace tidemark::site
