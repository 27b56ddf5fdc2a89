// Several source faults at once may stall the recovery point, but never give a wrong image.
#include <cstdlib>
#include <sstream>

#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

class Faults {
 public:
  explicit Faults(Site& site) : site_(site), random_(site.world().random()) {}

  void strike() {
    const int index = static_cast<int>(random_.below(kHosts));
    const std::string name = host(index);
    fake::Machine& machine = site_.machine(name);
    fake::EtcdFaults& etcd = site_.world().etcd("east").faults();
    if (machine.is_paused()) return machine.resume();
    if (!machine.is_running()) return site_.hosts().start(name);
    const std::array<std::function<void()>, 12> faults{
        [&] { machine.kill(); },
        [&] { machine.power_cut(); },
        [&] { machine.pause(); },
        [&] { site_.hosts().stop(name); },
        [&] { site_.hosts().start(name); },
        [&] { site_.cut_off(index); },
        [&] { site_.network().block(name, host(index + 1 + static_cast<int>(random_.below(2)))); },
        [&] { site_.network().partition(name, "west"); },
        [&] { site_.network().reset(name); },
        [&] { etcd.error_chance = 0.3; },
        [&] { site_.network().heal_all(); },
        [&] { etcd = {}; }};
    faults.at(random_.below(faults.size()))();
  }

 private:
  Site& site_;
  fake::Random& random_;
};

// TIDEMARK_MIRROR_SEEDS="FIRST LAST" runs others.
TEST(MirrorFaults, TheGroupRecoversWhenTheMachinesReturn) {
  const char* asked = std::getenv("TIDEMARK_MIRROR_SEEDS");
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  ASSERT_TRUE(std::istringstream(asked != nullptr ? asked : "1 8") >> first >> last);
  for (std::uint64_t seed = first; seed <= last; ++seed) {
    Site site(seed);
    ASSERT_OK(site.start_mirrored()) << "seed " << seed;
    Faults faults(site);
    for (int fault = 0; fault < 16; ++fault) {
      faults.strike();
      site.run_for(Nanos{site.world().random().below(fault % 2 == 0 ? 50'000'000 : 2'500'000'000)});
    }
    site.end_faults();
    site.run_for(6s);  // A node that was told to stop has done so by now.
    EXPECT_OK(site.recover()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tidemark::takeover
