#include <gmock/gmock.h>

#include <functional>
#include <set>

#include "env/dialer.h"
#include "fake/world.h"

namespace tidemark::fake {
namespace {

struct End {
  env::ChannelEvents events() {
    return {[this](const env::Message& message) { heard += message.head; },
            [this](const Error&) {
              heard += '.';
              channel.reset();
            }};
  }
  std::unique_ptr<env::Channel> channel;
  std::string heard;  // A full stop for on_close.
};

class SimNetwork : public testing::Test {
 protected:
  void dial(Machine& from, End& client, End& server) {
    b1_.env().network.listen("s", [&server](std::unique_ptr<env::Channel> channel) {
      channel->set_events(server.events());
      server.channel = std::move(channel);
    });
    client.channel = from.env().network.connect("b1", "s", {}, client.events());
  }
  void open() {
    dial(a1_, client_, server_);
    world_.run_for(1s);
  }
  std::string heard_after(Nanos time) {
    world_.run_for(time);
    return client_.heard + "|" + server_.heard;
  }

  World world_;
  Network& network_ = world_.network();
  Machine& a1_ = world_.add_machine("a1", "a");
  Machine& b1_ = world_.add_machine("b1", "b");
  End client_;
  End server_;
};

TEST_F(SimNetwork, KeepsOrderThroughStallsAndNamesThePeer) {
  network_.between_sites().stall_chance = 0.3;
  dial(world_.add_operator("ann", "a"), client_, server_);
  for (const char letter : std::string("abcdefghij")) client_.channel->send({{letter}});
  EXPECT_EQ(heard_after(60s), "|abcdefghij");
  EXPECT_EQ(server_.channel->peer().name, "ann");
  EXPECT_TRUE(server_.channel->peer().is_operator);
  EXPECT_FALSE(client_.channel->peer().is_operator);
}

TEST_F(SimNetwork, AShortPartitionOnlyDelays) {
  open();
  network_.partition("a", "b");
  client_.channel->send({"x"});
  EXPECT_EQ(heard_after(1s), "|");
  EXPECT_GT(client_.channel->queued_bytes(), 0);
  network_.heal("a", "b");
  EXPECT_EQ(heard_after(10s), "|x");
}

TEST_F(SimNetwork, AOneWayPartitionClosesTheDeafEndFirst) {
  open();
  network_.block("a1", "b1");
  server_.channel->send({"x"});
  EXPECT_EQ(heard_after(1400ms), "x|");
  EXPECT_EQ(heard_after(700ms), "x.|.");
}

TEST_F(SimNetwork, AKillIsHeardAtOnce) {
  open();
  b1_.kill();
  EXPECT_EQ(heard_after(20ms), ".|");
  dial(a1_, client_, server_);
  EXPECT_EQ(heard_after(50ms), "..|");
}

TEST_F(SimNetwork, APowerCutIsSilent) {
  open();
  b1_.power_cut();
  EXPECT_EQ(heard_after(1400ms), "|");
  EXPECT_EQ(heard_after(600ms), ".|");
}

TEST_F(SimNetwork, APausedPeerIsSilentAndCatchesUpLater) {
  open();
  b1_.pause();
  client_.channel->send({"x"});
  EXPECT_EQ(heard_after(3s), ".|");
  b1_.resume();
  EXPECT_EQ(heard_after(1s), ".|x.");
}

TEST_F(SimNetwork, AResetClosesBothEnds) {
  open();
  client_.channel->send({"x"});
  network_.reset("a1");
  EXPECT_EQ(heard_after(20ms), ".|.");
}

TEST_F(SimNetwork, CallersOfNobodyAreClosed) {
  client_.channel = a1_.env().network.connect("b1", "none", {}, client_.events());
  server_.channel = a1_.env().network.connect("none", "s", {}, server_.events());
  EXPECT_EQ(heard_after(100ms), ".|.");
}

TEST_F(SimNetwork, ChannelsShareTheLinkFairly) {
  network_.between_sites().bytes_per_second = kMiB;
  open();
  End small_client;
  End small_server;
  dial(world_.add_machine("a2", "a"), small_client, small_server);
  client_.channel->send({"x", Bytes(2 * kMiB, 0)});
  small_client.channel->send({"y", Bytes(kMiB / 2, 0)});
  world_.run_for(900ms);
  EXPECT_EQ(small_server.heard, "");
  world_.run_for(200ms);
  EXPECT_EQ(small_server.heard, "y");
  EXPECT_EQ(heard_after(1300ms), "|");
  EXPECT_EQ(heard_after(200ms), "|x");
  EXPECT_NEAR(network_.bytes_sent("a", "b"), 2.5 * kMiB, 100);
}

// Sends numbers to the next machine 40 times a second, and saves those that it gets.
class Counter {
 public:
  Counter(env::Env env, const std::string& next)
      : env_(env),
        worker_(env.loop.worker("disk", env::Priority::kUrgent)),
        file_(env.disk.open("/f", env::OpenMode::kCreate).value()),
        dialer_(env, "s", {}, {[this] { sent_ = 0; }, [](const env::Message&) {}}),
        timer_(env.loop.timer([this] { tick(); })) {
    env.network.listen("s", [this](std::unique_ptr<env::Channel> channel) {
      channel->set_events({[this, expected = 0](const env::Message& message) mutable {
        EXPECT_EQ(message.head, std::to_string(expected++));
        save(message.body);
      }});
      caller_ = std::move(channel);
    });
    dialer_.aim_at(next);
    tick();
  }
  int saved() const { return saved_; }

 private:
  void tick() {
    dialer_.send({std::to_string(sent_++), Bytes(4096, 'x')});
    env_.etcd.get("k", [](const auto&) {});
    timer_->set(25ms);
  }
  void save(const Bytes& data) {
    worker_->compute([this, data] { return file_->write(0, data) && file_->sync(); },
                     [this](bool ok) { saved_ += ok ? 1 : 0; });
  }

  env::Env env_;
  int sent_ = 0;
  int saved_ = 0;
  std::unique_ptr<env::Worker> worker_;
  std::shared_ptr<env::File> file_;
  env::Dialer dialer_;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Channel> caller_;
};

// Thirty seconds of six machines under faults, after which every one must get numbers again.
std::uint64_t run_ring(std::uint64_t seed) {
  World world(seed);
  Network& network = world.network();
  network.between_sites() = {.delay = {10ms, 20ms}, .stall_chance = 0.01, .bytes_per_second = kMiB};
  const std::vector<std::string> names{"a1", "a2", "a3", "b1", "b2", "b3"};
  std::vector<std::unique_ptr<Counter>> counters(names.size());
  for (std::size_t index = 0; index < names.size(); ++index) {
    Machine& machine = world.add_machine(names[index], names[index].substr(0, 1));
    const auto start = [&, index] {
      machine.restart();
      counters[index] = std::make_unique<Counter>(machine.env(), names[(index + 1) % names.size()]);
    };
    start();
    machine.on_death([&, index, start] {
      counters[index].reset();
      world.after(world.random().between(0s, 1s), start);
    });
  }
  while (world.now() < 20s) {
    const std::string& name = world.random().pick(names);
    Machine& machine = world.machine(name);
    const std::vector<std::function<void()>> faults{
        [&] { machine.kill(); },
        [&] { machine.power_cut(); },
        [&] { machine.pause(); },
        [&] { machine.resume(); },
        [&] { network.isolate(name); },
        [&] { network.block("a", "b"); },
        [&] { network.reset(name); },
        [&] { network.heal_all(); },
        [&] {
          if (machine.is_running()) machine.disk().crash_after(3, Crash::kPowerCut);
        },
    };
    world.random().pick(faults)();
    world.run_for(world.random().between(0s, 1s));
  }
  network.heal_all();
  for (const std::string& name : names) world.machine(name).resume();
  world.run_for(10s);
  for (const auto& counter : counters) {
    const int before = counter ? counter->saved() : 0;
    EXPECT_TRUE(world.run_until([&] { return counter && counter->saved() > before; }, 10s)) << seed;
  }
  return world.trace_hash();
}

TEST(SimWorld, ASeedReplaysExactlyAndChannelsDeliverAPrefix) {
  std::set<std::uint64_t> hashes;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    const std::uint64_t hash = run_ring(seed);
    EXPECT_EQ(run_ring(seed), hash);
    hashes.insert(hash);
  }
  EXPECT_EQ(hashes.size(), 50);
}

}  // namespace
}  // namespace tidemark::fake
