// Makes an operator's file the group's config: every node that answers checks it, the source's etcd
// accepts it, and the nodes take it. It can be interrupted and run again.
#pragma once

#include "admin/desk.h"
#include "config/document.h"

namespace tidemark::admin {

struct ReloadPlan {
  std::set<std::string> changes;  // Each is for an operator to read.
  std::set<std::string> removals;
  std::set<std::string> silent_nodes;
};

struct ReloadOptions {
  bool may_remove = false;
  bool leaves_stale_files = false;  // A shard may go though its files lack answered writes.
  bool is_dry_run = false;
  std::optional<ReloadPlan>* plan = nullptr;  // Gets it, once the nodes have checked the file.
  Nanos standby_patience{};  // For the standby's copies to follow the source's new volumes.
  config::Reader read;       // Of the group's present config. Default: as a file.
};

// As notes::read_lagging_files.
using NodeOfShard = std::map<std::string, std::string>;
using ReadLaggingFiles = void (*)(env::Etcd&, std::uint64_t epoch,
                                  const std::set<std::string>& shards,
                                  Callback<Result<NodeOfShard>>);

// As history::past_lost_with_copies.
using ShardsAndNodes = std::set<std::pair<std::string, std::string>>;
using FindLostPast = std::set<std::string> (*)(Desk&, const ShardsAndNodes& given_up,
                                               const std::vector<std::string>& running_nodes);

// The desk has the file's config. `etcd_of` gives a site's etcd.
Status reload(Desk& desk, const config::Document& file,
              const std::function<env::Etcd&(const std::string& site)>& etcd_of,
              ReadLaggingFiles read_lagging_files, FindLostPast find_lost_past,
              const ReloadOptions& options);

}  // namespace tidemark::admin
