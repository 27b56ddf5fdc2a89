// Volume files that change places, are replaced, or are moved on purpose.
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using testing::AllOf;
using testing::HasSubstr;

const std::string kMark = "/shard/trust-volume-one";

class Identity : public StoreTest {
 protected:
  void SetUp() override {
    for (const std::string name : {"one", "two"}) {
      make("/" + name);
      options.volumes.push_back({name, kMiB, "/" + name});
    }
    restart();
    for (const VolumeSpec& spec : options.volumes) write(volume_id(spec.name), 0, spec.name);
    drain();
    restart();
  }
  void make(const std::string& path) { CHECK(disk.open(path, env::OpenMode::kCreate)); }
  void swap(const std::string& one, const std::string& other) {
    CHECK(disk.rename(one, "/aside") && disk.rename(other, one) && disk.rename("/aside", other));
  }
  void replace_by_copy(const std::string& path) {
    make("/copy");
    write_file("/copy", 0, read_file(path, 0, disk.peek(path)->size()));
    CHECK(disk.rename("/copy", path));
  }
  void expect_served() {
    restart();
    for (const VolumeSpec& spec : options.volumes) {
      EXPECT_EQ(read({volume_id(spec.name), 0, spec.name.size()}), spec.name);
    }
  }
};

TEST_F(Identity, SwappedFilesAreRefusedUntilTheyAreSwappedBack) {
  for (const auto& [one, other] :
       {std::pair{"/one", "/two"}, std::pair{"/shard/volumes/log", "/shard/volumes/data"}}) {
    swap(one, other);
    EXPECT_THAT(open_error(), AllOf(HasSubstr(one), HasSubstr("but that holds volume")));
    swap(one, other);
    expect_served();
  }
}

TEST_F(Identity, StrangeFileIsRefusedAndLeftAsItIs) {
  make("/strange");
  write_file("/strange", 0, pattern(1, kMiB));
  swap("/one", "/strange");
  options.volumes[2].size *= 2;
  EXPECT_THAT(open_error(), AllOf(HasSubstr("/one is not the file"), HasSubstr(kMark)));
  EXPECT_EQ(disk.peek("/one")->size(), kMiB);
}

TEST_F(Identity, RenamedFileAndCopiedFolderNeedNoStep) {
  ASSERT_TRUE(disk.rename("/one", "/renamed"));
  options.volumes[2].path = "/renamed";
  for (const std::string& path : disk.files()) {
    if (path.starts_with("/shard/")) replace_by_copy(path);
  }
  expect_served();
}

TEST_F(Identity, ACopyIsKnownByItsChecksums) {
  replace_by_copy("/one");
  expect_served();
}

TEST_F(Identity, ABlankFileIsTakenAndServesNothingStale) {
  machine.restart();
  make("/blank");
  swap("/one", "/blank");
  restart();
  EXPECT_EQ(read({volume_id("one"), 0, 3}).error().code, kBadBlock);
}

TEST_F(Identity, MarkAdmitsOneFileOfOneVolumeAsItIs) {
  machine.restart();
  for (const std::string path : {"/one", "/two"}) {
    write_file(path, 0, "new");
    replace_by_copy(path);
  }
  make(kMark);
  EXPECT_THAT(open_error(), HasSubstr("/two is not the file"));
  make("/shard/trust-volume-two");
  restart();
  EXPECT_EQ(read({volume_id("one"), 0, 3}), "new");
  machine.restart();
  write_file("/one", 0, "odd");
  replace_by_copy("/one");
  EXPECT_THAT(open_error(), HasSubstr("/one is not the file"));
}

TEST_F(Identity, NeedlessMarkExcusesNothingLater) {
  make(kMark);
  ASSERT_TRUE(disk.sync_folder("/shard"));
  restart();
  cut_power();
  write_file("/one", 0, "odd");
  replace_by_copy("/one");
  EXPECT_THAT(open_error(), HasSubstr("/one is not the file"));
}

}  // namespace
}  // namespace tidemark::store
