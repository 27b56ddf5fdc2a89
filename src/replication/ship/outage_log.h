// Logs an interruption once, and only if it lasts 5 s or keeps coming back: a peer that starts a
// little later, or is restarted, is no news.
#pragma once

#include <memory>
#include <string>

#include "env/env.h"

namespace tidemark::ship {

class OutageLog {
 public:
  explicit OutageLog(env::Env env);

  // May be repeated while the outage lasts. The latest warning is the one that is logged.
  void begin(std::string warning);
  // Logs `news` if the outage was logged.
  void end(const std::string& news);

 private:
  void warn();

  env::Env env_;
  std::string warning_;  // Empty between outages.
  bool has_warned_ = false;
  Nanos last_began_at_{};
  int in_a_row_ = 0;
  std::unique_ptr<env::Timer> grace_;
};

}  // namespace tidemark::ship
