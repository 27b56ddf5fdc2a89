#include "rejoin/set_aside.h"

#include "simulator/tests/scenario.h"
#include "store/block.h"

namespace tidemark::rejoin {
namespace {

class Filled : public store::Image {
 public:
  explicit Filled(char byte) : byte_(byte) {}
  Status read(VolumeId, std::uint64_t, std::span<char> out) override {
    std::ranges::fill(out, byte_);
    return {};
  }
  Result<std::optional<Extent>> next_data(const Extent& extent) override { return extent; }

 private:
  char byte_;
};

class SetAsideFiles : public testing::Test {
 protected:
  void SetUp() override {
    auto opened = store::Store::open(
        env, {.folder = "/s", .owner = "o", .journal_size = kMiB, .volumes = {{"v", 4 * kKiB}}});
    ASSERT_OK(opened);
    store = std::move(*opened);
    layout.add_volumes()->set_name("v");
    layout.mutable_volumes(0)->add_sizes()->set_bytes(4 * kKiB);
  }
  // Each call is that of a new process.
  Status keep(char byte, std::uint64_t offset, std::uint64_t length) {
    Filled image(byte);
    const Extent extent{volume_id("v"), offset, length};
    return SetAside(env.disk, "/kept", *store, layout, layout).keep(image, {&extent, 1});
  }
  std::shared_ptr<env::File> file(const std::string& name) {
    return env.disk.open("/kept/" + name, env::OpenMode::kExisting).value();
  }
  Bytes start_of(const std::string& name, std::uint64_t most) {
    Bytes bytes(std::min(most, file(name)->size().value()), '\0');
    EXPECT_OK(file(name)->read(0, bytes));
    return bytes;
  }

  simulator::Cluster cluster{1, simulator::kOnePair};
  env::Env env = cluster.console("east").env();
  std::unique_ptr<store::Store> store;
  ship::proto::Layout layout;
};

// set-aside-only-once
TEST_F(SetAsideFiles, AReplayKeepsOnlyWhatIsNotKeptYet) {
  ASSERT_OK(keep('a', 2, 2));
  ASSERT_OK(keep('b', 0, 6));
  EXPECT_EQ(start_of("v.changes", 6), "bbaabb");
  EXPECT_EQ(start_of("v.extents", kKiB), "2 2 data\n0 2 data\n4 2 data\n");
}

TEST_F(SetAsideFiles, ABadBlockIsListedAsLostAndNotAsData) {
  auto files = ChangeFiles::open(env.disk, "/kept", "v", 12 * kKiB);
  ASSERT_OK(files);
  const VolumeId volume = volume_id("v");
  const Bytes data = Bytes(96, 'a') + store::bad_mark({volume, 4096, 4096}) + Bytes(8, 'b');
  ASSERT_OK(files->add({{volume, 4000, data.size()}}, data));
  ASSERT_OK(files->sync());
  EXPECT_EQ(start_of("v.extents", kKiB), "4000 96 data\n4096 4096 lost\n8192 8 data\n");
  EXPECT_EQ(start_of("v.changes", 8200).substr(4000),
            Bytes(96, 'a') + Bytes(4096, '\0') + "bbbbbbbb");
}

TEST_F(SetAsideFiles, AllOfAGrownPartThatThePromotedSiteLacksIsKept) {
  ship::proto::Layout smaller = layout;
  smaller.mutable_volumes(0)->mutable_sizes(0)->set_bytes(kKiB);
  Filled image('a');
  ASSERT_OK(SetAside(env.disk, "/kept", *store, layout, smaller).before_apply(image, {}));
  ASSERT_OK(env.disk.list("/kept"));
  EXPECT_EQ(start_of("v.extents", kKiB), "1024 3072 data\n");
}

TEST_F(SetAsideFiles, ATornLineIsDropped) {
  ASSERT_OK(keep('a', 0, 2));
  ASSERT_OK(file("v.extents")->write(9, "2 4000 da"));
  ASSERT_OK(keep('\0', 0, 4));
  EXPECT_EQ(start_of("v.extents", kKiB), "0 2 data\n2 2 zero\n");
}

}  // namespace
}  // namespace tidemark::rejoin
