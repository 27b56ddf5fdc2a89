// What a copy's snapshots and points have lost, as far as is known. It has the undo log scrubbed
// slowly, after a start and then daily, and at full speed when a copy is to be given up. A mark
// that is saved, and a read that fails, show at once. Loop thread only.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "env/env.h"
#include "undo/scrub.h"

namespace tidemark::history {

class LostBlocks {
 public:
  LostBlocks(env::Env env, std::shared_ptr<undo::UndoLog> log);

  void tend();  // Call it often: a slow pass takes one step each time.
  const undo::Damage* of(const undo::Held& hold) const;  // Null if it has lost nothing.
  bool empty() const { return damaged_.empty(); }
  // Whether every block has been read since then, and of() shows all that was found. If not, that
  // is done now.
  bool has_checked_since(Nanos since);

 private:
  undo::Held next_to_judge() const;  // Or null.
  void judge(const undo::Held& hold);
  void step();
  env::Worker& worker();

  env::Env env_;
  const std::shared_ptr<undo::UndoLog> log_;
  const std::shared_ptr<undo::Scrub> scrub_;  // The worker's.
  std::uint64_t suspicions_ = 0;              // Of the log, when the judging began.
  std::optional<Nanos> judging_since_;        // None while nothing is suspected.
  std::set<undo::Held> judged_;
  std::map<undo::Held, undo::Damage> damaged_;
  std::optional<Nanos> pass_began_at_;  // Of the one that is under way.
  Nanos checked_since_ = Nanos::min();  // When the last whole one began.
  Nanos wanted_since_ = Nanos::min();
  Nanos next_pass_at_;
  bool is_working_ = false;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::history
