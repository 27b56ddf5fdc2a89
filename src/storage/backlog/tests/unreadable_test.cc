// A cycle that cannot be read is never given up as if it had been.
#include <cerrno>

#include "backlog/tests/rig.h"

namespace tidemark::backlog {
namespace {

class FailingImage final : public store::Image {
 public:
  explicit FailingImage(int code) : error_{"cannot read", code} {}
  Status read(VolumeId /*volume*/, std::uint64_t /*offset*/, std::span<char> /*out*/) override {
    return std::unexpected(error_);
  }
  Result<std::optional<Extent>> next_data(const Extent& /*extent*/) override {
    return std::unexpected(error_);
  }

 private:
  Error error_;
};

using Unreadable = Rig;

TEST_F(Unreadable, EveryErrorOfAVolumeFailsTheReadAndKeepsTheCycle) {
  write(at(0, 100 * kKiB), 'a');
  const Bytes image = close();
  for (int code = 0; code <= EHWPOISON; ++code) {
    FailingImage failing(code);
    ASSERT_FALSE(chain->read(failing, sent.exact, sent.partial, kKiB)) << code;
  }
  send_cycle();
  EXPECT_TRUE(standby_is(image));
}

TEST_F(Unreadable, OldContentThatCannotBeReadCostsOnlyItsCut) {
  write(at(0, 4096), 'a');
  close();
  write(at(0, 4096), 'b');
  disk.faults().read_errors_in = "saves";
  disk.faults().read_error_chance = 1;
  const auto chunk = chain->read(source, sent.exact, sent.partial, kKiB);
  ASSERT_TRUE(chunk && !*chunk);
  const Bytes image = close();
  send_cycle();
  EXPECT_TRUE(standby_is(image));
}

TEST_F(Unreadable, ALogWithABadSectorGivesWayToAnEmptyChain) {
  for (const std::uint64_t offset : {0, 32, 48}) {
    write(at(0, 4096), 'a');
    ASSERT_TRUE(chain->sync());
    disk.faults().read_errors_in = "changes";
    disk.faults().unreadable_offset = offset;
    const auto opened = Chain::open(disk, options, applied);
    ASSERT_TRUE(opened) << offset;
    EXPECT_EQ((*opened)->summary().base, applied);
    disk.faults() = {};
    reopen();
  }
}

}  // namespace
}  // namespace tidemark::backlog
