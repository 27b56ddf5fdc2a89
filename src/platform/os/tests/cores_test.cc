#include "os/cores.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <future>
#include <vector>

namespace tidemark::os {
namespace {

using Cores = std::vector<int>;
using enum env::Priority;

Cores listed(const cpu_set_t& set) {
  Cores cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

Cores share(const Cores& all, env::Priority priority) {
  cpu_set_t set{};
  for (const int core : all) CPU_SET(core, &set);
  return listed(share_of(set, priority));
}

Cores own_cores() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof set, &set);
  return listed(set);
}

Cores cores_of_a_new_thread(env::Priority priority) {
  const auto follow = [=] {
    keep_to_cores_of(priority);
    return own_cores();
  };
  return std::async(std::launch::async, follow).get();
}

TEST(Cores, OnlyThoseThatTheOperatorGaveAreDivided) {
  const Cores given{2, 3, 5, 8, 9, 40, 41, 1023};
  EXPECT_EQ(share(given, kBackground), (Cores{2, 3, 5}));
  EXPECT_EQ(share(given, kLeisurely), (Cores{2, 3, 5}));
  EXPECT_EQ(share(given, kUrgent), (Cores{8, 9, 40, 41, 1023}));
  EXPECT_EQ(share(given, kBrief), (Cores{8, 9, 40, 41, 1023}));
}

TEST(Cores, AFewAreShared) {
  for (const Cores& few : {Cores{1, 4, 6}, Cores{0, 1, 2, 3}, Cores{0, 1, 2, 3, 4, 5, 6}}) {
    EXPECT_EQ(share(few, kBackground), few);
    EXPECT_EQ(share(few, kUrgent), few);
  }
}

TEST(Cores, ANodeThatStopsServingHasThemAllAgain) {
  const Cores all = own_cores();
  for (int role = 0; role < 2; ++role) {
    set_cores_apart(true);
    set_cores_apart(true);
    EXPECT_EQ(own_cores(), share(all, kUrgent));
    EXPECT_EQ(cores_of_a_new_thread(kBackground), share(all, kBackground));
    set_cores_apart(false);
    EXPECT_EQ(own_cores(), all);
    EXPECT_EQ(cores_of_a_new_thread(kBackground), all);
  }
}

// As `taskset -a` does.
void give_every_thread(const Cores& cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    sched_setaffinity(std::stoi(task.path().filename()), sizeof set, &set);
  }
}

TEST(Cores, ThoseThatAreGivenOrTakenLaterAreFollowed) {
  const Cores all = own_cores();
  set_cores_apart(true);
  for (const Cores& given : {Cores{all.back()}, all}) {
    give_every_thread(given);
    set_cores_apart(true);
    EXPECT_EQ(own_cores(), share(given, kUrgent));
    EXPECT_EQ(cores_of_a_new_thread(kBackground), share(given, kBackground));
  }
  set_cores_apart(false);
}

}  // namespace
}  // namespace tidemark::os
