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

  // At the copy that runs it, if the other has missed the command: tries until that has heard.
  void tell(const std::string& partner);
  void stop_telling();

 private:
  void try_to_tell();

  env::Env env_;
  std::string shard_;
  std::string folder_;
  std::optional<Line> line_;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::history
