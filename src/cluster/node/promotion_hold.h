// Keeps a node that has voted for a promotion without etcd from committing past its cut. Loop
// thread only.
//
// Any one node can begin that epoch, and an etcd that works after all would not know. So the pause
// ends only with a new epoch, or once every other node has said that it has not begun one. Whoever
// says so refuses the order from then on.
#pragma once

#include "site/membership.h"
#include "status/survey.h"

namespace tidemark::node {

class PromotionHold {
 public:
  // `config` and `membership` must outlive it.
  PromotionHold(env::Env env, const config::Config& config, std::string node,
                site::Membership& membership);

  // The node is about to accept it, or has done so before it started. Any other is ignored.
  void begin(const admin::proto::Proposal& proposal, Nanos first_question_in);
  std::string problem() const;

 private:
  void ask();
  void on_answers(const status::Answers& answers);
  void end();

  env::Env env_;
  const config::Config& config_;
  std::string node_;
  site::Membership& membership_;
  wire::Epoch epoch_;
  std::string problem_;
  std::optional<status::Survey> survey_;  // While it asks.
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::node
