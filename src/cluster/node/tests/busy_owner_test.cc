// Mirrors, the local copy and the handover, while the owner has megabytes of writes in flight.
#include "node/tests/group.h"
#include "node/tests/handover_rig.h"

namespace tidemark::node {
namespace {

constexpr simulator::Shape kRoomy{.shards = 1,
                                  .data_bytes = 4 * kMiB,
                                  .journal_bytes = 16 * kMiB,
                                  .source_copies = 2,
                                  .move_after = 5s};

// Counts the writes of the key of s0, which names the same tails for as long as it keeps them.
class KeyChanges {
 public:
  explicit KeyChanges(HandoverRig& rig) {
    rig.etcd().on_write(lifetime_.guard([this](const std::string& key, const env::Entry&) {
      if (key == mirror::key_of("s0")) ++count;
    }));
  }
  int count = 0;

 private:
  Lifetime lifetime_;
};

// Keeps `depth` writes of `bytes` in flight to s0. Calls `look` at each answer.
Status flood(HandoverRig& rig, std::uint64_t bytes, int depth, int writes,
             const std::function<void()>& look = {}) {
  int unsent = writes;
  int answered = 0;
  Lifetime lifetime;
  std::function<void()> send = [&] {
    if (unsent-- <= 0) return;
    rig.traffic().client("east", "s0").write({1, 0, bytes}, false, lifetime.guard([&] {
      ++answered;
      rig.world().after(0ns, lifetime.guard([&] {
        if (look) look();
        send();
      }));
    }));
  };
  for (int i = 0; i < depth; ++i) send();
  return rig.await("the answers", [&] { return answered == writes; });
}

void expect_a_whole_handover(HandoverRig& rig) {
  rig.machine("east-0").power_cut();
  ASSERT_OK(rig.await_serving("east-1", "s0", 7s));
  rig.network().heal_all();
  rig.hosts().start("east-0");
  EXPECT_OK(rig.catch_up());
}

TEST(BusyOwner, KeepsItsMirrorsThroughAWriteThatTakesLongToCross) {
  HandoverRig rig(1, kRoomy);
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  const KeyChanges changes(rig);
  rig.network().inside_sites().bytes_per_second = 12 * kMiB;
  ASSERT_OK(flood(rig, 4 * kMiB, 1, 2));
  EXPECT_EQ(changes.count, 0);
  expect_a_whole_handover(rig);
}

TEST(BusyOwner, KeepsAMirrorThatABurstLeavesBehindTheJournal) {
  HandoverRig rig(1, {.shards = 1, .source_copies = 2, .move_after = 5s});
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  rig.network().partition("east", "west");
  const KeyChanges changes(rig);
  rig.machine("east-2").timing().network = 40ms;
  ASSERT_OK(flood(rig, 128 * kKiB, 2, 64));
  rig.run_for(2s);
  rig.machine("east-2").timing().network = 0ns;
  EXPECT_EQ(changes.count, 0);
  // Only the late mirror then has the backlog.
  rig.hosts().start("east-1");
  rig.run_for(2s);
  ASSERT_OK(rig.await_movable());
  expect_a_whole_handover(rig);
}

// With no oracle, which would keep all these writes.
TEST(BusyOwner, SlowsDownRatherThanOverflowItsMirrorsMemory) {
  Group group(1, {.shards = 1, .data_bytes = 256 * kMiB, .journal_bytes = 64 * kMiB});
  ASSERT_OK(group.start_all());
  ASSERT_OK(group.await_protection());
  group.stop_writes();
  group.world.run_for(2s);
  group.world.network().partition("east", "west");
  for (const char* mirror : {"east-1", "east-2"}) group.machine(mirror).timing().disk = 150ms;
  auto revision = [&] { return group.world.etcd("east").get(mirror::key_of("s0")).revision; };
  const env::Revision mirrored = revision();
  const auto volume = group.open("east", "s0.data").value();
  const Bytes data(kMiB, 'x');
  for (std::uint64_t offset = 0; offset < 160 * kMiB; offset += kMiB) {
    bool is_answered = false;
    volume->write(offset, data, false, [&](const Status&) { is_answered = true; });
    while (!is_answered) group.world.run_for(5ms);
  }
  EXPECT_EQ(revision(), mirrored);
}

TEST(BusyOwner, KeepsALocalCopyThatABurstLeavesBehindTheJournal) {
  HandoverRig rig(1, {.shards = 1, .source_copies = 2, .move_after = 5s});
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  rig.machine("east-1").timing().disk = 20ms;
  std::set<std::string> problems;
  auto look = [&] { problems.insert(rig.prospect().problem()); };
  ASSERT_OK(flood(rig, 128 * kKiB, 2, 64, look));
  EXPECT_THAT(problems, testing::ElementsAre(""));
  rig.machine("east-1").timing().disk = 0ns;
  expect_a_whole_handover(rig);
}

// an-heir-collects-no-tails
TEST(BusyOwner, IsInheritedThoughItsDiskWasAheadOfItsMirrors) {
  HandoverRig rig(1, kRoomy);
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  rig.network().inside_sites().bytes_per_second = 40 * kMiB;
  rig.traffic().client("east", "s0").write({1, 0, 4 * kMiB}, false);
  rig.run_for(100ms);
  ASSERT_EQ(rig.key().state(), mirror::ShardKey::MIRRORED);
  rig.machine("east-0").power_cut();
  ASSERT_OK(rig.await_serving("east-1", "s0", 7s));
  rig.hosts().start("east-0");
  EXPECT_OK(rig.catch_up());
}

}  // namespace
}  // namespace tidemark::node
