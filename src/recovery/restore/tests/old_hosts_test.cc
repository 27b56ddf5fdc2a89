// A shard is restored on another machine, while its old one may be alive.
#include <gmock/gmock.h>

#include "restore/tests/rig.h"
#include "simulator/tests/scenario.h"
#include "wire/pack.h"

namespace tidemark::restore {
namespace {

using config::Mirrors;

mirror::ShardKey key_of_s3(Rig& rig) {
  const env::Entry entry = rig.cluster().world().etcd("east").get(mirror::key_of("s3"));
  return wire::unpack<mirror::ShardKey>(entry.value).value_or(mirror::ShardKey{});
}

Status replace_a_host(Rig& rig) {
  TRY(rig.cluster().start());
  rig.run_for(3s);
  rig.stop_clients();
  rig.hosts().replace_machine("east-3");
  rig.lose_disk("east-3");
  rig.run_for(3s);
  return {};
}

// no-layout-from-an-old-disk
TEST(OldHost, TakesNoVolumeAndNoSizeFromTheStandbysImage) {
  Rig rig(1, Mirrors::kOff);
  simulator::Cluster& cluster = rig.cluster();
  ASSERT_OK(cluster.start());
  ASSERT_OK(cluster.catch_up());
  const std::string old = rig.hosts().replace_living_machine("east-3");
  cluster.network().isolate(old);
  cluster.world().etcd("east").faults().unreachable_from.insert(old);
  rig.lose_disk("east-3");
  rig.run_for(3s);
  ASSERT_OK(rig.restore(true));
  config::Config file = cluster.config();
  file.shards.at("s3").volumes.back().size += 64 * kKiB;
  file.shards.at("s3").volumes.push_back({"s3.more", 64 * kKiB, "s3"});
  cluster.edit(file);
  {
    admin::Desk desk = cluster.desk();
    ASSERT_OK(rig.hosts().reload(desk));
  }
  ASSERT_OK(rig.await_equal_sites());
  const Contents served = rig.served().value();

  simulator::cut_power(cluster, "east");
  cluster.network().rejoin(old);
  rig.run_for(10s);
  ASSERT_TRUE(std::ranges::any_of(rig.hosts().node(old)->status({}).shards(), [](const auto& one) {
    return one.problem().contains("the standby knows of writes that it lacks");
  }));
  cluster.machine(old).kill();
  ASSERT_OK(cluster.promote("west"));
  const auto promoted = [&](const std::string& volume) {
    const std::string& home = cluster.config().shards.at("s3").home.at("west");
    return rig.read(rig.hosts().node(home)->open(volume));
  };
  for (const char* volume : {"s3.data", "s3.more"}) {
    EXPECT_TRUE(promoted(volume).value_or("") == served.at(volume)) << volume;
  }
}

// revoke-the-old-run, others-may-object-to-etcd
TEST(OldHost, WithNoSealItAnswersNothingAfterTheRestoreWhomeverItReaches) {
  for (const std::string_view reach : {"peers", "etcd", "standby", "all, and an older etcd"}) {
    SCOPED_TRACE(reach);
    Rig rig(1, Mirrors::kOff);
    ASSERT_OK(rig.cluster().start());
    rig.stop_clients();
    fake::Etcd& etcd = rig.cluster().world().etcd("east");
    const auto volume = rig.open("s3.data").value();
    rig.run_for(2s);
    const auto before = etcd.snapshot();
    const std::string old = rig.hosts().replace_living_machine("east-3");
    rig.cluster().network().isolate(old);
    etcd.faults().unreachable_from.insert(old);
    rig.lose_disk("east-3");
    rig.run_for(3s);
    rig.begin(true);
    ASSERT_TRUE(rig.cluster().world().run_until(
        [&] { return !rig.is_busy() || rig.progress().moved_bytes > 0; }));
    rig.run_for(1ms);
    ASSERT_TRUE(rig.is_busy()) << rig.await_outcome().error().message;

    if (reach.starts_with("all")) etcd.roll_back(before);
    if (reach.contains("etcd")) etcd.faults().unreachable_from.clear();
    if (reach != "etcd") rig.cluster().network().rejoin(old);
    if (reach == "peers") rig.cluster().network().partition(old, "west");
    if (reach == "standby") rig.cluster().network().partition(old, "east");
    const auto answers = std::make_shared<int>(0);
    auto count = [answers](const auto& outcome) { *answers += outcome.has_value() ? 1 : 0; };
    volume->read(0, 4096, count);
    volume->write(4096, "mail", true, count);
    EXPECT_OK(rig.await_outcome());
    rig.run_for(5s);
    EXPECT_EQ(*answers, 0);
  }
}

TEST(OldHost, WithNoSealAndASilentWitnessTheOperatorMustSayThatItIsOff) {
  Rig rig(1, Mirrors::kOff);
  ASSERT_OK(replace_a_host(rig));
  rig.cluster().network().tap([](const fake::Network::Route& route, env::Message& message) {
    if (route.service == "notes" && route.from == "east-operator" && route.to == "east-0")
      message.head.clear();
  });
  const Status refused = rig.restore(true);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("--without-old-host east-3"));
  EXPECT_THAT(refused.error().message, testing::HasSubstr("still reaches east-0."));
  rig.without_old_hosts = {"east-3"};
  ASSERT_OK(rig.restore(true));
  EXPECT_OK(rig.await_equal_sites());
}

TEST(OldHost, ASealNeedsNoWordAndIsTakenFromItsRun) {
  Rig rig(1, Mirrors::kOn);
  ASSERT_OK(replace_a_host(rig));
  const std::uint64_t old_run = key_of_s3(rig).run();
  rig.begin(false);
  ASSERT_TRUE(rig.cluster().world().run_until(
      [&] { return !rig.is_busy() || rig.progress().moved_bytes > 0; }));
  EXPECT_NE(key_of_s3(rig).run(), old_run);
  EXPECT_TRUE(mirror::is_sealed(key_of_s3(rig)));
  EXPECT_OK(rig.await_outcome());
}

// give-way-to-another-run
TEST(OldHost, OneThatWakesDoesNotTakeTheKeyBack) {
  Rig rig(1, Mirrors::kOn);
  ASSERT_OK(rig.cluster().start());
  rig.run_for(3s);
  rig.stop_clients();
  const auto volume = rig.open("s3.data").value();
  rig.cluster().machine("east-3").pause();
  ASSERT_OK(rig.await("the seal", [&] { return mirror::is_sealed(key_of_s3(rig)); }));
  mirror::ShardKey claimed = key_of_s3(rig);
  claimed.set_serial(claimed.serial() + 1);
  claimed.set_run(claimed.run() + 1);
  rig.cluster().world().etcd("east").put(mirror::key_of("s3"), claimed.SerializeAsString());
  rig.cluster().machine("east-3").resume();
  const auto answers = std::make_shared<int>(0);
  auto count = [answers](const auto& outcome) { *answers += outcome.has_value() ? 1 : 0; };
  volume->read(0, 4096, count);
  volume->write(4096, "mail", true, count);
  rig.run_for(10s);
  EXPECT_EQ(*answers, 0);
}

}  // namespace
}  // namespace tidemark::restore
