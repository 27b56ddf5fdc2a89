// The kinds of fault and operation in random runs. To add one, write it in strikes.cc,
// or in commands.cc if it changes the group.
#pragma once

#include <span>
#include <string_view>

#include "fake/disk.h"

namespace tidemark::simulator {

class Mayhem;

struct Strike {
  std::string_view name;
  int weight = 1;
  void (*act)(Mayhem&) = nullptr;
  bool breaks_assumptions = false;  // Used only when asked for by name.
};

std::span<const Strike> all_strikes();

// Comes up with an empty disk (null) or an old one for a node of the source, now, later or never.
using DiskUse = void (*)(Mayhem&, const std::string& node, const fake::Disk::Snapshot& wrong);
void find_wrong_source_disk(Mayhem& m, DiskUse use);
// Runs the commands of the handover that has begun, interrupted at random, until heal().
void step_handover(Mayhem& m);

}  // namespace tidemark::simulator
