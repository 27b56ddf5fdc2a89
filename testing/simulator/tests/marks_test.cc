// What the oracle makes of a mark that lands on a good block.
#include "simulator/held_copy.h"
#include "simulator/tests/scenario.h"
#include "store/displaced.h"

namespace tidemark::simulator {
namespace {

constexpr Place kBlock{1, 400 * kKiB, 4 * kKiB};

// The standby has committed a block and then a mark for it, and has applied neither.
class Marks : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    cluster.machine("west-0").timing().background_job = {20s, 20s};
    for (const Place& place : {Place{0, 0, 4 * kKiB}, kBlock}) {
      Bytes noise(place.length, '\0');  // To unpack a batch would take such a job too.
      for (char& byte : noise) byte = static_cast<char>(cluster.world().random().next());
      cluster.traffic().client("east", "s0").write_bytes(place, noise, true);
      cluster.run_for(1s);
    }
    cluster.hosts().wounds().note_rot("east-0", "s0.data", kBlock.offset);
    right = read_held_cut(disk, folder, part,
                          cluster.oracle().name_of_cut(cluster.oracle().committed_cut()))
                .value();
    ASSERT_FALSE(read_applied(disk, folder, part) == right);
    ASSERT_OK(watch.check(1, "west-0", part, right, right));
    marked = with_marks(right, part, {in_image});
  }

  Status check() { return watch.check(1, "west-0", part, marked, right); }
  Status put(const std::string& path, ByteView image) {
    const auto file = disk.open(path, env::OpenMode::kCreate);
    TRY(file);
    return (*file)->write(kBlock.offset, image.substr(in_image, kBlock.length));
  }

  Cluster cluster{1, kOnePair};
  fake::Disk& disk = cluster.machine("west-0").disk();
  const Part& part = cluster.hosts().parts().at("s0");
  const std::string folder = folder_of("s0");
  const std::uint64_t in_image = kOnePair.log_bytes + kBlock.offset;
  MarkWatch watch{cluster.hosts()};
  Image right;
  Image marked;
};

TEST_F(Marks, ABlockThatIsOnlyInTheJournalUnderOneIsNotLost) { EXPECT_OK(check()); }

TEST_F(Marks, ItMustHaveBeenKeptWhenTheMarkIsAppliedAtALaterCommit) {
  ASSERT_OK(put(folder + "/volumes/s0.data", right));
  ASSERT_OK(check());
  ASSERT_OK(put(folder + "/volumes/s0.data", marked));
  EXPECT_FALSE(check());
  ASSERT_OK(disk.make_folders(store::disputed_folder(folder)));
  ASSERT_OK(put(store::displaced_path(folder, "s0.data"), right));
  EXPECT_OK(check());
}

}  // namespace
}  // namespace tidemark::simulator
