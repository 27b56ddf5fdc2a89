#include "mirror/keeper.h"

#include "mirror/checked_file.h"
#include "mirror/run.h"
#include "mirror/tests/site.h"
#include "simulator/expect.h"
#include "store/tests/rig.h"
#include "wire/pack.h"

namespace tidemark::mirror {
namespace {

std::string tail_file(std::uint64_t id) { return fmt::format("/data/tails/{:x}", id); }

TEST(Keeper, RemovesADamagedTailOnceNoKeyNamesIt) {
  Site site(1);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 1;
  // Or the damaged tail could be the only place that has the last sealed record.
  site.traffic().stop();
  ASSERT_OK(site.await("answers", [&] { return site.traffic().is_idle(); }));
  site.machine(host(victim)).kill();
  site.traffic().start(kLightLoad);
  ASSERT_OK(site.await_state(victim, Custody::SEALED));
  const proto::TailName named = site.key(victim).tails(0);
  fake::Disk& disk = site.machine(named.node()).disk();
  site.machine(named.node()).kill();
  ASSERT_NE(disk.peek(tail_file(named.id())), nullptr);
  disk.flip_bit(tail_file(named.id()), 3);
  ASSERT_OK(write_file(disk, tail_file(7), "half a tail"));
  ASSERT_OK(write_file(disk, "/data/tails/7.txt", "not ours"));

  site.hosts().start(named.node());
  site.run_for(3s);
  EXPECT_EQ(disk.peek(tail_file(7)), nullptr);
  EXPECT_NE(disk.peek(tail_file(named.id())), nullptr);

  ASSERT_OK(site.recover());
  site.run_for(3s);
  EXPECT_EQ(disk.peek(tail_file(named.id())), nullptr);
  EXPECT_NE(disk.peek("/data/tails/7.txt"), nullptr);
}

// load-the-tails-after-a-shortage
TEST(Keeper, CallsNoSavedTailLostThoughItStartedShortOfDescriptors) {
  Site site(1);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 1;
  site.machine(host(victim)).kill();
  ASSERT_OK(site.await_state(victim, Custody::SEALED));
  const proto::TailName named = site.key(victim).tails(0);
  fake::Machine& machine = site.machine(named.node());
  machine.kill();
  fake::Machine& spare = site.world().add_machine("spare", machine.site());
  const auto saved = read_file(machine.disk(), tail_file(named.id()), kMiB * 128);
  ASSERT_OK(saved);
  ASSERT_OK(spare.disk().make_folders("/data/tails"));
  ASSERT_OK(write_file(spare.disk(), tail_file(named.id()), *saved));

  spare.disk().faults().descriptor_shortage_chance = 1;
  const Keeper keeper(spare.env(), "spare", "/data/tails", {host(site.leader())}, kMiB,
                      {[] {}, [](const std::string&, const Custody&) {}});
  auto fence = [&] {
    proto::ToKeeper request;
    request.set_version(kTailVersion);
    request.mutable_fence()->set_id(named.id());
    proto::FromKeeper answer;
    const auto channel =
        site.machine(host(site.leader()))
            .env()
            .network.connect(
                "spare", kKeeperService, {},
                {[&](const env::Message& reply) { answer.ParseFromString(reply.head); },
                 [](const Error&) {}});
    channel->send(wire::pack(request));
    site.run_for(300ms);
    return answer;
  };
  EXPECT_NE(fence().refusal(), "");
  spare.disk().faults() = {};
  site.run_for(300ms);
  EXPECT_TRUE(fence().has_tail());
}

TEST(Keeper, SaysThatATailWithNoRecordIsLostWhenItIsFenced) {
  Site site(1);
  ASSERT_OK(site.start_mirrored());
  env::Network& network = site.machine(host(0)).env().network;
  auto call = [&](proto::ToKeeper request, env::ChannelEvents events) {
    auto channel = network.connect(host(1), kKeeperService, {}, std::move(events));
    request.set_version(kTailVersion);
    channel->send(wire::pack(request));
    site.run_for(50ms);
    return channel;
  };
  proto::ToKeeper request;
  request.mutable_open()->set_id(7);
  bool is_writer_dropped = false;
  const auto writer =
      call(request, {[](const env::Message&) {}, [&](const Error&) { is_writer_dropped = true; }});
  request.mutable_fence()->set_id(7);
  proto::FromKeeper answer;
  const auto fencer =
      call(request, {[&](const env::Message& reply) { answer.ParseFromString(reply.head); },
                     [](const Error&) {}});
  EXPECT_TRUE(is_writer_dropped);
  EXPECT_TRUE(answer.is_lost());
}

TEST(Keeper, HoldsManyTailsOfJustUnderFourMebibytes) {
  store::Rig owner;
  owner.options.journal_size = 16 * kMiB;
  owner.restart();
  const Lsn begin = owner.store->append_note("");
  owner.store->keep_in_memory_from(begin);
  for (int i = 0; i < 60; ++i) owner.store->append_write(store::kLog, 0, Bytes(64 * kKiB, 'm'));
  const Keeper keeper(owner.world.add_machine("keeper", "east").env(), "keeper", "/data/tails",
                      {"host"}, 64 * kMiB, {[] {}, [](const std::string&, const Custody&) {}});
  std::set<std::string> complaints;
  int whole_tails = 0;
  auto on_ack = [&](const env::Message& message) {
    const auto ack = wire::unpack<proto::FromKeeper>(message.head).value();
    complaints.insert(ack.complaint());
    if (Lsn{ack.end()} == owner.store->head()) ++whole_tails;
  };
  std::vector<std::unique_ptr<env::Channel>> writers;
  for (std::uint64_t id = 1; id <= 28; ++id) {
    env::Channel& writer = *writers.emplace_back(owner.machine.env().network.connect(
        "keeper", kKeeperService, {}, {on_ack, [](const Error&) {}}));
    proto::ToKeeper request;
    request.set_version(kTailVersion);
    request.mutable_open()->set_id(id);
    writer.send(wire::pack(request));
    RunReader reader(*owner.store, "secret");
    for (Lsn at = begin; at < owner.store->head();) {
      *request.mutable_run() = reader.read(at).value();
      at = end_of(request.run());
      Bytes records = std::exchange(*request.mutable_run()->mutable_data(), {});
      writer.send(wire::pack(request, std::move(records)));
      owner.world.run_for(10ms);
    }
  }
  owner.world.run_for(1s);
  EXPECT_EQ(whole_tails, 28);
  EXPECT_THAT(complaints, testing::ElementsAre(""));
}

}  // namespace
}  // namespace tidemark::mirror
