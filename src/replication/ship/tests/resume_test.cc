// Where a new channel goes on, after the source, a copy or a third party has moved.
#include "ship/tests/rig.h"

namespace tidemark::ship {
namespace {

constexpr std::uint64_t kPages = 64;
constexpr std::uint64_t kLastPage = kPages - 1;

class ResumeTest : public testing::Test, public Rig {
 protected:
  ResumeTest() : Rig(kPages) {
    connect(copy);
    catch_up();
    write_pages(kLastPage);
    catch_up();
    commit();
    settle(5s);
  }

  // Page 0 is written twice, and the copy has the second version of it and nothing else.
  void deliver_one_page_of_a_cycle() {
    write_pages(0);
    write_pages(0, 8);
    fall_behind();
    send_batch(kPage);
    acknowledge();
    settle();
    ASSERT_TRUE(copy.progress.has_newest());
  }

  Copy copy = empty_copy();
};

TEST_F(ResumeTest, ACycleIsSentAgainOnceAStandInHasPutOlderRecordsOverIt) {
  deliver_one_page_of_a_cycle();
  settle(5s);
  start();
  stand_in(copy, 1);
  connect(copy);
  catch_up();
}

TEST_F(ResumeTest, ARestartedSourceFinishesACycleBeforeItShipsRecords) {
  deliver_one_page_of_a_cycle();
  start();
  ASSERT_EQ(outbox->limit(), Lsn{copy.progress.exact().lsn()});
  connect(copy);
  send_batch(kPage);
  acknowledge();
  overflow_with(kLastPage);
  catch_up();
}

TEST_F(ResumeTest, ACopyThatWentBackIsSentWhatItLost) {
  const Copy old = copy;
  deliver_one_page_of_a_cycle();
  copy = old;
  connect(copy);
  catch_up();
}

TEST_F(ResumeTest, ACopyWithAHigherCountFromAnotherChannelIsNotTakenToBeAhead) {
  deliver_one_page_of_a_cycle();
  Copy partner = copy;
  for (int page = 0; page < 4; ++page) send_batch(kPage);
  connect(partner);
  send_batch(kPage);
  connect(copy);
  connect(partner);
  catch_up();
}

TEST_F(ResumeTest, AChainThatWasLostDoesNotTakeAnEarlierChannelForItsOwn) {
  deliver_one_page_of_a_cycle();
  drain();
  Copy partner = copy;
  connect(copy);
  for (int cut = 0; cut < 5; ++cut) catch_up();
  lose_chain();
  connect(partner);
  write_pages(0, 8);
  fall_behind();
  send_batch(kPage);
  acknowledge();
  connect(copy);
  catch_up();
}

TEST_F(ResumeTest, AComparisonStartsAgainIfAPowerCutLeftTheVolumesOlderThanItsBase) {
  Copy old = copy;
  write_pages(kLastPage);
  catch_up();
  commit();
  connect(old, true);
  cut_power();
  start();
  ASSERT_LT(outbox->limit(), outbox->summary().base);
  connect(old);
  catch_up();
}

// The page is zero in both the old copy and the source, but not in the partner.
TEST_F(ResumeTest, AComparisonThatFitsOneBatchDoesNotPassForAListOfChanges) {
  Copy old = copy;
  write_pages(0);
  catch_up();
  Copy partner = copy;
  zero_page(0);
  catch_up();
  commit();
  write_pages(20);
  overflow_with(20);
  zero_page(20);
  catch_up();
  commit();
  connect(old);
  catch_up();
  relay_all(old, partner);
  connect(partner);
  catch_up();
}

TEST_F(ResumeTest, ACopyThatIsFurtherInACycleDoesNotHideItsPartnersNewerContent) {
  Copy partner = copy;
  Copy old = copy;
  write_pages(0, 8);
  fall_behind();
  write_pages(20);
  stand_in(copy, 9);
  relay_page(copy, partner, 20);
  connect(partner);
  send_batch(kPage);
  connect(old);
  send_batch(2 * kPage);
  ASSERT_EQ(old.progress.partial().cycle(), partner.progress.partial().cycle());
  relay_all(old, partner);
  connect(partner);
  catch_up();
}

// Copies are swapped, cloned, wiped and written to by others, while the source crashes. Each seed
// has its own few kinds of trouble and its own habits, so that rare combinations get whole runs.
class Shuffle : public Rig {
 public:
  explicit Shuffle(std::uint64_t seed)
      : Rig(kPages, fake::Random(seed).one_of({0, 16, 1024}) * kKiB, seed,
            fake::Random(~seed).one_of({0, 64, 65536}) * kKiB) {
    for (Copy& copy : copies_) copy = empty_copy();
    const std::vector<std::function<void()>> all{
        [this] { start(); },
        [this] { lose_chain(); },
        [this] {
          cut_power(random_.one_of({0.0, 0.0, 0.5}));
          start();
        },
        [this] { stand_in(any_copy(), random_.one_of({1, 3, 30})); },
        [this] { relay_page(any_copy(), any_copy(), any_page()); },
        [this] { relay_all(any_copy(), any_copy()); },
        [this] { any_copy() = any_copy(); },
        [this] { any_copy() = empty_copy(); },
    };
    for (const auto& trouble : all) {
      if (random_.chance(0.5)) troubles_.push_back(trouble);
    }
  }

  void play() {
    connect(copies_.front());
    write_pages(0, random_.one_of({1UL, kPages}));
    catch_up();
    for (Copy& copy : copies_) relay_all(copies_.front(), copy);
    for (int step = 0; step < 80 && !testing::Test::HasFailure(); ++step) {
      if (random_.chance(write_chance_)) change_source();
      ship();
      if (random_.chance(0.4)) continue;
      hang_up();
      while (!troubles_.empty() && random_.chance(0.5)) random_.pick(troubles_)();
    }
    for (Copy& copy : copies_) {
      connect(copy);
      catch_up();
    }
  }

 private:
  Copy& any_copy() { return copies_.at(random_.below(copies_.size())); }
  std::uint64_t any_page() { return random_.below(random_.one_of({2UL, 8UL, kPages})); }

  void change_source() {
    for (int left = random_.one_of({1, 2, 8, 8, 30}); left > 0; --left) {
      random_.chance(zero_chance_) ? zero_page(any_page()) : write_pages(any_page());
      if (random_.chance(0.3)) mark_cut();
    }
    for (int left = random_.one_of({0, 1, 100}); left > 0; --left) mark_cut();
  }

  void ship() {
    if (!feed) connect(any_copy(), random_.chance(0.2));
    const std::uint64_t bytes = random_.one_of({kPage, kPage, kMaxBatchBytes});
    if (feed && random_.chance(drain_chance_)) catch_up();
    for (int left = random_.one_of({0, 1, 2, 5}); left > 0; --left) send_batch(bytes);
    if (random_.chance(0.5)) acknowledge();
    if (random_.chance(commit_chance_)) commit();
    if (random_.chance(0.5)) settle(random_.chance(checkpoint_chance_) ? 3s : 110ms);
  }

  fake::Random& random_ = world.random();
  double write_chance_ = random_.one_of({0.1, 0.4});
  double zero_chance_ = random_.one_of({0.1, 0.7});
  double drain_chance_ = random_.one_of({0.1, 0.4});
  double commit_chance_ = random_.one_of({0.0, 0.1, 0.7});
  double checkpoint_chance_ = random_.one_of({0.0, 0.3});
  std::vector<std::function<void()>> troubles_;
  std::vector<Copy> copies_ = std::vector<Copy>(random_.one_of({1, 2, 2, 3}));
};

TEST(ResumeModel, EveryNamedCutIsRightWhateverBefallsTheCopies) {
  const char* asked = std::getenv("TIDEMARK_RESUME_SEEDS");
  const std::uint64_t seeds = asked != nullptr ? std::stoull(asked) : 80;
  for (std::uint64_t seed = 1; seed <= seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Shuffle(seed).play();
  }
}

}  // namespace
}  // namespace tidemark::ship
