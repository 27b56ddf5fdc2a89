// Runs a node, checks each new config, and gives it to the node in place: no shard stops serving.
// Loop thread only.
#pragma once

#include "node/node.h"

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
  void shut_down(Callback<> done) { node_->shut_down(std::move(done)); }

  std::vector<std::string> names() const override { return node_->names(); }
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name) override;

 private:
  Result<admin::proto::Changes> reload(const admin::proto::Reload& order);
  Status check_homes(const config::Config& next, admin::proto::Changes& changes) const;
  Status make_room(const config::Config& next, bool is_dry_run) const;
  bool lacks_volumes() const;
  void take(File file);

  env::Env env_;
  config::Config& config_;
  std::string settings_;
  std::string name_;
  std::function<Result<File>()> read_file_;
  std::unique_ptr<Node> node_;
  std::multimap<std::string, std::weak_ptr<nbd::Export>> opened_;
  Callback<> before_change_ = [] {};
  Callback<> after_change_ = [] {};
};

}  // namespace tidemark::node
