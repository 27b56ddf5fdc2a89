// Finds a way forward for the shards of a promoted site whose owners cannot serve.
//
// A shard has one owner at a time, since only the owner can give it away: it must have stopped, and
// stores the name of its heir before anyone else hears of it. Nothing here is decided by silence.
#pragma once

#include <list>
#include <set>

#include "admin/succession.pb.h"
#include "admin/survey.h"

namespace tidemark::admin {

inline std::string succession_service_of(const std::string& shard) { return "succession/" + shard; }

class Succession {
 public:
  struct Options {
    std::string site;
    std::set<std::string> given_up_nodes;  // With whatever they wrote in this epoch.
    bool may_skip_rollback = false;
    bool is_standby_given_up = false;  // With any image, if it does not answer.
  };
  struct Events {
    std::function<bool(const std::string&)> agree;  // To what this says.
    // The epoch with its new owners, or nothing if there was nothing to do. May destroy this.
    Callback<Result<std::optional<wire::Epoch>>> done;
  };

  // `answers` are the site's, which is the source.
  Succession(env::Env env, const config::Config& config, Options options, const Answers& answers,
             Events events);

 private:
  struct Copy {
    std::string node;
    std::optional<proto::SuccessionRequest> request;  // For the next round.
    proto::SuccessionReply reply;
    std::unique_ptr<env::Channel> channel;
  };
  struct Case {
    std::string shard;
    Copy owner;
    Copy other;
  };

  void run_round(void (Succession::*then)());
  void ask(const std::string& shard, Copy& copy);
  void ask_the_standby();
  void plan();
  // Sets the owner's order, if there is one to give, and says what it does.
  Result<std::string> plan(Case& stopped) const;
  bool may_standby_hold(const std::string& shard) const;
  bool has_heard_the_standby(const std::string& shard) const;
  void conclude();
  void finish(Result<std::optional<wire::Epoch>> outcome);

  env::Env env_;
  const config::Config& config_;
  Options options_;
  Events events_;
  wire::SiteRecord record_;
  std::list<Case> cases_;
  std::size_t awaited_ = 0;
  Survey standby_;
  Answers standby_answers_;
  void (Succession::*then_)() = nullptr;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::admin
