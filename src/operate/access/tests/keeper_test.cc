#include "access/keeper.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "access/canvass.h"
#include "access/etcd_desk.h"
#include "access/relayed_etcd.h"
#include "access/revocation_date.h"
#include "fake/world.h"
#include "os/descriptor.h"

namespace tidemark::access {
namespace {

class Group : public testing::TestWithParam<int> {
 protected:
  struct Member {
    Member(env::Env env, const config::Config& config, const std::string& name)
        : keeper(env, config, config.nodes.at(name), gate), desk(env.network, env.etcd) {}
    os::Gate gate;
    Keeper keeper;
    EtcdDesk desk;
  };

  Group() {
    for (const std::string site : {"east", "west"}) {
      config_.sites[site] = {site};
      for (int index = 0; index < 5; ++index) {
        const std::string name = fmt::format("{}-{}", site, index);
        config_.nodes[name] = {.name = name, .site = site, .data_dir = "/data"};
        world_.add_machine(name, site).on_death([this, name] { members_.erase(name); });
      }
    }
    for (const auto& [name, node] : config_.nodes) start(name);
    world_.run_for(1s);
  }

  void start(const std::string& name) {
    members_.try_emplace(name, world_.machine(name).env(), config_, name);
  }

  Canvass::Answers revoke(fake::Machine& by, const std::string& key, const std::string& at) {
    proto::Request request;
    request.mutable_decree()->set_name(key);
    request.mutable_decree()->set_unix_ms(1000);
    EXPECT_TRUE(sign(by.env().network, *request.mutable_decree()));
    std::optional<Canvass::Answers> answers;
    const Canvass canvass(by.env().loop, by.env().network, {at}, request, {.patience = 1min},
                          [&](Canvass::Answers given) { answers = std::move(given); });
    world_.run_until([&] { return answers.has_value(); }, 2min);
    return answers.value_or(Canvass::Answers());
  }

  bool do_all(const std::string& prefix, auto holds) {
    return std::ranges::all_of(members_, [&](const auto& member) {
      return !member.first.starts_with(prefix) || holds(member.second);
    });
  }
  bool do_all_refuse(const std::string& key, const std::string& prefix = "") {
    return do_all(prefix, [&](const Member& one) { return !one.gate.check({.name = key}); });
  }

  fake::World world_{static_cast<std::uint64_t>(GetParam())};
  config::Config config_;
  std::map<std::string, Member> members_;
  fake::Machine& alice_ = world_.add_operator("alice", "east");
};

TEST_P(Group, ARevocationAtOneNodeReachesBothSitesWithinSecondsAndSparesLaterKeys) {
  ASSERT_EQ(revoke(alice_, "bob", "east-3").replies.size(), 1);
  EXPECT_TRUE(world_.run_until([&] { return do_all_refuse("bob"); }, 2s));
  EXPECT_FALSE(members_.at("west-0").gate.check({.name = "bob", .born_unix_ms = 1000}));
  EXPECT_TRUE(members_.at("west-0").gate.check({.name = "bob", .born_unix_ms = 1001}));
}

TEST_P(Group, ANodeThatAllOthersHaveCutOffHearsOfItsRevocationFromEtcd) {
  world_.network().isolate("east-0");
  ASSERT_EQ(revoke(alice_, "east-0", "west-3").replies.size(), 1);
  EXPECT_TRUE(world_.run_until([&] { return do_all_refuse("east-0"); }, 30s));
}

TEST_P(Group, AlsoFromAnEtcdThatWasDownAtFirst) {
  world_.network().isolate("east-0");
  world_.etcd("east").faults().down = true;
  ASSERT_EQ(revoke(alice_, "east-0", "east-3").replies.size(), 1);
  world_.run_for(10s);
  world_.etcd("east").faults() = {};
  members_.at("east-1").gate.note(
      {{.name = "east-0", .role = pki::Role::kNode}, "192.0.2.1", {}, "revoked"});
  EXPECT_TRUE(world_.run_until([&] { return do_all_refuse("east-0"); }, 30s));
}

TEST_P(Group, ARevocationIsDatedByTheNodesClocksAndByTheKeysThatTheyHaveSeen) {
  auto date_by = [&](Nanos wall) {
    proto::Request request;
    request.set_key("bob");
    std::optional<Canvass::Answers> answers;
    const Canvass canvass(alice_.env().loop, alice_.env().network, config_.nodes_of("east"),
                          request, {}, [&](Canvass::Answers given) { answers = std::move(given); });
    world_.run_until([&] { return answers.has_value(); }, 2min);
    return date_revocation(wall, answers.value_or(Canvass::Answers()));
  };
  std::vector<Nanos> clocks;
  for (const std::string& node : config_.nodes_of("east")) {
    clocks.push_back(world_.machine(node).env().clock.wall());
  }
  std::ranges::sort(clocks);
  const Nanos now = clocks[2];
  EXPECT_GE(date_by(now - 2min).unix_ms, now / 1ms);
  EXPECT_EQ(date_by(now + 5s).unix_ms, (now + 5s) / 1ms);
  const RevocationDate early = date_by(now + 2min);
  EXPECT_TRUE(early.is_too_far_ahead);
  EXPECT_LT(early.unix_ms, (now + 5s) / 1ms);

  const std::int64_t birth = (now + 1h) / 1ms;
  world_.run_for(3s);
  ASSERT_TRUE(members_.at("east-4").gate.let_in(
      {.name = "bob", .role = pki::Role::kOperator, .born_unix_ms = birth}, -1));
  EXPECT_EQ(date_by(now).unix_ms, birth);
}

TEST_P(Group, AKeysConnectionEndsWithItsCertificateButANodesDoesNot) {
  for (const pki::Role role : {pki::Role::kOperator, pki::Role::kNode}) {
    std::array<int, 2> pair{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
    const os::Descriptor near(pair[0]);
    const os::Descriptor far(pair[1]);
    auto is_open = [&] {
      char byte = 0;
      return recv(far.get(), &byte, 1, 0) != 0;
    };
    const Nanos end = world_.machine("east-0").env().clock.wall() + 10s;
    const auto pass = members_.at("east-0").gate.let_in(
        {.name = "bob", .role = role, .ends_unix_ms = end / 1ms}, near.get());
    ASSERT_TRUE(pass);
    world_.run_for(9s);
    EXPECT_TRUE(is_open());
    world_.run_for(3s);
    EXPECT_EQ(is_open(), role == pki::Role::kNode);
  }
}

TEST_P(Group, ANodeCannotRevoke) {
  EXPECT_TRUE(revoke(world_.machine("east-0"), "alice", "east-3").replies.empty());
}

TEST_P(Group, AConfirmedRevocationAndTheLogOutlastPowerCutsAndAnOutage) {
  world_.network().partition("east", "west");
  proto::Errand errand;
  errand.set_words("certs revoke bob");
  members_.at("east-1").gate.note(
      {{.name = "alice", .role = pki::Role::kOperator}, "192.0.2.1", errand.SerializeAsString()});
  ASSERT_EQ(revoke(alice_, "bob", "east-1").replies.size(), 1);
  for (int round = 0; round < 30; ++round) {
    const std::string name = fmt::format("east-{}", round == 0 ? 1 : world_.random().below(5));
    world_.machine(name).power_cut();
    world_.run_for(world_.random().below(300) * 1ms);
    world_.machine(name).restart();
    start(name);
  }
  EXPECT_TRUE(world_.run_until([&] { return do_all_refuse("bob", "east"); }, 15s));
  world_.run_for(1s);
  world_.machine("east-1").power_cut();
  world_.network().heal_all();
  EXPECT_TRUE(world_.run_until([&] { return do_all_refuse("bob"); }, 10s));
  world_.run_for(2s);
  EXPECT_TRUE(do_all("", [](const Member& one) { return one.keeper.log().has_key("alice"); }));
}

TEST_P(Group, AStartingNodeKeepsNamedKeysOutUntilItHasAsked) {
  world_.machine("west-2").kill();
  ASSERT_EQ(revoke(alice_, "bob", "east-3").replies.size(), 1);
  world_.run_for(5s);
  world_.machine("west-2").restart();
  start("west-2");
  os::Gate& gate = members_.at("west-2").gate;
  auto lets_in = [&](const std::string& name) {
    return gate.let_in({.name = name, .role = pki::Role::kViewer, .born_unix_ms = 1}, -1)
        .has_value();
  };
  EXPECT_TRUE(world_.run_until([&] { return lets_in("carol") || lets_in("bob"); }, 1s));
  EXPECT_FALSE(lets_in("bob"));
}

TEST_P(Group, ACommandReachesEtcdThroughAnyNodeThatRuns) {
  const auto etcd = relay_etcd(alice_.env().loop, alice_.env().network, config_, "west");
  auto swap = [&](env::Revision expected) {
    std::optional<Result<std::optional<env::Revision>>> outcome;
    etcd->compare_and_swap("key", expected, "value", [&](auto result) { outcome = result; });
    EXPECT_TRUE(world_.run_until([&] { return outcome.has_value(); }, 4s));
    return outcome.value_or(fail("no end"));
  };
  const auto first = swap({});
  ASSERT_TRUE(first && *first);
  EXPECT_EQ(swap({}).value(), std::nullopt);
  for (int index = 0; index < 4; ++index) world_.machine(fmt::format("west-{}", index)).power_cut();
  std::ignore = swap({});
  EXPECT_TRUE(swap(first->value_or(env::Revision{})).value());
  world_.machine("west-4").kill();
  EXPECT_FALSE(swap({}));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Group, testing::Range(1, 6));

proto::Entry entry_at(std::uint64_t id, const std::string& key, Nanos time) {
  proto::Entry entry;
  entry.set_id(id);
  entry.set_key(key);
  entry.set_unix_ms(time / 1ms);
  return entry;
}

TEST(OrderLog, AFloodByOneKeyKeepsItsFirstAndLastOrdersAndAllOfTheOthers) {
  OrderLog log({.of_a_key_in_a_day = 10});
  log.take(entry_at(1000, "alice", 500ms));
  for (int id = 0; id < 1000; ++id) log.take(entry_at(id, "mallory", id * 1ms));
  const auto& entries = log.days().at(0).entries;
  EXPECT_EQ(entries.size(), 11);
  EXPECT_TRUE(entries.contains(0) && entries.contains(999) && entries.contains(1000));
}

TEST(OrderLog, TheOldestDaysGoAndAreNotTakenBack) {
  OrderLog log({.bytes = 200});
  for (int day = 0; day < 100; ++day) log.take(entry_at(day, "alice", day * 24h));
  EXPECT_LT(log.days().size(), 12);
  EXPECT_EQ(log.first_day(), log.days().begin()->first);
  EXPECT_FALSE(log.take(entry_at(0, "alice", 0h)));
}

TEST(OrderLog, NodesAgreeOnAnOrderThatEndsTheNextDayAndFromAnotherAddress) {
  os::Gate::Visit visit{{.name = "alice"}, "192.0.2.1"};
  proto::Errand errand;
  errand.set_id(7);
  errand.set_unix_ms(23h / 1ms);
  visit.errand = errand.SerializeAsString();
  const proto::Entry begun = entry_of(visit, 23h);
  errand.set_outcome("done");
  visit.errand = errand.SerializeAsString();
  visit.host = "198.51.100.1";
  const proto::Entry ended = entry_of(visit, 26h);
  OrderLog one({});
  OrderLog other({});
  for (const auto* entry : {&begun, &ended}) one.take(*entry);
  for (const auto* entry : {&ended, &begun}) other.take(*entry);
  ASSERT_EQ(other.days().size(), 1);
  EXPECT_EQ(one.days().at(0).hash, other.days().at(0).hash);
  EXPECT_EQ(other.days().at(0).entries.at(begun.id()).outcome(), "done");
  EXPECT_EQ(other.days().at(0).entries.at(begun.id()).host(), "192.0.2.1 198.51.100.1");
}

}  // namespace
}  // namespace tidemark::access
