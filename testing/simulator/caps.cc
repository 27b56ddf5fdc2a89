#include "simulator/caps.h"

#include "bandwidth/cap.h"

namespace tidemark::simulator {
namespace {

Status limit(Mayhem& m, Chore& chore, const std::string& site, std::optional<std::uint64_t> cap) {
  m.say(fmt::format("limits {} to {}", site, cap ? std::to_string(*cap) : "the config's cap"));
  return chore.await<Status>([&](const auto& done) {
    bandwidth::set_cap(m.cluster.console(site).env(), site, cap, done);
  });
}

}  // namespace

std::uint64_t draw_cap(fake::Random& random) { return random.one_of({2, 4, 16}) * kMiB; }

void keep_changing_the_cap(Mayhem& m) {
  m.chores.begin([&m](Chore& chore) {
    for (; !m.chores.is_calm(); chore.sleep(m.random.between(0s, 2s))) {
      std::ignore = limit(m, chore, m.any_site(), m.random.one_of({0, 100, 400, 1600}) * kKiB);
    }
    for (const std::string site : {"east", "west"}) {
      while (!limit(m, chore, site, std::nullopt)) chore.sleep(500ms);
    }
  });
}

}  // namespace tidemark::simulator
