#include "nbd/rota.h"

#include "nbd/session.h"

namespace tidemark::nbd {
namespace {

constexpr std::size_t kBulkBytes = kTurnBytes / 2;
constexpr std::size_t kLeastTurnBytes = 8 * kKiB;  // Takes about as long as a turn's system calls.

std::size_t run_first(std::deque<Rota::Turn>& turns) {
  Rota::Turn turn = std::move(turns.front());
  turns.pop_front();
  return std::max(turn(), kLeastTurnBytes);
}

}  // namespace

void Rota::add(std::size_t last_turn_bytes, Turn turn) {
  (last_turn_bytes < kBulkBytes ? light_ : bulk_).push_back(std::move(turn));
  if (!std::exchange(is_posted_, true)) post_round();
}

void Rota::post_round() {
  loop_.post(lifetime_.guard([this] { run_round(); }));
}

void Rota::run_round() {
  const bool has_bulk = !bulk_.empty();
  std::size_t bytes = 0;
  for (std::size_t left = light_.size(); left > 0 && bytes < kTurnBytes; --left) {
    bytes += run_first(light_);
  }
  if (has_bulk) run_first(bulk_);
  is_posted_ = !light_.empty() || !bulk_.empty();
  if (is_posted_) post_round();
}

}  // namespace tidemark::nbd
