// Devices with no serial number that agree in the sample, during their first pass.
#include "env/whole_file.h"
#include "store/blocks.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kSize = 8 * kMiB;
constexpr const char* kRefusal = "may not be the device that volume log had";

class Twins : public testing::Test, public Rig {
 protected:
  void SetUp() override {
    for (const std::string path : {"/a", "/b"}) {
      ASSERT_TRUE(env::replace_file(disk, path, Bytes(kSize - path.size(), 'x') + path));
      disk.make_device(path);
    }
    options.volumes = {{"log", kSize, "/a"}, {"data", kSize, "/b"}};
  }
  void swap_names() {
    ASSERT_TRUE(disk.rename("/a", "/c") && disk.rename("/b", "/a") && disk.rename("/c", "/b"));
  }

  const Extent last{kLog, kSize - 2, 2};
};

TEST_F(Twins, AreRefusedUntilTheOperatorVouches) {
  restart();
  swap_names();
  EXPECT_THAT(open_error(), HasSubstr(kRefusal));
  EXPECT_THAT(open_error(), HasSubstr("/shard/trust-volume-log"));
  std::swap(options.volumes[0].path, options.volumes[1].path);
  for (const std::string serial : {"1", "2"}) {  // As after a reboot.
    ASSERT_TRUE(env::replace_file(disk, "/shard/checksums/" + serial + ".attachment", "other"));
  }
  EXPECT_THAT(open_error(), HasSubstr(kRefusal));
  for (const std::string name : {"log", "data"}) {
    ASSERT_TRUE(env::replace_file(disk, "/shard/trust-volume-" + name, ""));
  }
  restart();
  EXPECT_EQ(read(last), "/a");
}

TEST_F(Twins, OfTwoShardsAreRefused) {
  options.folder = "/other";
  options.volumes = {{"data", kSize, "/b"}};
  restart();
  options.folder = "/shard";
  options.volumes = {{"log", kSize, "/a"}};
  restart();
  swap_names();
  EXPECT_THAT(open_error(), HasSubstr(kRefusal));
}

TEST_F(Twins, OneThatTookTheNameOfAnAbsentOneIsRefused) {
  restart();
  ASSERT_TRUE(disk.remove("/a") && disk.rename("/b", "/a"));
  EXPECT_THAT(open_error(), HasSubstr(kRefusal));
}

TEST_F(Twins, OneThatIsNoVolumeIsRefused) {
  options.volumes.pop_back();
  restart();
  swap_names();
  EXPECT_THAT(open_error(), HasSubstr(kRefusal));
}

TEST_F(Twins, NeedNoWordWhileTheyStayAttached) {
  restart();
  restart();
  EXPECT_EQ(read(last), "/a");
}

TEST_F(Twins, NeedNoWordOnceTheyHaveTheirChecksums) {
  restart();
  world.run_for(60s);
  ASSERT_TRUE(disk.remove("/shard/checksums/1.attachment"));
  restart();
  EXPECT_EQ(read(last), "/a");
}

}  // namespace
}  // namespace tidemark::store
