// Before a rejoin: gives the promoted site the deposed one's content of each database that the
// promotion withheld. The rejoin then cannot put a partial or stale volume over a whole one.
#pragma once

#include "admin/detachment.h"

namespace tidemark::rejoin {

// Blocks that have crossed as marks.
struct Loss {
  std::string volume;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};
using Losses = std::vector<Loss>;
std::string describe(const Losses& losses);  // As lines.

// Of the databases that `promoted` has withheld ever since its promotion, and that `deposed` has
// whole. Fails if a shard that is away or stopped could add one, or if the promoted site lacks room
// for one. The databases in `given_up` are passed over.
Result<std::vector<std::string>> volumes_to_carry_back(
    const config::Config& config, const status::Answers& deposed, const status::Answers& promoted,
    const std::vector<std::string>& given_up = {});

// The shards that the promoted cut lacked, and that one of these nodes owns. Fails unless each is a
// silent node of the promoted site.
Result<std::vector<std::string>> shards_waiting_for(const config::Config& config,
                                                    const status::Answers& promoted,
                                                    const std::set<std::string>& nodes);

// The databases whose carry-back would wait for one of those nodes, which has a volume of each.
std::vector<std::string> databases_waiting_for(const config::Config& config,
                                               const wire::Epoch& epoch,
                                               const std::set<std::string>& nodes);

// Moves only the blocks that differ, at up to `rate` bytes a second. No volume changes until all
// have crossed, and they stay withheld. Safe to repeat. Blocks.
Result<Losses> carry_back(env::Env env, const admin::Desk::Await& await,
                          const config::Config& config, const status::SiteStatus& deposed,
                          const status::SiteStatus& promoted,
                          const std::vector<std::string>& carried, std::uint64_t rate);

// Ends each carry-back that was interrupted after all of it had crossed, and gives its databases.
// It needs nothing of the deposed site. Blocks.
Result<std::map<std::string, Losses>> finish_carry_backs(env::Env env,
                                                         const admin::Desk::Await& await,
                                                         const config::Config& config,
                                                         const status::SiteStatus& promoted);

// For admin::attach(): ends the carry-backs that have begun to change a volume, though they cannot
// be finished. Each volume takes in what it can, and stays withheld.
admin::EndCarryBacks ending_mixes_at(admin::Desk& desk);

}  // namespace tidemark::rejoin
