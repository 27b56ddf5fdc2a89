// Moves of copies in random runs: `move --to`, `drain` and `--cancel`, in both sites.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

inline constexpr std::string_view kCopyMoves =
    "copy-moves";  // As a kind that a run is made to use.

void fit_for_copy_moves(Shape& shape, fake::Random& random);
void move_a_copy(Mayhem& m);
inline constexpr Strike kMoveACopy{"move-a-copy", 1, move_a_copy};
void move_a_copy_unharmed(Mayhem& m, const std::string& site);  // No fault is aimed at it.

bool is_any_copy_moving(const config::Config& config);
// Once the faults have healed, every move must end with no command.
Status await_copy_moves(Cluster& cluster);

}  // namespace tidemark::simulator
