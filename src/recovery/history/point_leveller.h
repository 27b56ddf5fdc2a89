// Regains the points of the history that a copy has missed or lost, from the shard's other copy in
// the site. It looks every few seconds. The newest comes first, so that each takes only what
// differs from the next. Loop thread only.
#pragma once

#include "history/shelf_leveller.h"
#include "history/window.h"

namespace tidemark::history {

class PointLeveller {
 public:
  PointLeveller(env::Env env, Past& past, Window& window, env::Worker& worker,
                ShelfLeveller::Copy copy);

  void give_up();  // What is under way. It waits before the next look.
  bool is_regaining() const { return regaining_.has_value(); }
  const std::string& obstacle() const { return obstacle_; }  // That the last look has met.

 private:
  void look();
  void ask_for_next();
  void regain(proto::Point point, const undo::PastVolumes& theirs);
  void on_regained(const Result<undo::Held>& hold);
  void end_look(const Error& obstacle);

  env::Env env_;
  Past& past_;
  Window& window_;
  env::Worker& worker_;
  ShelfLeveller::Copy copy_;
  std::optional<Line> line_;
  proto::State partner_;  // As of this look.
  int unseen_ = 0;        // So many of its points, the oldest, are still to be looked at.
  int regained_ = 0;
  std::string obstacle_;
  Nanos rest_;
  std::optional<Regaining> regaining_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::history
