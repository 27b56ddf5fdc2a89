// Has nodes stop their databases and unmap them, before a switchover takes the volumes away. They
// stay so until this is destroyed or its process ends, so an interrupted run starts them again.
#pragma once

#include <list>
#include <set>

#include "map/protocol.h"

namespace tidemark::map {

class Release {
 public:
  Release(env::Env env, const std::set<std::string>& nodes, Callback<Status> done);

 private:
  void ask(std::list<Caller>::iterator caller);

  const env::Clock& clock_;
  Nanos give_up_at_;
  Callback<Status> done_;
  std::list<Caller> callers_;
  std::string last_mapped_;  // In this round.
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::map
