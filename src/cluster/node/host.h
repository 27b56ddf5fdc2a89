// Runs a node on the group's config, and gives it each later one in place: no shard stops serving.
// Loop thread only.
#pragma once

#include "group/config_keeper.h"
#include "node/node.h"
#include "node/unfit_volumes.h"

namespace tidemark::node {

class Healing;
class Mover;
class Strays;

class Host : public nbd::Catalog, private group::Follower {
 public:
  // For what else in the process depends on the config.
  struct Events {
    std::function<Status(const config::Config&)> check = [](const auto&) { return Status{}; };
    // Before the node's stores are first opened. After a failure they never are.
    std::function<Status(const config::Config&)> begin = check;
    std::function<void()> before_change = [] {};
    std::function<void()> after_change = [] {};  // The first config too.
    // These two are as in Node::Events.
    std::function<void(admin::proto::NodeStatus&)> describe = [](auto&) {};
    std::function<void(Callback<>)> make_room = [](Callback<> done) { done(); };
    // For the log of orders: one that this node gave or ended. Its `id` stays the same.
    std::function<void(const Bytes& id, const std::string& words, const std::string& outcome)>
        note_order = [](const auto&...) {};
    // As `check`, but only until some node of the site runs on that config.
    std::function<Status(const config::Config&)> veto = [](const auto&) { return Status{}; };
  };

  // It overwrites `config`, which must outlive it.
  Host(env::Env env, config::Config& config, group::Seat seat, Events events);
  Status start() { return keeper_.start(); }  // Blocks.

  // A node that has stored no config has none to run on until it has asked the group.
  bool has_node() const { return node_ != nullptr; }
  Node& node() const { return *node_; }
  group::ConfigKeeper& keeper() { return keeper_; }
  const group::ConfigKeeper& keeper() const { return keeper_; }
  void shut_down(Callback<> done);  // On purpose.

  std::vector<std::string> names() const override;
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name) override;

 private:
  Result<std::vector<std::string>> check_disks(const config::Config& config) override;
  std::set<std::string> missing_files(const config::Config& config) override;
  void learn_nodes(const config::Config& config) override;
  void read_served_epochs(Callback<Epochs> done) override;
  void run_on(config::Document document) override;
  Standing standing() const override;
  Result<Rehearsal> rehearse(config::Document next) override;
  void give_way_to(const config::Config& later) override;
  Result<DiskJob> prepare(config::Document next, bool is_settled) override;
  void retire(const group::Edition& edition) override;
  void take_again() override;
  void follow_rosters() override;
  void consult(const group::proto::Request& request, bool is_operator,
               Callback<group::proto::Reply> done) override;
  void stop_serving() override;

  const std::string& name() const { return keeper_.seat().node; }
  Result<DiskJob> check(config::Config& next, bool is_dry_run) const;
  config::Config as_it_fits(config::Config config) const;  // Blocks.
  void follow_document();
  void tend_moves();

  env::Env env_;
  config::Config& config_;
  config::Document document_;  // As the group has it, without what is this host's own.
  UnfitVolumes unfit_;         // Of that document.
  std::shared_ptr<UnfitVolumes> prepared_ = std::make_shared<UnfitVolumes>();  // Of the next.
  Events events_;
  std::unique_ptr<Node> node_;
  group::ConfigKeeper keeper_;
  std::shared_ptr<Mover> mover_;  // These two, once any shard has a roster.
  std::shared_ptr<Strays> strays_;
  std::shared_ptr<Healing> healing_;  // Once the node runs.
};

}  // namespace tidemark::node
