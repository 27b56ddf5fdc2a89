#include "restore/old_hosts.h"

#include <fmt/ranges.h>

#include "notes/etcd_note.h"

namespace tidemark::restore {

bool is_fenced(const ShardPlan& lost) {
  const mirror::ShardKey& key = lost.key.shard_key;
  return key.epoch() == lost.epoch && mirror::is_sealed(key) && !key.is_void() &&
         !wire::is_later(lost.owner, key.owner());
}

std::vector<OldHost> find_old_hosts(const Plan& plan,
                                    const std::map<std::string, env::Entry>& notes) {
  using mirror::proto::StoredNote;
  std::vector<OldHost> hosts;
  for (const ShardPlan& shard : plan.shards) {
    if (!shard.is_lost || is_fenced(shard) || shard.loses_because.empty()) continue;
    const auto entry = notes.find(notes::note_key_of(shard.shard));
    const auto note =
        entry == notes.end() ? std::nullopt : wire::unpack<StoredNote>(entry->second.value);
    if (!note || note->epoch() != shard.epoch || note->host().empty()) {
      hosts.push_back({shard.shard, shard.node, ""});
    } else if (note->host() != shard.host || note->node() != shard.node) {
      hosts.push_back({shard.shard, note->node(), note->host(), note->node() != shard.node,
                       note->awaits_receipts()});
    }
  }
  return hosts;
}

notes::Revocation::Witnesses witnesses_of(const config::Config& config, const ShardPlan& lost) {
  const std::string& site = config.nodes.at(lost.node).site;
  std::vector<std::string> near = config.nodes_of(site);
  std::erase(near, lost.node);
  return {std::move(near), config.copies_of(config.shards.at(lost.shard), config.other_site(site))};
}

Status check_old_hosts(const Plan& plan, const std::set<std::string>& vouched_for) {
  for (const OldHost& old : plan.old_hosts) {
    if (old.host.empty() || !old.must_be_off() || vouched_for.contains(old.node)) continue;
    if (old.is_former_owner) {
      return fail(
          "nothing was changed: shard {0} was last served by {1}, whose disk may have later writes "
          "than the standby. Start that node. If it is off for good, run `tidemark restore` with "
          "--without-old-host {1}",
          old.shard, old.node);
    }
    if (old.can_be_revoked) {
      return fail(
          "nothing was changed: shard {} was last served at {}, which could go on answering if it "
          "still reaches {}. Start what is silent. Or switch that host off, and then run `tidemark "
          "restore` with --without-old-host {}",
          old.shard, old.host, fmt::join(old.silent, " or "), old.node);
    }
    return fail(
        "nothing was changed: shard {} was last served at {}, and nothing keeps that host from "
        "answering if it only hangs or is cut off. Switch it off, and then run `tidemark restore` "
        "with --without-old-host {}",
        old.shard, old.host, old.node);
  }
  return {};
}

}  // namespace tidemark::restore
