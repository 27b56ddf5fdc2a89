// Fetches the blocks that a copy's snapshots and points have lost from one other copy, and lays
// them over each as an overlay. Loop thread only.
#pragma once

#include "history/lost_blocks.h"
#include "history/shelf_leveller.h"
#include "history/window.h"

namespace tidemark::history {

struct OwnPast {
  Past& past;
  Shelf& shelf;
  Window& window;
  LostBlocks& lost;
  env::Worker& worker;
};

class PastMender {
 public:
  struct Flawed {
    proto::NamedSnapshot about;  // Of a point, as in Regaining::Order.
    undo::Held hold;
  };
  enum class Attempt { kToCome, kFailed, kLostThereToo };

  PastMender(env::Env env, OwnPast own, ShelfLeveller::Copy copy)
      : env_(env), own_(own), copy_(std::move(copy)) {}

  void tend();  // Call it often.
  void interrupt() { regaining_.reset(); }
  std::vector<Flawed> flawed() const;  // The snapshots, and then the points from the newest.
  Attempt last_attempt(const undo::Held& hold) const;
  std::string problem() const;  // Empty if nothing is lost.

 private:
  struct Failure {
    Attempt attempt = Attempt::kToCome;
    Nanos rest{};
    Nanos next_try_at = Nanos::min();
  };

  void mend(const Flawed& one, const std::string& source, Lsn present);
  void on_mended(const undo::Held& old, const Result<undo::Held>& mended);

  env::Env env_;
  OwnPast own_;
  ShelfLeveller::Copy copy_;
  std::map<undo::Held, Failure> failures_;
  std::optional<Regaining> regaining_;
};

}  // namespace tidemark::history
