// `tidemark move --from --to` for a Group, whose file knows nothing of rosters.
#pragma once

#include "admin/move.h"
#include "group/roster_book.h"
#include "node/tests/group.h"
#include "simulator/cluster.h"

namespace tidemark::node {

// As that node, which runs, has it.
inline config::Config seated_config(Group& group, const std::string& node) {
  const group::ConfigKeeper& keeper = group.host(node).keeper();
  config::Config config = group.file;
  group::reseat(config, keeper.edition().rosters(), keeper.rosters().all());
  return config;
}

inline Status move_copy(Group& group, const std::string& shard, const std::string& from,
                        const std::string& to) {
  const config::Config config = seated_config(group, to);
  admin::Desk desk(group.desk().env(), config, simulator::await_in(group.world), [](auto&) {});
  auto plan =
      admin::plan_move(desk, config.nodes.at(to).site, {.names = {shard}, .to = to, .from = from});
  TRY(plan);
  return admin::carry_out(desk, *plan, {[](const std::string&) {}});
}

}  // namespace tidemark::node
