// How much old content one batch of the applier may have saved.
#include "backlog/tests/rig.h"
#include "store/store.h"

namespace tidemark::backlog {
namespace {

constexpr std::uint64_t kBytes = 24 * kMiB;

class FullImage final : public store::Image {
 public:
  Status read(VolumeId /*volume*/, std::uint64_t /*offset*/, std::span<char> out) override {
    std::ranges::fill(out, 'x');
    return {};
  }
  Result<std::optional<Extent>> next_data(const Extent& extent) override { return extent; }
};

Summary after_a_closed_cycle_meets(store::RecordKind kind) {
  fake::Disk disk;
  const auto chain = Chain::open(disk, {.folder = "/chain", .save_bytes = kGiB}, Lsn{}).value();
  FullImage image;
  Lsn end{};
  auto apply = [&](store::RecordKind of_kind) {
    std::vector<store::Record> batch;
    for (std::uint64_t offset = 0; offset < kBytes; offset += store::kMaxRecordPayload) {
      end = end + 1;
      batch.push_back(record_ending(end, at(offset, store::kMaxRecordPayload)));
      batch.back().kind = of_kind;
    }
    EXPECT_TRUE(chain->before_apply(image, batch));
  };
  apply(store::RecordKind::kWrite);
  EXPECT_TRUE(chain->close(end, 32));
  apply(kind);
  return chain->summary();
}

TEST(LongBatch, OfOverwritesKeepsTheCuts) {
  const Summary summary = after_a_closed_cycle_meets(store::RecordKind::kWrite);
  EXPECT_EQ(summary.closed.size(), 1);
  EXPECT_EQ(summary.saved_bytes, kBytes);
}

TEST(LongBatch, OfZeroesGivesThemUp) {
  EXPECT_EQ(after_a_closed_cycle_meets(store::RecordKind::kZero).merges, 1);
}

}  // namespace
}  // namespace tidemark::backlog
