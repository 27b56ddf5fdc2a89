// Opening and closing a shard's store holds up nothing else on its node.
#include <gtest/gtest.h>

#include "env/worker_group.h"
#include "fake/world.h"

namespace tidemark::node {
namespace {

TEST(WorkerGroup, HaltsWithoutWaitingAndSaysWhenTheRunningJobHasEnded) {
  fake::World world(1);
  fake::Machine& machine = world.add_machine("node", "east");
  const env::Env env = machine.env();
  env::WorkerGroup group(env.loop);
  const auto worker = group.worker("disk", env::Priority::kBackground);
  const auto unused = group.worker("unused", env::Priority::kBackground);
  machine.timing().disk = fake::kHung;
  std::vector<std::string> steps;
  worker->run(
      [&] {
        steps.emplace_back("first job");
        std::ignore = env.disk.open("/file", env::OpenMode::kCreate).value()->sync();
      },
      [&] { steps.emplace_back("its done"); });
  worker->run([&] { steps.emplace_back("second job"); }, {});
  world.run_for(1s);

  group.halt([&] { steps.emplace_back("halted"); });
  world.run_for(10s);
  EXPECT_EQ(steps, std::vector<std::string>{"first job"});
  machine.timing().disk = {};
  world.run_for(1s);
  EXPECT_EQ(steps, (std::vector<std::string>{"first job", "halted"}));
}

}  // namespace
}  // namespace tidemark::node
