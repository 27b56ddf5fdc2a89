#include "wire/caller.h"

#include <gmock/gmock.h>

#include <optional>
#include <vector>

#include "fake/world.h"
#include "wire/callers.h"

namespace tidemark::wire {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

// Both request and reply, as an epoch with other names for three of its fields.
struct Note {
  bool ParseFromString(const Bytes& bytes) { return fields.ParseFromString(bytes); }
  Bytes SerializeAsString() const { return fields.SerializeAsString(); }
  std::uint64_t id() const { return fields.number(); }
  void set_id(std::uint64_t id) { fields.set_number(id); }
  std::uint64_t version() const { return fields.ballot(); }
  void set_version(std::uint32_t version) { fields.set_ballot(version); }
  const std::string& refusal() const { return fields.promoted_by(); }
  void set_refusal(const std::string& refusal) { fields.set_promoted_by(refusal); }
  Epoch fields;
};
using NoteCaller = Caller<Note, Note>;

class Calling : public testing::Test {
 protected:
  Calling() {
    service.emplace(world.add_machine("node", "east").env().network, "notes",
                    Callers<Note>::Events{[](const env::Peer&) { return true; },
                                          [this](CallerId from, Note request, const Bytes&) {
                                            id = from;
                                            requests.push_back(std::move(request));
                                          }});
    caller.emplace(world.add_operator("operator", "east").env(),
                   NoteCaller::Callee{"shard", "node", "notes", 7});
  }

  void ask(const std::string& name) {
    caller->ask({}, {}, [this, name](const Result<NoteCaller::Answer>& answer) {
      heard.push_back(name + ": " + (answer ? answer->body : answer.error().message));
      if (name == "last") caller.reset();
    });
  }

  fake::World world;
  std::optional<Callers<Note>> service;
  std::optional<NoteCaller> caller;
  CallerId id{};
  std::vector<Note> requests;
  std::vector<std::string> heard;
};

TEST_F(Calling, EachReplyGoesOnceToItsOwnRequest) {
  ask("a");
  ask("b");
  world.run_for(1s);
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(requests[0].version(), 7);
  requests[0].set_refusal("no");
  for (const int index : {1, 1, 0}) service->send(id, pack(requests[index], "yes"));
  world.run_for(1s);
  EXPECT_THAT(heard, ElementsAre("b: yes", "a: shard on node: no"));
}

TEST_F(Calling, AClosedChannelFailsOpenRequestsAndLaterOnes) {
  ask("a");
  ask("b");
  world.run_for(1s);
  service->drop(id);
  world.run_for(1s);
  ask("c");
  EXPECT_EQ(heard.size(), 2);
  world.run_for(1s);
  EXPECT_THAT(heard, ElementsAre(StartsWith("a: shard on node: "), StartsWith("b: shard on node: "),
                                 StartsWith("c: shard on node: ")));
  EXPECT_EQ(requests.size(), 2);
}

TEST_F(Calling, ACallerThatAsksOnWithTooMuchUnreadIsDropped) {
  ask("a");
  world.run_for(1s);
  world.network().block("node", "operator");
  const auto ask_behind = [this](std::uint64_t more_unread) {
    service->send(id, {.body = Bytes(more_unread, 'x')});
    ask("more");
    world.run_for(100ms);
  };
  ask_behind(60 * kMiB);
  EXPECT_TRUE(service->has(id));
  ask_behind(8 * kMiB);
  EXPECT_FALSE(service->has(id));
  EXPECT_EQ(requests.size(), 2);
}

TEST_F(Calling, AReplyThatCannotBeParsedEndsTheWait) {
  ask("a");
  world.run_for(1s);
  service->send(id, {.head = "\xff"});
  world.run_for(1s);
  EXPECT_THAT(heard, ElementsAre("a: shard on node: its reply cannot be parsed"));
}

TEST_F(Calling, ACallerThatIsDestroyedTellsNobodyElse) {
  ask("last");
  ask("b");
  world.run_for(1s);
  service->drop(id);
  world.run_for(1s);
  EXPECT_THAT(heard, ElementsAre(StartsWith("last: ")));
}

}  // namespace
}  // namespace tidemark::wire
