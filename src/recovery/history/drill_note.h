// How a copy knows that the site's other copy runs a drill, also after a restart, so that no second
// one starts while that is silent. Loop thread only.
#pragma once

#include "history/line.h"

namespace tidemark::history {

class DrillNote {
 public:
  DrillNote(env::Env env, std::string shard, std::string folder);

  static bool read(env::Disk& disk, const std::string& folder);  // Blocks.
  void store(bool runs_on_partner, Callback<> done);
  // A note that was read may be of long ago. Asks until the other answers, or the next store().
  void check(const std::string& partner, std::function<void()> on_dropped);

  // At the copy that runs it, if the other has missed the command: tries until that has heard.
  void tell(const std::string& partner);
  void stop_telling();

 private:
  void ask_until_heard();

  env::Env env_;
  std::string shard_;
  std::string folder_;
  std::optional<Line> line_;
  proto::Request request_;
  std::function<void()> on_dropped_;  // During a check.
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::history
