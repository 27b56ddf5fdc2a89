// The fault that gives a node the disk that it had a moment ago.
//
// A source can only know that its disk is old if someone else saw a later write. So its copy may be
// of any age while it is mirrored and its neighbours are spared, and otherwise is kept until etcd
// has been told of a later position. If etcd is never told, the node is only restarted.
#include <algorithm>
#include <thread>

#include "lab/etcd.h"
#include "lab/faults.h"

namespace tidemark::lab {
namespace {

using Json = nlohmann::json;

constexpr Nanos kSyncMarkPatience = 5s;

Json shards_of(const Lab& lab, const Member& node) {
  const Json::json_pointer place("/nodes/" + node.name + "/shards");
  return lab.status(node.site, true).value_or(Json::object()).value(place, Json::array());
}

bool is_mirrored(const Json& shard) {
  return shard.at("phase") == "SERVING" && shard.at("exposure").get<std::string>().empty();
}

// The first write from now on may carry a position from before, so it takes two.
bool await_sync_mark(const Lab& lab, Site site, const Json& shard) {
  const auto key = "/tidemark/lab/shards/" + shard.at("name").get<std::string>();
  const auto before = count_writes(lab.layout(), site, key);
  return before && poll_until(kSyncMarkPatience, 200ms, [&] {
                     return count_writes(lab.layout(), site, key).value_or(0) >= *before + 2;
                   }) == true;
}

}  // namespace

Status restart_on_old_disk(const Blow& blow) {
  const Lab& lab = blow.lab;
  const Member& node = blow.members.at(0);
  TRY(lab.snapshot({node}));
  std::this_thread::sleep_for(blow.lasts);
  const Json shards = blow.is_source ? shards_of(lab, node) : Json::array();
  bool can_be_told = !blow.is_source || !shards.empty();
  for (const Json& shard : shards) {
    if (blow.victim == Victim::kLoneNode && is_mirrored(shard)) continue;
    can_be_told = can_be_told && await_sync_mark(lab, node.site, shard);
  }
  TRY(can_be_told ? lab.roll_back({node}) : lab.kill({node}));
  TRY(lab.start({node}));
  if (!blow.is_source || blow.victim != Victim::kLoneNode) return {};
  TRY(poll_until(kSyncMarkPatience, 100ms,
                 [&] {  // Its neighbours are spared until it has asked them.
                   return std::ranges::none_of(shards_of(lab, node), [](const Json& shard) {
                     return shard.at("phase") == "STARTING";
                   });
                 }));
  return {};
}

}  // namespace tidemark::lab
