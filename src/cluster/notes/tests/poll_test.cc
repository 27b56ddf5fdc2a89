// Three ballot boxes and their callers, with no shard behind them.
#include "notes/poll.h"

#include <gtest/gtest.h>

#include "fake/world.h"
#include "notes/ballot_box.h"

namespace tidemark::notes {
namespace {

constexpr const char* kPath = "/data/owners";

class Voters {
 public:
  explicit Voters(std::uint64_t seed = 1) : world(seed) {
    epoch.set_number(1);
    epoch.set_source_site("east");
    for (const std::string& name : names) {
      world.add_machine(name, "east").on_death([this, name] { boxes_.erase(name); });
      open(name, {"s0"});
    }
  }
  void start(const std::string& name) {
    world.machine(name).restart();
    open(name, {});
  }
  void wipe(const std::string& name) {
    world.machine(name).kill();
    world.machine(name).disk().wipe();
    start(name);
  }

  fake::World world;
  wire::Epoch epoch;
  std::vector<std::string> names{"owner", "heir", "third"};

 private:
  void open(const std::string& name, const std::vector<std::string>& inherited) {
    boxes_[name] = std::make_unique<BallotBox>(
        world.machine(name).env(), kPath, inherited,
        BallotBox::Events{[this]() -> const wire::Epoch& { return epoch; },
                          [](const std::string&) { return "east"; },
                          [](const std::string& shard) { return shard == "s0"; }});
  }

  std::map<std::string, std::unique_ptr<BallotBox>> boxes_;
};

// Adds one to `claim` in each round, so two rounds that missed each other decide the same number.
class Counter {
 public:
  Counter(Voters& voters, const std::string& node, const std::string& shard = "s0")
      : poll_(voters.world.machine(node).env(), {shard, voters.epoch, voters.names},
              {[this] { propose(); },
               [this](const proto::Vote& vote) { decided.push_back(vote.claim()); },
               [](const wire::Epoch&) {}}) {}

  std::vector<std::uint64_t> decided;

 private:
  void propose() {
    if (!poll_.may_propose(Poll::Basis::kQuorum)) return;
    proto::Vote vote = poll_.latest();
    vote.set_claim(vote.claim() + 1);
    poll_.propose(vote, Poll::Basis::kQuorum);
  }

  Poll poll_;
};

std::vector<std::uint64_t> count(Voters& voters, const std::string& shard = "s0") {
  const Counter counter(voters, "caller", shard);
  voters.world.run_for(3s);
  return counter.decided;
}

class Polls : public testing::Test {
 protected:
  Polls() { voters.world.add_machine("caller", "east"); }
  Voters voters;
};

TEST_F(Polls, AnyTwoDecideAndOneDoesNot) {
  std::uint64_t last = 0;
  for (const std::string& away : voters.names) {
    voters.world.machine(away).power_cut();
    const auto decided = count(voters);
    ASSERT_FALSE(decided.empty());
    EXPECT_GT(decided.front(), std::exchange(last, decided.back()));
    voters.start(away);
  }
  for (const char* away : {"owner", "heir"}) voters.world.machine(away).kill();
  EXPECT_TRUE(count(voters).empty());
}

TEST_F(Polls, AVoterWhoseDiskIsFullStillCounts) {
  voters.world.machine("heir").kill();
  voters.world.machine("third").disk().faults().capacity = 0;
  EXPECT_FALSE(count(voters).empty());
}

TEST_F(Polls, AVoterThatCannotWriteDoesNotCount) {
  voters.world.machine("heir").kill();
  fake::DiskFaults& faults = voters.world.machine("third").disk().faults();
  faults.write_error_chance = 1;
  EXPECT_TRUE(count(voters).empty());
  faults = {};
  EXPECT_FALSE(count(voters).empty());
}

TEST_F(Polls, AVoterCountsUnlessBothOfItsFilesAreDamaged) {
  voters.world.machine("heir").kill();
  for (const auto& damaged :
       std::vector<std::vector<std::string>>{{""}, {".twin"}, {"", ".twin"}}) {
    voters.world.machine("third").kill();
    for (const auto& end : damaged) voters.world.machine("third").disk().flip_bit(kPath + end, 3);
    voters.start("third");
    EXPECT_EQ(count(voters).empty(), damaged.size() == 2);
  }
}

TEST_F(Polls, NobodyVotesOnAShardThatTheConfigLacks) { EXPECT_TRUE(count(voters, "s1").empty()); }

TEST_F(Polls, AnEmptiedThirdIsNotEnrolledWhileTheHeirMayYetWinWithItsVote) {
  voters.world.add_machine("leader", "east");
  voters.world.network().partition("leader", "owner");
  voters.world.network().partition("caller", "heir");
  voters.world.machine("heir").timing().disk = 1s;
  const Counter leader(voters, "leader");
  voters.world.run_until([&] {
    const auto* file = voters.world.machine("third").disk().peek(kPath + std::string(".twin"));
    Bytes content(kKiB, '\0');
    if (file != nullptr) file->read(0, content);
    return content.contains("heir");  // It has the vote.
  });
  ASSERT_TRUE(leader.decided.empty());
  voters.wipe("third");
  EXPECT_TRUE(count(voters).empty());
}

TEST(RivalPolls, NeverDecideTheSameTwiceThoughAVoterLosesItsDisk) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    Voters voters(seed);
    fake::Random& random = voters.world.random();
    voters.world.network().inside_sites().delay = {100us, 10ms};
    const std::vector<std::string> callers{"a", "b", "c"};
    for (const std::string& name : callers) voters.world.add_machine(name, "east");
    std::map<std::string, Counter> counters;
    std::vector<std::uint64_t> decided;
    auto collect = [&](const std::string& name) {
      const auto last = counters.extract(name);
      if (last) std::ranges::copy(last.mapped().decided, std::back_inserter(decided));
    };
    for (int step = 0; step < 40; ++step) {
      const std::string& caller = random.pick(callers);
      const std::string& voter = random.pick(voters.names);
      if (step == 20) voters.wipe(voter);
      if (random.chance(0.1)) {
        voters.world.machine(voter).power_cut();
        voters.start(voter);
      }
      random.chance(0.3) ? voters.world.network().partition(caller, voter)
                         : voters.world.network().heal(caller, voter);
      collect(caller);
      counters.try_emplace(caller, voters, caller);
      voters.world.run_for(random.between(0ms, 60ms));
    }
    std::ranges::for_each(callers, collect);
    std::ranges::sort(decided);
    ASSERT_EQ(std::ranges::adjacent_find(decided), decided.end()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tidemark::notes
