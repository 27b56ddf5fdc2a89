// Shares the loop among connections, so that their number does not decide how long the node's other
// work waits. Each round is short, and the loop looks for events between two. Loop thread only.
#pragma once

#include <deque>

#include "base/callback.h"
#include "env/loop.h"

namespace tidemark::nbd {

class Rota {
 public:
  using Turn = std::move_only_function<std::size_t()>;  // Gives the bytes that it has handled.

  explicit Rota(env::Loop& loop) : loop_(loop) {}

  // One whose last turn was light does not queue behind those that move data in bulk.
  void add(std::size_t last_turn_bytes, Turn turn);

 private:
  void post_round();
  void run_round();

  env::Loop& loop_;
  std::deque<Turn> light_;  // A connection has at most one turn in these two.
  std::deque<Turn> bulk_;
  bool is_posted_ = false;
  Lifetime lifetime_;
};

}  // namespace tidemark::nbd
