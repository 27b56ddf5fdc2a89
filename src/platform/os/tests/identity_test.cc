// Devices as sysfs describes them, in a folder of the test's own.
#include "os/identity.h"

#include <gtest/gtest.h>

#include <fstream>

namespace tidemark::os {
namespace {

namespace fs = std::filesystem;

class DeviceIdentity : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(root); }
  void set(const std::string& attribute, const std::string& value) {
    fs::create_directories((root / attribute).parent_path());
    std::ofstream(root / attribute) << value << '\n';
  }
  std::string of(const std::string& device) {
    return identity_of_device(root / device).value_or("(an error)");
  }

  const fs::path root = fs::path(testing::TempDir()) / fmt::format("sysfs-{}", getpid());
};

TEST_F(DeviceIdentity, OutlastsTheKernelsNameForIt) {
  set("sdb/device/wwid", "naa.5000  ");
  set("sdb/sdb2/partition", "2");
  fs::rename(root / "sdb", root / "sdc");
  fs::create_symlink("sdc/sdb2", root / "8:34");
  EXPECT_EQ(of("sdc"), "device/wwid naa.5000");
  EXPECT_EQ(of("8:34"), "partition 2 of device/wwid naa.5000");
}

TEST_F(DeviceIdentity, IsTheMostParticularThatTheDeviceHas) {
  set("nvme0n2/device/serial", "controller");
  set("nvme0n2/wwid", "eui.02");
  EXPECT_EQ(of("nvme0n2"), "wwid eui.02");
  set("dm-0/dm/name", "vg0-log");
  set("dm-0/dm/uuid", "");
  EXPECT_EQ(of("dm-0"), "dm/name vg0-log");
  set("dm-0/dm/uuid", "LVM-1");
  EXPECT_EQ(of("dm-0"), "dm/uuid LVM-1");
}

TEST_F(DeviceIdentity, IsEmptyWithoutASerialNumberAndAnErrorWithoutSysfs) {
  set("vdb/serial", "");
  set("vdb/vdb1/partition", "1");
  EXPECT_EQ(of("vdb"), "");
  EXPECT_EQ(of("vdb/vdb1"), "");
  EXPECT_EQ(of("vdc"), "(an error)");
}

TEST_F(DeviceIdentity, AnAttachmentIsOneDeviceForAsLongAsItStays) {
  set("vdb/diskseq", "7");
  set("vdb/vdb1/partition", "1");
  set("vdb/vdb1/start", "2048");
  const std::string disk = attachment_of_device(root / "vdb");
  EXPECT_TRUE(disk.starts_with("attachment 7 in boot "));
  EXPECT_TRUE(attachment_of_device(root / "vdb/vdb1").ends_with("from sector 2048"));
  set("vdb/diskseq", "8");
  EXPECT_NE(attachment_of_device(root / "vdb"), disk);
  set("vdc/serial", "");
  EXPECT_EQ(attachment_of_device(root / "vdc"), "");
}

}  // namespace
}  // namespace tidemark::os
