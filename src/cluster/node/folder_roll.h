// The ids of the data folders that a node has run on, as its site's etcd lists them. A trial under
// the same authority and names leaves folders whose stamps all fit, but that this group never saw.
// The node reaches etcd through this, so that it leaves nothing there before its folder is listed.
// Loop thread only.
#pragma once

#include <vector>

#include "env/env.h"
#include "env/wrapped_etcd.h"

namespace tidemark::node {

class FolderRoll final : public env::WrappedEtcd {
 public:
  FolderRoll(env::Env env, const std::string& node);

  enum class Listing {
    kListed,
    kLacking,  // Other folders of this node are.
    kUnknown,  // etcd is silent or empty, which proves nothing.
  };
  static std::string key_of(const std::string& node) { return "folders/" + node; }
  static Listing listing_in(const Result<env::Entry>& roll, const std::string& id);

  // etcd has a second to answer.
  void look_up(std::string id, Callback<Listing> done);
  // Lists the folder as soon as etcd answers, and again if etcd loses that. One that nothing
  // vouches for joins no others.
  void enrol(std::string id, bool is_vouched_for);

  void compare_and_swap(const std::string& key, env::Revision expected, Bytes value,
                        Callback<Result<std::optional<env::Revision>>> done) override;

 private:
  void answer(Listing listing);
  void try_to_enrol();
  void end_try(const Status& outcome);

  env::Env env_;
  std::string key_;
  std::string line_;
  bool is_vouched_for_ = false;
  bool is_due_ = false;
  bool is_trying_ = false;
  std::vector<Callback<const Status&>> held_writes_;
  Callback<Listing> done_;
  std::unique_ptr<env::Timer> patience_;
  std::unique_ptr<env::Timer> retry_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
