// Keeps a node under its site's leader though one of its paths is cut, by asking its peers in turn.
// Without etcd, it follows whom they follow. If it cannot reach a leader that keeps the key, it
// asks one that can to lead instead. Like the election, this affects only progress.
#pragma once

#include <set>

#include "env/dialer.h"
#include "site/election.h"
#include "site/hearsay.pb.h"
#include "wire/callers.h"

namespace tidemark::site {

class Hearsay {
 public:
  // The references outlive it. `leader` is this node's channel to the leader.
  Hearsay(env::Env env, std::string node, const std::set<std::string>& site_nodes,
          Election& election, const env::Dialer& leader);

  // It has lost the leader, and no peer answers that could lead instead, as in a site of two.
  bool pleads_in_vain() const;
  // This node has taken its lead. If it is starved, it would take seconds to learn that from etcd.
  void tell_predecessor(const std::string& node);

 private:
  void tick();
  bool pleads();
  std::string next_peer(const std::string& spared) const;
  void ask();
  void on_question(wire::CallerId caller, const proto::Question& question);
  void on_answer(const env::Message& message);

  env::Env env_;
  std::string node_;
  const std::set<std::string>& site_nodes_;
  Election& election_;
  const env::Dialer& leader_;
  std::string followed_;  // When pleads() last looked.
  std::string last_asked_;
  std::string predecessor_;  // Until the next tick.
  bool was_told_ = false;    // Since the last tick.
  Nanos next_plea_{};
  Nanos plea_interval_{};
  std::unique_ptr<env::Timer> timer_;
  env::Dialer peer_;
  wire::Callers<proto::Question> callers_;
};

}  // namespace tidemark::site
