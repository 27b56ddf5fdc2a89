// A site's two copies come to keep the same snapshots, whatever one of them has missed or lost.
#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class Regained : public testing::TestWithParam<std::uint64_t> {
 protected:
  static config::Config some_config() {
    config::Config config = with_history();
    config.source_copies = 2;
    return config;
  }

  void SetUp() override {
    ASSERT_OK(rig.start());
    for (const std::string& name : names) {
      rig.run_up_to(500ms);
      inspect::SnapshotOrder order{name};
      if (rig.world().random().chance(0.3)) order.databases = {"s0"};
      ASSERT_OK(rig.create(order));
    }
  }

  Status await_both_copies() {
    for (int tries = 0; tries < 100; ++tries) {
      rig.run_for(300ms);
      if (std::ranges::all_of(rig.snapshots().snapshots, [](const SnapshotStatus& one) {
            return one.shards_on_one_copy.empty() && one.lacking_shards.empty();
          })) {
        return {};
      }
    }
    return fail("a copy still lacks a snapshot");
  }
  Status replace_disk(const std::string& node) {
    rig.hosts().wipe(node);
    rig.hosts().start(node);
    return await_both_copies();
  }
  Status check_all() {
    for (const std::string& name : names) TRY(rig.check_snapshot(name));
    return {};
  }
  // The bitmap must name every block in which the two differ.
  Status check_changes(const std::string& from, const std::string& to) {
    const SnapshotStatus earlier = rig.snapshots().find(from).value();
    const SnapshotStatus later = rig.snapshots().find(to).value();
    const Bytes before = rig.read(earlier, "west-0", "s0.data").value();
    const Bytes after = rig.read(later, "west-0", "s0.data").value();
    const auto volume = rig.hosts().node("west-0")->open(
        undo::changes_export_name(later.about, earlier.about, "s0.data"));
    TRY(volume);
    for (std::uint64_t at = 0; at < after.size();) {
      const auto runs = rig.wait_for<Result<std::vector<nbd::Run>>>(
          [&](auto done) { (*volume)->bitmap()->status(at, after.size() - at, done); });
      TRY(runs);
      for (const nbd::Run& run : *runs) {
        if (run.is_hole && before.compare(at, run.length, after, at, run.length) != 0) {
          return fail("the bitmap misses a change at {}", at);
        }
        at += run.length;
      }
    }
    return {};
  }
  std::vector<std::string> overlay_files() {
    std::vector<std::string> files = rig.machine("west-0").disk().files();
    std::erase_if(files, [](const std::string& path) { return !path.contains("/regained/"); });
    return files;
  }
  std::uint64_t overlay_bytes() {
    std::uint64_t bytes = 0;
    for (const std::string& path : overlay_files()) {
      if (path.contains("index-")) continue;
      const auto file = rig.machine("west-0").disk().open(path, env::OpenMode::kExisting).value();
      for (std::uint64_t at = 0; const auto data = file->next_data(at).value();) {
        bytes += data->length;
        at = data->offset + data->length;
      }
    }
    return bytes;
  }
  status::Problems problems() { return rig.fresh_status("west").problems; }

  Rig rig{GetParam(), some_config()};
  std::vector<std::string> names{"a", "b", "c"};
};
INSTANTIATE_TEST_SUITE_P(Seeded, Regained, testing::Range<std::uint64_t>(1, 4));

TEST_P(Regained, SnapshotsOutlastTheReplacementOfBothDisksInTurn) {
  for (const char* node : {"west-0", "west-1", "west-0"}) ASSERT_OK(replace_disk(node));
  EXPECT_OK(check_all());
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("snapshot"))));
  rig.run_for(100ms);
  rig.machine("west-1").kill();
  ASSERT_OK(rig.remove("c"));
  ASSERT_OK(rig.remove("b", /*keeps_changes=*/true));
  rig.run_for(1s);
  rig.machine("west-0").power_cut();
  rig.hosts().start("west-0");
  rig.run_for(3s);
  EXPECT_OK(rig.check_snapshot("a"));
  for (const char* name : {"a", "b"}) ASSERT_OK(rig.remove(name));
  rig.run_for(1s);
  EXPECT_THAT(overlay_files(), IsEmpty());
}

TEST_P(Regained, DeletingOneFreesWhatNoOlderOneReads) {
  ASSERT_OK(rig.create({"small", {"s0"}}));
  for (const char* name : {"d", "e", "f", "g"}) {
    rig.run_for(1s);
    ASSERT_OK(rig.create({names.emplace_back(name)}));
  }
  ASSERT_OK(replace_disk("west-0"));
  std::uint64_t most = 0;
  for (const config::Volume& volume : rig.config().shards.at("s0").volumes) most += volume.size;
  const std::uint64_t before = overlay_bytes();
  for (const std::string& name : names) ASSERT_OK(rig.remove(name));
  rig.run_up_to(20ms);
  rig.machine("west-0").power_cut();
  rig.hosts().start("west-0");
  rig.run_for(3s);
  rig.machine("west-1").kill();
  rig.run_for(3s);
  EXPECT_OK(rig.check_snapshot("small"));
  EXPECT_LT(overlay_bytes(), before / 2);
  EXPECT_LE(overlay_bytes(), most);
  EXPECT_GE(rig.snapshots().find("small").value().bytes, overlay_bytes());
}

TEST_P(Regained, CrashesOfEitherCopyOnlyDelayIt) {
  rig.hosts().wipe("west-0");
  rig.hosts().start("west-0");
  for (int round = 0; round < 4; ++round) {
    const auto before = overlay_files();
    rig.world().run_until([&] { return !std::ranges::includes(before, overlay_files()); }, 3s);
    rig.crash(round % 2 == 0 ? "west-0" : "west-1");
  }
  ASSERT_OK(await_both_copies());
  ASSERT_OK(rig.catch_up());
  EXPECT_OK(check_all());
}

TEST_P(Regained, OneThatACopyMissedFitsBetweenItsOwn) {
  rig.machine("west-0").kill();
  rig.run_for(3s);
  ASSERT_OK(rig.create({names.emplace_back("missed")}));
  rig.machine("west-1").kill();
  rig.hosts().start("west-0");
  rig.run_for(6s);
  ASSERT_OK(rig.create({names.emplace_back("later")}));
  rig.hosts().start("west-1");
  ASSERT_OK(await_both_copies());
  EXPECT_OK(check_all());
  EXPECT_OK(check_changes("c", "missed"));
  EXPECT_OK(check_changes("missed", "later"));
}

TEST_P(Regained, OneOutlastsAPromotionThatGoesBackPastItsRegaining) {
  rig.machine("west-0").kill();
  rig.run_for(3s);
  ASSERT_OK(rig.create({names.emplace_back("missed")}));
  rig.machine("west-1").kill();
  rig.hosts().start("west-0");
  rig.run_for(8s);
  const proto::Point point = rig.inspect().points.back();
  rig.run_for(1s);
  rig.hosts().start("west-1");
  ASSERT_OK(await_both_copies());
  ASSERT_OK(rig.reserve(point));
  ASSERT_OK(rig.promote_at(point.cut()));
  ASSERT_OK(rig.read_back("west"));
  EXPECT_OK(check_all());
  EXPECT_THAT(rig.snapshots().find("missed").value().shards_on_one_copy, IsEmpty());
}

TEST_P(Regained, AtASourceToo) {
  fake::Disk& disk = rig.machine("west-0").disk();
  ASSERT_OK(rig.switch_over("west"));
  ASSERT_OK(rig.catch_up());
  rig.machine("west-0").kill();
  for (const char* shard : {"s0", "s1"}) {
    ASSERT_OK(disk.remove(simulator::folder_of(shard) + "/history"));
  }
  rig.hosts().start("west-0");
  rig.traffic().start();
  ASSERT_OK(await_both_copies());
  ASSERT_OK(check_all());
  rig.crash("west-0");
  ASSERT_OK(rig.catch_up());
  ASSERT_OK(rig.switch_over("east"));
  EXPECT_OK(check_all());
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("snapshot"))));
}

TEST_P(Regained, ASourcesStatusWarnsOfWhatALocalCopyLacks) {
  ASSERT_OK(rig.switch_over("west"));
  ASSERT_OK(rig.catch_up());
  rig.machine("west-1").kill();
  fake::Disk& disk = rig.machine("west-1").disk();
  ASSERT_OK(disk.remove(simulator::folder_of("s0") + "/history"));
  auto take_what_is_freed = [&] {
    disk.faults().capacity =
        std::min(disk.faults().capacity, disk.bytes_used() + 9 * rig.config().journal_size / 2);
    return false;
  };
  take_what_is_freed();
  rig.hosts().start("west-1");
  rig.world().run_until(take_what_is_freed, 6s);
  EXPECT_THAT(problems(), Contains(HasSubstr("west-0's disk would end snapshot a")));
  EXPECT_THAT(problems(), Contains(HasSubstr("on west-1, snapshot a is gone")));
  disk.faults() = {};
  ASSERT_OK(await_both_copies());
  rig.run_for(3s);
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("snapshot"))));
}

TEST(RegainedAtASource, NotByACopyThatIsNotFedAndTheStatusSaysSo) {
  Rig rig(1, simulator::Shape{.east_nodes = 1, .shards = 1});
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.create({"kept"}));
  ASSERT_OK(rig.switch_over("west"));
  ASSERT_OK(rig.catch_up());
  rig.run_for(10s);
  EXPECT_THAT(rig.fresh_status("west").problems, Not(Contains(HasSubstr("snapshot"))));
  rig.hosts().wipe("west-1");
  rig.hosts().start("west-1");
  rig.run_for(10s);
  EXPECT_THAT(rig.fresh_status("west").problems, Contains(HasSubstr("would end snapshot kept")));
  ASSERT_OK(rig.switch_over("east"));
  rig.run_for(10s);
  EXPECT_THAT(rig.snapshots().find("kept").value().shards_on_one_copy, IsEmpty());
}

TEST_P(Regained, TheStatusWarnsWhileThereIsNoRoom) {
  ASSERT_OK(rig.catch_up());
  rig.machine("west-0").kill();
  rig.run_for(3s);
  ASSERT_OK(rig.create({"missed"}));
  fake::Disk& disk = rig.machine("west-0").disk();
  disk.faults().capacity = disk.bytes_used() + 9 * rig.config().journal_size / 2;
  rig.hosts().start("west-0");
  rig.run_for(6s);
  EXPECT_THAT(problems(), Contains(HasSubstr("cannot regain missed: the disk has no room")));
  disk.faults() = {};
  ASSERT_OK(await_both_copies());
  EXPECT_OK(rig.check_snapshot("missed"));
}

TEST_P(Regained, ADeletionReachesACopyThatReturns) {
  ASSERT_OK(rig.remove("c"));
  rig.machine("west-1").kill();
  ASSERT_OK(rig.remove("a"));
  rig.run_for(3s);
  ASSERT_OK(rig.create({.name = "c", .needs_a_free_name = true}));
  const auto refused = rig.create({.name = "a", .needs_a_free_name = true});
  EXPECT_THAT(refused ? "" : refused.error().message, HasSubstr("take another name"));
  const SnapshotStatus anew = rig.create({"a"}).value();
  ASSERT_OK(rig.remove("b"));
  rig.traffic().stop();
  for (int more = 0; more < 101; ++more) {
    ASSERT_OK(rig.create({"passing", {"s0"}}));
    ASSERT_OK(rig.remove("passing"));
  }
  rig.hosts().start("west-1");
  ASSERT_OK(await_both_copies());
  rig.machine("west-0").kill();
  EXPECT_EQ(rig.snapshots().snapshots.size(), 2);
  EXPECT_EQ(rig.snapshots().find("a").value().about.id(), anew.about.id());
  EXPECT_OK(rig.check_snapshot("a"));
  rig.run_for(3s);
  EXPECT_OK(rig.create({.name = "b", .needs_a_free_name = true}));
}

}  // namespace
}  // namespace tidemark::history
