#include "nbd/widener.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "nbd/tests/memory_backend.h"

namespace tidemark::nbd {
namespace {

// The export stops the test at any change that is not of whole sectors.
class Widening : public testing::Test {
 protected:
  Callback<Status> counted() {
    return [this](const Status& status) { ++(status ? succeeded_ : failed_); };
  }

  std::shared_ptr<MemoryExport> volume_ = std::make_shared<MemoryExport>(9 * kSectorBytes);
  std::shared_ptr<Widener> widener_ = std::make_shared<Widener>();
  std::shared_ptr<Export> front_ = widener_->in_front_of(volume_);
  int succeeded_ = 0;
  int failed_ = 0;
};

TEST_F(Widening, RequestsThatShareSectorsActInTheirOrderHoweverTheAnswersCome) {
  std::mt19937 random(1);
  Bytes model = volume_->content;
  const std::array fronts{front_, widener_->in_front_of(volume_)};
  volume_->stalled = true;
  constexpr int kRequests = 20'000;
  for (int i = 0; i < kRequests; ++i) {
    const std::uint64_t unit = random() % 3 == 0 ? kSectorBytes : 1;
    const std::uint64_t offset = random() % (model.size() / unit) * unit;
    const std::uint64_t most = std::min(model.size() - offset, i % 2 == 0 ? kSectorBytes : kMiB);
    const std::uint64_t length = (1 + random() % (most / unit)) * unit;
    Export& front = *fronts[random() % 2];
    const auto data = std::make_shared<Bytes>(length, '\0');
    const auto kind = random() % 5;
    if (kind > 1) std::ranges::generate(*data, std::ref(random));
    if (kind == 0) {
      front.read(offset, length, [this, wanted = model.substr(offset, length)](Result<Bytes> got) {
        ++(got == wanted ? succeeded_ : failed_);
      });
    } else if (kind == 1) {
      front.zero(offset, length, false, counted());
    } else if (kind == 2) {
      front.write_lent(offset, *data, false, [this, data](const Status& done) { counted()(done); });
    } else {
      front.write(offset, *data, false, counted());
    }
    if (kind != 0) model.replace(offset, length, *data);
    for (auto& held = volume_->held; !held.empty() && random() % 4 != 0;) {
      std::swap(held[random() % held.size()], held.back());
      Callback<> answer = std::move(held.back());
      held.pop_back();
      answer();
    }
  }
  volume_->end_stall();
  EXPECT_EQ(succeeded_, kRequests);
  EXPECT_TRUE(volume_->content == model);
}

TEST_F(Widening, AnAlignedWriteReadsNothingAndWaitsForNoOtherSector) {
  volume_->stalled = true;
  front_->write(1, "slow", false, counted());
  front_->write(kSectorBytes, Bytes(kSectorBytes, 'a'), false, counted());
  EXPECT_EQ(volume_->calls, 2);
  EXPECT_EQ(volume_->content[kSectorBytes], 'a');
  volume_->end_stall();
}

TEST_F(Widening, AZeroingIsOneChangeUnlessItIsLarge) {
  volume_->content.assign(2 * kMiB, 'x');
  front_->zero(100, 8000, false, counted());
  EXPECT_EQ(volume_->calls, 3) << "two reads and a write";
  front_->zero(99, 2 * kMiB - 100, false, counted());
  EXPECT_EQ(volume_->zero_calls, 1);
  EXPECT_EQ(succeeded_, 2);
  EXPECT_TRUE(volume_->content == Bytes(99, 'x') + Bytes(2 * kMiB - 100, '\0') + "x");
}

TEST_F(Widening, ARowOfAppendsNeedsOneRead) {
  volume_->stalled = true;
  for (std::uint64_t at = 0; at < 100; ++at) front_->write(at, "a", false, counted());
  std::exchange(volume_->held, {}).front()();
  EXPECT_EQ(volume_->content.find('\0'), 100);
  EXPECT_EQ(volume_->calls, 101);
  volume_->end_stall();
}

TEST_F(Widening, ASectorThatCannotBeReadFailsOnlyWhatNeedsItsRest) {
  volume_->stalled = true;
  volume_->failure = Error{"bad block"};
  front_->write(1, "lost", false, counted());
  front_->write(0, Bytes(kSectorBytes, 'a'), false, counted());
  front_->write(0, "b", false, counted());
  volume_->failure.reset();
  volume_->end_stall();
  EXPECT_EQ(failed_, 1);
  EXPECT_EQ(succeeded_, 2);
  EXPECT_TRUE(volume_->content.starts_with("b" + Bytes(kSectorBytes - 1, 'a')));
}

}  // namespace
}  // namespace tidemark::nbd
