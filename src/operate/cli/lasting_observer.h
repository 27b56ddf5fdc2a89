// An observer for a command that runs on while the group's config may change. It keeps the
// session's config as a new command would find it.
#pragma once

#include "cli/session.h"
#include "status/observer.h"

namespace tidemark::cli {

class LastingObserver {
 public:
  explicit LastingObserver(Session& session);
  LastingObserver(const LastingObserver&) = delete;
  LastingObserver& operator=(const LastingObserver&) = delete;

  // Blocks. It may replace the session's config, and then starts over with a new observer.
  Status ask_here();
  status::Observer& observer() { return *observer_; }

 private:
  void ask_for_config();

  Session& session_;
  std::optional<status::Observer> observer_;
  group::Lines lines_;
  std::unique_ptr<env::Timer> timer_;
  bool is_outdated_ = false;
};

}  // namespace tidemark::cli
