// The kinds of fault and operation in random runs. To add one, write it in strikes.cc.
#pragma once

#include <span>
#include <string_view>

namespace tidemark::simulation {

class Mayhem;

struct Strike {
  std::string_view name;
  int weight = 1;
  void (*act)(Mayhem&) = nullptr;
  bool breaks_assumptions = false;  // Used only when asked for by name.
};

std::span<const Strike> all_strikes();

}  // namespace tidemark::simulation
