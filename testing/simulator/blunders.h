// Commands that are refused, declined or needless, and those that a second operator runs too. None
// is an excuse for a failed request.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

inline constexpr std::string_view kRefusals = "refusals";

void blunder(Mayhem& m);  // A strike: one of them, whatever else is under way.
// A few in a row on a group with no fault. After each, every part must serve with nobody's help.
Status survive_refusals(Mayhem& m);
// Runs the command of the handover that has begun once more, beside the first.
void hand_over_twice(Mayhem& m);

}  // namespace tidemark::simulator
