// A large copy at each commit, without the cost of its holes. held_copy.cc has the code.
#pragma once

#include "simulator/held_copy.h"

namespace tidemark::simulator {

struct HeldFingerprint {
  Fingerprint content = 0;
  std::uint64_t size = 0;
};
// Of what read_held_cut() gives. None unless that has the part's full size, and no mark.
std::optional<HeldFingerprint> fingerprint_of_held_cut(const fake::Disk& disk,
                                                       const std::string& folder, const Part& part,
                                                       const wire::CutName& cut);

}  // namespace tidemark::simulator
