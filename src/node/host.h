// Runs a node, and replaces it by a new one when the config changes. That is a clean stop and a
// start, as in a rolling restart, except that clients stay connected and their requests wait.
// A change to other nodes' volumes alone needs no such stop. Loop thread only.
#pragma once

#include "node/node.h"
#include "node/switchboard.h"

namespace tidemark::node {

class Host : public nbd::Catalog {
 public:
  struct File {
    config::Config config;
    std::string settings;  // Stands for all but the shards, and is only compared.
  };

  // It overwrites `config`, which must outlive it. Blocks.
  Host(env::Env env, config::Config& config, std::string settings, std::string name,
       std::function<Result<File>()> read_file);

  Node& node() const { return *node_; }
  // As for an operator's order that allows no removal. The outcome goes to the log.
  void reload();
  // For what else holds on to the config: the first runs before it changes, the second after.
  void around_change(Callback<> before, Callback<> after);
  void shut_down(Callback<> done);

  std::vector<std::string> names() const override { return node_->names(); }
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name) override;

 private:
  void start_node();
  Result<admin::proto::Changes> reload(const admin::proto::Reload& order);
  Status check_homes(const config::Config& next, admin::proto::Changes& changes) const;
  Status make_room(const config::Config& next, bool is_dry_run) const;
  bool needs_new_node(const File& file) const;
  void replace_node(File file);
  void start_next_node();

  env::Env env_;
  config::Config& config_;
  std::string settings_;
  std::string name_;
  std::function<Result<File>()> read_file_;
  std::unique_ptr<Node> node_;
  Switchboard switchboard_;
  Callback<> before_change_ = [] {};
  Callback<> after_change_ = [] {};
  std::optional<File> next_file_;  // While the node is being replaced.
  std::unique_ptr<env::Timer> restart_timer_;
  bool is_ending_ = false;
  Callback<> on_stopped_;  // If it was told to stop during a reload.
  Lifetime stopping_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
