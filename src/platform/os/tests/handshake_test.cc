#include <ctime>
#include <fstream>

#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

using Handshakes = NetworkTest;

Nanos processor_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Nanos(time.tv_nsec);
}

Nanos spent_off_the_loop() {
  return processor_time(CLOCK_PROCESS_CPUTIME_ID) - processor_time(CLOCK_THREAD_CPUTIME_ID);
}

TEST_F(Handshakes, ACrowdOfCallersIsGreetedOffTheLoopThoughHalfOfThemHangUp) {
  constexpr std::size_t kCallers = 200;
  env::Network& callers = start("a");
  std::size_t accepted = 0;
  start("b").listen("stays", [&](std::unique_ptr<env::Channel>) { ++accepted; });
  const Nanos before = spent_off_the_loop();
  std::vector<std::unique_ptr<env::Channel>> staying;
  std::vector<std::unique_ptr<env::Channel>> leaving;
  for (std::size_t i = 0; i < kCallers / 2; ++i) {
    staying.push_back(callers.connect("b", "stays", kPatient, {}));
    leaving.push_back(callers.connect("b", "leaves", kPatient, {}));
  }
  for (; !leaving.empty(); leaving.pop_back()) run_for(100us);
  ASSERT_TRUE(run_until([&] { return accepted == staying.size(); }));
  // No processor does the signatures of a handshake in less.
  EXPECT_GT(spent_off_the_loop() - before, 100us * staying.size());
}

TEST_F(Handshakes, ANodeHasRoomForTheirDescriptorsBeforeCallersCome) {
  start("a");
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "FDSize:") continue;
  int room = 0;
  status >> room;
  EXPECT_GE(room, std::min(8192, getdtablesize()));
}

}  // namespace
}  // namespace tidemark::os
