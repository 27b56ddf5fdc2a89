// Commands that stall, and go on when what they had decided on is no longer so.
#include "env/wrapped_etcd.h"
#include "simulator/tests/scenario.h"
#include "site/continuity.h"
#include "wire/etcd_stall.h"

namespace tidemark::simulator {
namespace {

using testing::HasSubstr;

// Passes calls on to etcd, but stalls the first read, or the first swap, once it is armed.
class StallingEtcd : public env::WrappedEtcd {
 public:
  explicit StallingEtcd(env::Env env) : WrappedEtcd(env.etcd), env_(env) {}

  env::Env env() { return {env_.clock, env_.loop, env_.disk, env_.network, *this, env_.log}; }
  bool is_stalled() const { return static_cast<bool>(wake_); }
  void wake() { std::exchange(wake_, {})(); }

  bool stalls_a_read = false;
  bool stalls_a_swap = false;
  int failing_reads = 0;
  int reads_before_the_stall = 0;

  void get(const std::string& key, Callback<Result<env::Entry>> done) override {
    if (key == site::kContinuityKey) return env_.etcd.get(key, std::move(done));
    if (failing_reads-- > 0) return done(fail("no answer"));
    if (reads_before_the_stall-- > 0) return env_.etcd.get(key, std::move(done));
    pass(stalls_a_read,
         [this, key, done = std::move(done)]() mutable { env_.etcd.get(key, std::move(done)); });
  }
  void get_latest(const std::string& key, Callback<Result<env::Entry>> done) override {
    get(key, std::move(done));
  }
  void compare_and_swap(const std::string& key, env::Revision expected, Bytes value,
                        Callback<Result<std::optional<env::Revision>>> done) override {
    pass(stalls_a_swap,
         [this, key, expected, value = std::move(value), done = std::move(done)]() mutable {
           env_.etcd.compare_and_swap(key, expected, value, std::move(done));
         });
  }

 private:
  void pass(bool& stalls, Callback<> call) {
    if (!std::exchange(stalls, false)) return call();
    wake_ = std::move(call);
  }

  env::Env env_;
  Callback<> wake_;
};

class StalledSwitchover : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    cluster.oracle().expect_handover(true);
  }

  admin::Switchover make(StallingEtcd& etcd, const std::string& site,
                         decltype(admin::Switchover::Events::stop_engines) stop_engines = {}) {
    return {etcd.env(),
            cluster.config(),
            site,
            "the test",
            {[](const std::string&) {}, [this](Status status) { outcome = std::move(status); },
             std::move(stop_engines)}};
  }
  Status await_stall(StallingEtcd& etcd) {
    return cluster.await("the stall", [&] { return etcd.is_stalled(); });
  }
  std::string error_after_waking(StallingEtcd& etcd) {
    etcd.wake();
    return await_error();
  }
  std::string await_error() {
    EXPECT_OK(cluster.await("its end", [&] { return outcome.has_value(); }));
    return !outcome || *outcome ? "" : outcome->error().message;
  }

  Cluster cluster{1, kTwoShards};
  StallingEtcd east{cluster.console("east").env()};
  StallingEtcd west{cluster.console("west").env()};
  std::optional<Status> outcome;
};

TEST_F(StalledSwitchover, DoesNotPromoteAfterItWasCancelled) {
  west.stalls_a_swap = true;
  admin::Switchover stalled = make(west, "west");
  stalled.run();
  ASSERT_OK(await_stall(west));
  cluster.console("west").begin_switchover(true);
  ASSERT_OK(cluster.await_command("west"));
  ASSERT_OK(cluster.read_back("east"));
  cluster.run_for(500ms);

  EXPECT_THAT(error_after_waking(west), HasSubstr("was cancelled"));
  EXPECT_EQ(cluster.oracle().epoch().number(), 1);
  EXPECT_OK(cluster.switch_over("west"));
}

TEST_F(StalledSwitchover, StopsNoWritesUnlessItCouldNoticeACancellation) {
  west.failing_reads = wire::kEtcdTries;
  admin::Switchover blind = make(west, "west");
  blind.run();
  EXPECT_THAT(await_error(), HasSubstr("nothing was changed"));
  EXPECT_TRUE(cluster.fresh_status("east").is_serving);
}

TEST_F(StalledSwitchover, IsCancelledWhileItWaitsForABacklogAndStopsNoEngine) {
  cluster.network().between_sites().bytes_per_second = 100 * kKiB;
  cluster.traffic().burst(cluster.traffic().client("east", "s0"), 8 * kMiB);
  cluster.run_for(4s);
  admin::Switchover waiting = make(west, "west", [](const auto&, Callback<Status> done) {
    ADD_FAILURE() << "it stopped the engines";
    done({});
  });
  waiting.run();
  cluster.run_for(2s);
  ASSERT_FALSE(outcome);
  cluster.console("west").begin_switchover(true);
  ASSERT_OK(cluster.await_command("west"));
  cluster.network().between_sites().bytes_per_second = 100 * kMiB;
  EXPECT_THAT(await_error(), HasSubstr("was cancelled"));
}

TEST_F(StalledSwitchover, IsCancelledWhileTheEnginesStop) {
  Callback<Status> stopped;
  admin::Switchover slow = make(west, "west", [&](const auto&, Callback<Status> done) {
    stopped ? done({}) : void(stopped = std::move(done));
  });
  slow.run();
  ASSERT_OK(cluster.await("the engines", [&] { return static_cast<bool>(stopped); }));
  cluster.console("west").begin_switchover(true);
  ASSERT_OK(cluster.await_command("west"));
  stopped({});
  EXPECT_THAT(await_error(), HasSubstr("was cancelled"));
  EXPECT_EQ(cluster.oracle().epoch().number(), 1);
  EXPECT_TRUE(cluster.fresh_status("east").is_serving);
}

TEST_F(StalledSwitchover, ThatFinishesAnInterruptedOneStopsTheEnginesAgain) {
  admin::proto::Request order;
  order.set_quiesce(true);
  ASSERT_OK(cluster.desk().order("east", order));
  admin::Switchover second =
      make(west, "west", [](const auto&, Callback<Status> done) { done(fail("still mounted")); });
  second.run();
  EXPECT_THAT(await_error(), HasSubstr("still mounted"));
  EXPECT_EQ(cluster.oracle().epoch().number(), 1);
}

TEST_F(StalledSwitchover, ThatHadNothingToDoBeginsNoLaterEpoch) {
  east.stalls_a_read = true;
  admin::Switchover stalled = make(east, "east");
  stalled.run();
  ASSERT_OK(await_stall(east));
  ASSERT_OK(cluster.switch_over("west"));

  EXPECT_THAT(error_after_waking(east), HasSubstr("have changed roles"));
  EXPECT_EQ(cluster.oracle().epoch().number(), 2);
}

TEST_F(StalledSwitchover, DoesNotPromoteOverWritesThatAnotherRunHasStoppedAgain) {
  west.stalls_a_swap = true;
  admin::Switchover stalled = make(west, "west");
  stalled.run();
  ASSERT_OK(await_stall(west));
  // As a cancellation does that cannot reach etcd.
  admin::proto::Request order;
  order.set_quiesce(false);
  ASSERT_OK(cluster.desk().order("east", order));
  ASSERT_OK(cluster.read_back("east"));
  cluster.run_for(12s);
  order.set_quiesce(true);
  ASSERT_OK(cluster.desk().order("east", order));

  EXPECT_THAT(error_after_waking(west), HasSubstr("has taken no write since"));
  EXPECT_EQ(cluster.oracle().epoch().number(), 1);
  EXPECT_TRUE(cluster.fresh_status("east").is_serving);
}

// obey-only-as-planned
TEST_F(StalledSwitchover, IsNotUndercutByACancellationThatBeganBeforeIt) {
  StallingEtcd slow{cluster.console("west").env()};
  slow.stalls_a_read = true;
  slow.reads_before_the_stall = 2;  // So it has moved both keys.
  admin::Switchover cancellation = make(slow, "west");
  cancellation.cancel();
  ASSERT_OK(await_stall(slow));
  west.stalls_a_swap = true;
  admin::Switchover later = make(west, "west");
  later.run();
  ASSERT_OK(await_stall(west));

  EXPECT_THAT(error_after_waking(slow), HasSubstr("another switchover"));
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.fresh_status("east").is_quiesced);
  outcome.reset();
  EXPECT_EQ(error_after_waking(west), "");
  EXPECT_OK(cluster.read_back("west"));
}

TEST_F(StalledSwitchover, StopsNoWritesOfALaterEpoch) {
  Callback<Status> stopped;
  admin::Switchover slow = make(west, "west", [&](const auto&, Callback<Status> done) {
    stopped ? done({}) : void(stopped = std::move(done));
  });
  slow.run();
  ASSERT_OK(cluster.await("the engines", [&] { return static_cast<bool>(stopped); }));
  ASSERT_OK(cluster.switch_over("west"));
  ASSERT_OK(cluster.switch_over("east"));
  stopped({});
  EXPECT_THAT(await_error(), HasSubstr("have changed roles"));
  EXPECT_EQ(cluster.oracle().epoch().number(), 3);
  EXPECT_TRUE(cluster.fresh_status("east").is_serving);
}

TEST_F(StalledSwitchover, StopsNothingUnlessEverySourceNodeCouldStartAgain) {
  cluster.world().etcd("east").faults().unreachable_from = {"east-1"};
  admin::Switchover blocked = make(west, "west", [](const auto&, Callback<Status> done) {
    ADD_FAILURE() << "it stopped the engines";
    done({});
  });
  blocked.run();
  EXPECT_THAT(await_error(), HasSubstr("etcd takes no write"));
  EXPECT_TRUE(cluster.fresh_status("east").is_serving);
}

TEST_F(StalledSwitchover, ACancellationNamesAShardThatCannotStart) {
  admin::proto::Request order;
  order.set_quiesce(true);
  ASSERT_OK(cluster.desk().order("east", order));
  cut_power(cluster, "west");
  cut_power(cluster, "east");
  for (const char* node : {"east-0", "east-1"}) cluster.hosts().start(node);
  cluster.run_for(3s);
  admin::Switchover cancellation = make(west, "west");
  cancellation.cancel();
  EXPECT_THAT(await_error(), HasSubstr("tidemark confirm"));
}

TEST_F(StalledSwitchover, WhosePromotionFailsLeavesNoWritesStopped) {
  int stops = 0;
  admin::Switchover failing = make(west, "west", [&](const auto&, Callback<Status> done) {
    if (++stops == 2) west.failing_reads = 4;  // As many as a promotion tries.
    done({});
  });
  failing.run();
  EXPECT_THAT(await_error(), HasSubstr("the etcd of site west does not answer"));
  EXPECT_TRUE(cluster.fresh_status("east").is_serving);
  EXPECT_OK(cluster.switch_over("west"));
}

TEST_F(StalledSwitchover, HoldsUpNoReloadThatBeganBeforeIt) {
  config::Config file = cluster.config();
  file.nodes.at("east-0").rack = file.nodes.at("west-0").rack = "a";
  file.nodes.at("east-1").rack = file.nodes.at("west-1").rack = "b";
  cluster.edit(file);
  auto stop_writes = [&](const std::string& line) {
    if (!line.ends_with("to site west.")) return;
    admin::proto::Request order;
    order.set_quiesce(true);
    EXPECT_OK(cluster.desk().order("east", order));
  };
  admin::Desk desk(cluster.console("east").env(), cluster.config(), await_in(cluster.world()),
                   stop_writes);
  EXPECT_OK(cluster.hosts().reload(desk));
  EXPECT_TRUE(cluster.fresh_status("east").is_quiesced);
}

}  // namespace
}  // namespace tidemark::simulator
