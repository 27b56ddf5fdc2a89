// The ids of the data folders that a node has run on, as its site's etcd lists them. A trial under
// the same authority and names leaves folders whose stamps all fit, but that this group never saw.
// Loop thread only.
#pragma once

#include "env/env.h"

namespace tidemark::node {

class FolderRoll {
 public:
  FolderRoll(env::Env env, const std::string& node);

  // Whether etcd lists folders of this node, and not this one. It has a second to answer.
  void lacks(std::string id, Callback<bool> done);
  // Lists the folder as soon as etcd answers. One that nothing vouches for joins no others.
  void enrol(std::string id, bool is_vouched_for);

 private:
  void answer(bool is_lacking);
  void try_to_enrol();

  env::Env env_;
  std::string key_;
  std::string line_;
  bool is_vouched_for_ = false;
  Callback<bool> done_;
  std::unique_ptr<env::Timer> patience_;
  std::unique_ptr<env::Timer> retry_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
