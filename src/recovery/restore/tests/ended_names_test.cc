#include "restore/ended_names.h"

#include "fake/strand.h"
#include "restore/tests/rig.h"
#include "status/coverage.h"

namespace tidemark::restore {
namespace {

std::set<std::string> ended_names(Rig& rig) {
  std::optional<Result<std::set<std::string>>> names;
  read_ended_names(rig.cluster().console("east").env().etcd,
                   [&](auto read) { names = std::move(read); });
  EXPECT_OK(rig.await("the ended names", [&] { return names.has_value(); }));
  return names.value().value();
}

TEST(EndedNames, HoldEachNameThatTheStandbyStillGivesAfterALossyRestore) {
  Rig rig(1, config::Mirrors::kOff);
  ASSERT_OK(rig.cluster().start());
  ASSERT_OK(rig.cluster().catch_up());
  rig.stop_clients();
  rig.lose_disk("east-1");
  rig.begin(true);
  ASSERT_OK(rig.await("the data to cross", [&] {
    return rig.is_busy() && rig.progress().total_bytes != 0 &&
           rig.progress().passed_bytes == rig.progress().total_bytes;
  }));
  fake::strand(rig.cluster().network(), "east-1", "west");
  ASSERT_OK(rig.await_outcome());

  auto present = rig.cluster().desk().look("east").coverage.lives;
  auto of_standby = rig.cluster().desk().look("west").coverage.lives;
  ASSERT_NE(of_standby["s1.data"], present["s1.data"]);
  const std::set<std::string> ended = ended_names(rig);
  for (const auto& [name, shard] : rig.cluster().config().shards) {
    for (const config::Volume& volume : shard.volumes) {
      const std::string& life = of_standby[volume.name];
      EXPECT_EQ(ended.contains(status::export_name(volume.name, life)),
                life != present[volume.name])
          << volume.name;
    }
  }
}

}  // namespace
}  // namespace tidemark::restore
