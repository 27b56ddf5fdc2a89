// idle: what a group costs while nothing writes.
#include "bench/scenario.h"

namespace tidemark::bench {
namespace {

constexpr Nanos kSettling = 3s;

Result<Figures> measure(Rig& rig, const Setup& setup) {
  const auto first = rig.wait_for(kSettling);
  TRY(first);
  std::this_thread::sleep_for(setup.duration);  // Readings in between would be work for the nodes.
  const auto last = rig.read();
  TRY(last);
  return Figures{{"usage", usage_between(*first, *last)}};
}

}  // namespace

void add_idle(CLI::App& bench) {
  add_scenario(bench, "idle", "CPU and memory while nothing writes", full_size(20s),
               [](const Setup& setup) {
                 return Rig::with(setup, [&](Rig& rig) { return measure(rig, setup); });
               });
}

}  // namespace tidemark::bench
