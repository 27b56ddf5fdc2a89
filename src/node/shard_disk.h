// A shard's folder on one node: its store, the state that the shard keeps in it, and its history.
#pragma once

#include <memory>
#include <string>

#include "config/config.h"
#include "history/keeper.h"
#include "node/state.pb.h"
#include "store/store.h"

namespace tidemark::node {

class ShardDisk {
 public:
  // `on_failure` runs in a turn of its own, so it may close the store.
  ShardDisk(env::Env env, const config::Config& config, const config::Node& node,
            const config::Shard& shard, Callback<> on_progress, Callback<Error> on_failure);

  static std::string folder_of(const config::Node& node, const std::string& shard) {
    return node.data_dir + "/shards/" + shard;
  }
  bool exists() const;
  bool is_open() const { return store_ != nullptr; }
  // Makes the store if there is none. An open one is closed first, as if by a kill, which frees
  // it of an earlier role's limits and observers. Blocks.
  Status open();
  // The same, unless the store is as open() left it. The caller then starts a role on it.
  Status open_for_new_role();
  void close();
  // The store gets the config's present volumes when it is next opened, as it is for a new role.
  void follow_config(const config::Node& node);
  const std::vector<store::VolumeSpec>& volumes() const { return options_.volumes; }

  store::Store& store() const { return *store_; }
  history::Keeper& history() const { return *history_; }
  proto::ShardState& state() { return state_; }
  const proto::ShardState& state() const { return state_; }
  void save_state(Callback<> done);

  const std::string& folder() const { return folder_; }
  std::string backlog_folder(std::uint64_t epoch) const;
  Status remove_backlogs();

 private:
  env::Env env_;
  const config::Config& config_;
  std::string shard_;
  store::Options options_;
  const std::string& folder_ = options_.folder;
  Callback<> on_progress_;
  Callback<Error> on_failure_;
  std::unique_ptr<store::Store> store_;
  std::unique_ptr<history::Keeper> history_;  // While there is a store.
  bool has_had_role_ = false;
  proto::ShardState state_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
