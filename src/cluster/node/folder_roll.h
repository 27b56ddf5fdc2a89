// The ids of the data folders that a node has run on, as its site's etcd lists them. A trial under
// the same authority and names leaves folders whose stamps all fit, but that this group never saw.
// The node reaches etcd through this, so that it leaves nothing there before its folder is listed.
// Loop thread only.
#pragma once

#include <vector>

#include "env/env.h"

namespace tidemark::node {

class FolderRoll final : public env::Etcd {
 public:
  FolderRoll(env::Env env, const std::string& node);

  // Whether etcd lists folders of this node, and not this one. It has a second to answer.
  void lacks(std::string id, Callback<bool> done);
  // Lists the folder as soon as etcd answers. One that nothing vouches for joins no others.
  void enrol(std::string id, bool is_vouched_for);

  void get(const std::string& key, Callback<Result<env::Entry>> done) override {
    env_.etcd.get(key, std::move(done));
  }
  void get_latest(const std::string& key, Callback<Result<env::Entry>> done) override {
    env_.etcd.get_latest(key, std::move(done));
  }
  void get_prefix(const std::string& prefix,
                  Callback<Result<std::map<std::string, env::Entry>>> done) override {
    env_.etcd.get_prefix(prefix, std::move(done));
  }
  void read_clock(std::size_t member, Callback<Result<Nanos>> done) override {
    env_.etcd.read_clock(member, std::move(done));
  }
  void compare_and_swap(const std::string& key, env::Revision expected, Bytes value,
                        Callback<Result<std::optional<env::Revision>>> done) override;

 private:
  void answer(bool is_lacking);
  void try_to_enrol();
  void end_try(const Status& outcome);

  env::Env env_;
  std::string key_;
  std::string line_;
  bool is_vouched_for_ = false;
  bool is_due_ = false;
  bool is_trying_ = false;
  std::vector<Callback<const Status&>> held_writes_;
  Callback<bool> done_;
  std::unique_ptr<env::Timer> patience_;
  std::unique_ptr<env::Timer> retry_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
