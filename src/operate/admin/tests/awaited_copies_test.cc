#include "admin/awaited_copies.h"

#include <gmock/gmock.h>

#include "wire/members.h"
#include "wire/record.h"

namespace tidemark::admin {
namespace {

// Shard "gone" is detached. Its copy on west-0 has cut 7, and west-1 is silent.
auto awaited_if_detached_after(std::optional<std::uint64_t> cut) {
  config::Config config;
  for (const char* name : {"west-0", "west-1"}) config.nodes[name] = {.name = name, .site = "west"};
  config.shards["gone"] = {.name = "gone", .home = {{"west", "west-0"}}};
  status::Answers answers{.highest = wire::first_record("east")};
  wire::add_member(answers.highest, wire::shard_id("other"));
  auto& notes = *answers.highest.mutable_members()->mutable_detached_after();
  if (cut) notes[std::to_underlying(wire::shard_id("gone"))] = *cut;
  proto::NodeStatus& node = answers.nodes["west-0"];
  *node.mutable_record() = answers.highest;
  proto::ShardStatus& copy = *node.add_shards();
  copy.set_name("gone");
  copy.set_phase(proto::ShardStatus::RECEIVING);
  copy.set_image_cut(7);
  wire::Epoch epoch;
  epoch.set_source_site("west");
  *epoch.mutable_members() = answers.highest.members().shards();
  return awaited_copies(config, epoch, answers.highest, answers, {});
}

TEST(AwaitedCopies, ASilentCopyIsPassedOverOnlyIfAnotherIsKnownToHaveTheLastCommit) {
  const auto waits = testing::ElementsAre(testing::Pair("gone", "west-1"));
  EXPECT_THAT(awaited_if_detached_after(7), testing::IsEmpty());
  EXPECT_THAT(awaited_if_detached_after(8), waits);
  EXPECT_THAT(awaited_if_detached_after(std::nullopt), waits);
}

}  // namespace
}  // namespace tidemark::admin
