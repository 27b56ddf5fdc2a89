#include "mirror/tail_keeper.h"

#include <list>

#include "mirror/checked_file.h"
#include "mirror/link.h"
#include "simulator/expect.h"
#include "store/tests/rig.h"
#include "takeover/tests/site.h"
#include "wire/pack.h"

namespace tidemark::takeover {
namespace {

std::string tail_file(std::uint64_t id) { return fmt::format("/data/tails/{:x}", id); }

TEST(TailKeeper, RemovesADamagedTailOnceNoKeyNamesIt) {
  Site site(1);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 1;
  // Or the damaged tail could be the only place that has the last sealed record.
  site.traffic().stop();
  ASSERT_OK(site.await("answers", [&] { return site.traffic().is_idle(); }));
  site.machine(host(victim)).kill();
  site.traffic().start(kLightLoad);
  ASSERT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
  const mirror::proto::TailName named = site.key(victim).tails(0);
  fake::Disk& disk = site.machine(named.node()).disk();
  site.machine(named.node()).kill();
  ASSERT_NE(disk.peek(tail_file(named.id())), nullptr);
  disk.flip_bit(tail_file(named.id()), 3);
  ASSERT_OK(mirror::write_file(disk, tail_file(7), "half a tail"));
  ASSERT_OK(mirror::write_file(disk, "/data/tails/7.txt", "not ours"));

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
TEST(TailKeeper, CallsNoSavedTailLostThoughItStartedShortOfDescriptors) {
  Site site(1);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 1;
  site.machine(host(victim)).kill();
  ASSERT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
  const mirror::proto::TailName named = site.key(victim).tails(0);
  fake::Machine& machine = site.machine(named.node());
  machine.kill();
  fake::Machine& spare = site.world().add_machine("spare", machine.site());
  const auto saved = mirror::read_file(machine.disk(), tail_file(named.id()), kMiB * 128);
  ASSERT_OK(saved);
  ASSERT_OK(spare.disk().make_folders("/data/tails"));
  ASSERT_OK(mirror::write_file(spare.disk(), tail_file(named.id()), *saved));

  spare.disk().faults().descriptor_shortage_chance = 1;
  const mirror::TailKeeper keeper(spare.env(), "spare", "/data/tails", {host(site.leader())}, kMiB,
                                  {[] {}, [](const std::string&, const mirror::ShardKey&) {}});
  auto fence = [&] {
    mirror::proto::ToKeeper request;
    request.set_version(mirror::kTailVersion);
    request.mutable_fence()->set_id(named.id());
    mirror::proto::FromKeeper answer;
    const auto channel =
        site.machine(host(site.leader()))
            .env()
            .network.connect(
                "spare", mirror::kKeeperService, {},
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

TEST(TailKeeper, SaysThatATailWithNoRecordIsLostWhenItIsFenced) {
  Site site(1);
  ASSERT_OK(site.start_mirrored());
  env::Network& network = site.machine(host(0)).env().network;
  auto call = [&](mirror::proto::ToKeeper request, env::ChannelEvents events) {
    auto channel = network.connect(host(1), mirror::kKeeperService, {}, std::move(events));
    request.set_version(request.has_open() ? mirror::kLaneVersion : mirror::kTailVersion);
    channel->send(wire::pack(request));
    site.run_for(50ms);
    return channel;
  };
  mirror::proto::ToKeeper request;
  request.mutable_open()->set_id(7);
  bool is_writer_dropped = false;
  const auto writer =
      call(request, {[](const env::Message&) {}, [&](const Error&) { is_writer_dropped = true; }});
  request.mutable_fence()->set_id(7);
  mirror::proto::FromKeeper answer;
  const auto fencer =
      call(request, {[&](const env::Message& reply) { answer.ParseFromString(reply.head); },
                     [](const Error&) {}});
  EXPECT_TRUE(is_writer_dropped);
  EXPECT_TRUE(answer.is_lost());
}

TEST(TailKeeper, HoldsManyTailsOfJustUnderFourMebibytes) {
  store::Rig owner;
  owner.options.journal_size = 16 * kMiB;
  owner.restart();
  const Lsn begin = owner.store->append_note("");
  owner.store->keep_in_memory_from(begin);
  for (int i = 0; i < 60; ++i) owner.store->append_write(store::kLog, 0, Bytes(64 * kKiB, 'm'));
  const mirror::TailKeeper keeper(owner.world.add_machine("keeper", "east").env(), "keeper",
                                  "/data/tails", {"host"}, 64 * kMiB,
                                  {[] {}, [](const std::string&, const mirror::ShardKey&) {}});
  std::set<std::string> complaints;
  int whole_tails = 0;
  auto on_news = [&](const env::Message& message) {
    complaints.insert(wire::unpack<mirror::proto::FromKeeper>(message.head).value().complaint());
  };
  auto on_ack = [&](ByteView ack) {
    if (mirror::from_bytes<mirror::Ack>(ack).end == owner.store->head()) ++whole_tails;
  };
  const env::Env env = owner.machine.env();
  std::list<env::Lane> writers;
  for (std::uint64_t id = 1; id <= 28; ++id) {
    env::Lane& writer = writers.emplace_back(
        env.loop, env.network.connect("keeper", mirror::kKeeperService, {}, {}),
        env::ChannelEvents{on_news, [](const Error&) {}});
    mirror::proto::ToKeeper request;
    request.set_version(mirror::kLaneVersion);
    request.mutable_open()->set_id(id);
    writer.channel().send(wire::pack(request));
    writer.open({.on_answer = on_ack});
    mirror::RunSource source(*owner.store, "secret");
    for (Lsn at = begin; at < owner.store->head();) {
      const mirror::Run run = source.run_from(at).value();
      at = run.end();
      writer.send_frame(source.head_of(&run), run.records);
      owner.world.run_for(10ms);
    }
    request.set_ping(true);
    writer.channel().send(wire::pack(request));
  }
  owner.world.run_for(1s);
  EXPECT_EQ(whole_tails, 28);
  EXPECT_THAT(complaints, testing::ElementsAre(""));
}

}  // namespace
}  // namespace tidemark::takeover
