// Which volumes a site's cuts do not cover. A database is covered whole or not at all.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "config/config.h"
#include "status/admin.pb.h"
#include "status/problem.h"

namespace tidemark::status {

// Ends the name of the read-only export of a withheld volume.
inline constexpr std::string_view kStaleSuffix = "@stale";
// A volume with a life has it in its export's name; see node/export_names.h.
inline std::string export_name(const std::string& volume, const std::string& life) {
  return life.empty() ? volume : volume + "@" + life;
}

using DatabaseOf = std::map<std::string, std::string>;  // By volume.

struct Coverage {
  std::vector<std::string> outside_shards;     // Detached, or new and not yet joined.
  std::vector<std::uint64_t> unknown_members;  // Cuts wait for these, which the config lacks.
  // A promotion would withhold these. They are whole databases.
  std::vector<std::string> unprotected_volumes;
  // At a source that has not heard from the standby: the same, unless that has them by now.
  std::vector<std::string> unconfirmed_volumes;
  std::vector<std::string> withheld_volumes;  // Since an earlier promotion.
  std::vector<std::string> pending_volumes;   // Not yet as large as the config says, or not there.
  std::set<std::string> missing_volumes;      // At a source: those of them that have no export.
  std::set<std::string> half_restored_volumes;          // At a source, which refuses their clients.
  std::map<std::string, std::string> half_rolled_back;  // As in admin.proto.

  std::map<std::string, std::uint64_t> whole_since_cut;  // Of volumes added in this epoch.
  std::map<std::string, std::string> lives;              // By volume, of those that have one.
  DatabaseOf database_of;                                // As the nodes say, of such volumes.

  // What a promotion that goes back to this cut withholds. Zero: it does not go back.
  std::vector<std::string> lacking_at(const config::Config& config, std::uint64_t cut) const;
  Problems problems(bool is_source) const;
};

// `shards` is all that the site's nodes said of theirs.
Coverage coverage_of(const config::Config& config, const wire::SiteRecord& record,
                     const std::vector<const admin::proto::ShardStatus*>& shards);

std::set<std::string> volumes_of(const config::Config& config,
                                 const std::vector<std::string>& shards);
// The databases that have any of these volumes, and all the volumes of those.
std::vector<std::string> databases_with(const config::Config& config,
                                        const std::set<std::string>& volumes);
// `more` places the volumes that the config lacks.
std::vector<std::string> whole_databases(const config::Config& config,
                                         const std::set<std::string>& volumes,
                                         const DatabaseOf& more = {});
// Sorted. The promoting command's config may have lacked some volumes of the databases that it
// named.
std::vector<std::string> withheld_by(const config::Config& config, const wire::Epoch& epoch);

}  // namespace tidemark::status
