// Puts one request at a time to every node of a site, over channels that it keeps open.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/config.h"
#include "env/env.h"
#include "status/admin.pb.h"
#include "wire/stall_grace.h"

namespace tidemark::status {

inline constexpr const char* kService = "admin";

struct Answers {
  std::map<std::string, admin::proto::NodeStatus> nodes;
  std::map<std::string, std::string> silent;  // The other nodes, each with the reason.
  wire::SiteRecord highest;                   // Of all that this survey has seen.
  Nanos asked_at{};                           // On this machine's boot clock.
  Nanos answered_at{};
  // Commits go on during a round, so after a second one a copy need only hold what that asked
  // about.
  std::uint64_t cut_to_hold = UINT64_MAX;
  bool may_miss_commits = false;  // Neither the standby's leader nor its etcd has answered.
};

// Out of touch with its leader, a copy may have answered for a cut that is long passed.
bool is_in_doubt(const admin::proto::NodeStatus& node, const admin::proto::ShardStatus& copy,
                 const Answers& answers);

// A copy that is being opened again still says what it holds.
inline bool receives(const admin::proto::ShardStatus& copy) {
  return copy.phase() == admin::proto::ShardStatus::RECEIVING || copy.has_image();
}

class Survey {
 public:
  Survey(env::Env env, const std::vector<std::string>& nodes, wire::SiteRecord first_record);
  Survey(env::Env env, const config::Config& config, const std::string& site,
         Nanos stall_grace = wire::kStallGrace);

  // Waits up to `patience` for each node, but not for one that failed to answer the last time.
  // Unless it is an order, a node whose machine has taken the call also gets the stall grace.
  // `done` may destroy the survey.
  void ask(admin::proto::Request request, Nanos patience, Callback<Answers> done);
  // Asks twice: the first round connects, and learns the record that the second is judged by.
  void ask_afresh(Callback<Answers> done, Nanos patience = 1s);
  const wire::SiteRecord& highest() const { return highest_; }
  env::Network& network() const { return env_.network; }
  void learn(const wire::SiteRecord& record);

 private:
  struct Line {
    std::unique_ptr<env::Channel> channel;
    Nanos dialled_at = Nanos::min();
    bool is_responsive = true;
    bool has_answered = false;  // On this channel.
    bool owes_answer = false;
    bool is_awaited = false;
    std::string problem;
    wire::StallGrace grace;
  };

  void dial(const std::string& node, Line& line);
  void on_answer(const std::string& node, const env::Message& message);
  void stop_awaiting(Line& line);
  void on_timer();
  void finish();
  bool has_doubts() const;
  void forget_old_members();

  env::Env env_;
  std::map<std::string, Line> lines_;
  std::string site_;  // Empty unless the nodes are all of one.
  wire::SiteRecord highest_;
  std::uint64_t round_ = 0;
  std::size_t awaited_ = 0;
  bool may_ask_again_ = false;
  bool is_order_ = false;
  Nanos patience_{};
  Nanos stall_grace_ = wire::kStallGrace;
  Answers answers_;
  Callback<Answers> done_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::status
