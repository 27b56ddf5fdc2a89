// Compares the sites while writes go on. Every node freezes a view at the same cut, a moment ahead,
// so that none has passed it. A shard that misses the cut or loses its view goes on from where it
// was, at a later one. One with a copy that is starting or catching up waits a while for it.
// Destroying this object interrupts it, and ends the views.
#pragma once

#include <set>

#include "inspect/shard_check.h"

namespace tidemark::inspect {

struct Outcome {
  std::set<std::uint64_t> cuts;       // At which it compared.
  std::vector<std::string> problems;  // Why something was not compared. Empty if all was.
  bool has_finished = false;          // Each shard was compared with at least one copy.
};

struct Progress {
  double share = 0;          // Of the volumes' sizes.
  double resumed_share = 0;  // An interrupted run had found so much of that equal.
  std::uint64_t read_bytes = 0;
  std::vector<std::string> awaited;  // The copies that shards are waiting for, and why.
};

class Verification {
 public:
  struct Events {
    Callback<const Finding&> on_finding;
    Callback<Outcome> done;
  };

  // `volumes` are in the config. Empty: all of them.
  Verification(env::Env env, const config::Config& config, const std::set<std::string>& volumes,
               CheckOptions options, Events events);
  Progress progress() const;

 private:
  struct Job {
    std::unique_ptr<ShardCheck> check;
    history::Lines lines;             // Of this round: the source's first.
    std::vector<std::string> absent;  // Why copies took no part.
    history::Line* source = nullptr;  // Once it may hold a bookmark.
    std::string problem;
    bool is_waiting = false;
    bool has_local_copy = false;  // As the last of `lines`.
    int local_misses = 0;         // Rounds in a row in which it did not give the cut.
  };

  void begin_round();
  void choose_lines(const history::Answers& states);
  void limit_to_source(Job& job, const history::proto::State& source);
  void choose_cut(const history::Answers& sources);
  void start(Job& job, history::Answers pinned);
  void end_job(Job& job, const Status& outcome);
  void end_round();

  env::Clock& clock_;
  Nanos began_at_;
  Nanos progressed_at_;  // Waiting for a copy counts, since that has a limit of its own.
  const config::Config& config_;
  Events events_;
  history::SiteLines lines_;
  std::map<std::string, Job> jobs_;
  double total_bytes_ = 0;
  Outcome outcome_;
  std::size_t running_ = 0;
  unsigned fruitless_rounds_ = 0;
  double share_before_ = 0;
  std::unique_ptr<env::Timer> pause_;
};

}  // namespace tidemark::inspect
