// Repeats at a standby the detaches that its etcd has lost. Loop thread only.
//
// The node that refills etcd may have missed one. Its commits then leave the shard behind, and the
// whole image waits for it. But a detach is recorded in both sites, so the leader asks the source.
#pragma once

#include "site/membership.h"
#include "status/survey.h"

namespace tidemark::node {

class ForgottenDetaches {
 public:
  // The references outlive it.
  ForgottenDetaches(env::Env env, const config::Config& config, const config::Node& self,
                    site::Membership& membership);

  void on_record();

 private:
  void on_answers(const status::Answers& answers);

  env::Env env_;
  const config::Config& config_;
  const config::Node& self_;
  site::Membership& membership_;
  Nanos due_at_ = Nanos::min();
  std::optional<status::Survey> survey_;  // While some shard is in doubt.
};

}  // namespace tidemark::node
