#include "source/copier.h"

#include <gtest/gtest.h>

#include "fake/world.h"
#include "simulator/image.h"
#include "store/block.h"

namespace tidemark::source {
namespace {

constexpr std::uint64_t kSize = kMiB;
constexpr VolumeId kVolume{7};

// Slow, like a shard whose journal is full. Its second half starts as a hole.
class SlowVolume : public nbd::Export {
 public:
  explicit SlowVolume(fake::World& world)
      : content(simulator::fresh_bytes(world.random(), kSize / 2) + Bytes(kSize / 2, '\0')),
        world_(world) {}

  std::uint64_t size() const override { return kSize; }
  bool read_only() const override { return false; }
  void read(std::uint64_t offset, std::uint32_t length, Callback<Result<Bytes>> done) override {
    if (offset < lost_bytes) {
      auto give_up = [done = std::move(done)]() mutable {
        done(std::unexpected(Error{"lost", store::kBadBlock}));
      };
      return mending_time == 0ns ? give_up() : world_.after(mending_time, std::move(give_up));
    }
    world_.after(3ms, [data = content.substr(offset, length), done = std::move(done)]() mutable {
      done(data);
    });
  }
  void write(std::uint64_t offset, ByteView data, bool, Callback<Status> done) override {
    if (offset == fails_once_at) {
      fails_once_at.reset();
      return world_.after(write_time, [done = std::move(done)]() mutable {
        done(std::unexpected(Error{"refused", EINVAL}));
      });
    }
    // The extra nanoseconds keep the writes in order.
    world_.after(write_time + Nanos(++writes_),
                 [this, offset, copy = Bytes(data), done = std::move(done)]() mutable {
                   content.replace(offset, copy.size(), copy);
                   standby.replace(offset, copy.size(), copy);
                   done({});
                 });
  }
  void zero(std::uint64_t offset, std::uint64_t length, bool fua, Callback<Status> done) override {
    write(offset, Bytes(length, '\0'), fua, std::move(done));
  }
  void flush(Callback<Status> done) override { done({}); }
  void block_status(std::uint64_t offset, std::uint64_t length,
                    Callback<Result<std::vector<nbd::Run>>> done) override {
    const std::uint64_t zeroes =
        std::min<std::uint64_t>(content.find_first_not_of('\0', offset) - offset, length);
    const nbd::Run run = zeroes >= 512 ? nbd::Run{zeroes, true} : nbd::Run{length, false};
    world_.after(1ms, [run, done = std::move(done)]() mutable { done(std::vector{run}); });
  }

  std::uint64_t lost_bytes = 0;  // The first ones count as lost, whatever they hold.
  Nanos mending_time{};
  Nanos write_time = 2ms;
  std::optional<std::uint64_t> fails_once_at;
  Bytes content;
  Bytes standby = Bytes(kSize, 'x');

 private:
  fake::World& world_;
  std::int64_t writes_ = 0;
};

TEST(Copier, PassesBadBlocksButWaitsAtAStretchThatCountsAsLost) {
  const store::BlockSum none = store::kSumOfZeroes;
  for (const auto& [bytes, sum] : {std::pair(store::kBlockBytes, none), std::pair(kSize, none),
                                   std::pair(kSize, store::block_sum("failed"))}) {
    const std::uint64_t lost_bytes = bytes;
    const store::BlockSum named = sum;
    const bool waits = lost_bytes == kSize && named == none;
    fake::World world;
    const auto volume = std::make_shared<SlowVolume>(world);
    volume->lost_bytes = lost_bytes;
    const Bytes before = volume->content;
    bool is_copied = false;
    auto read_marking = [&](env::Range range, Callback<Result<Bytes>> done) {
      const Bytes marks =
          store::bad_mark({kVolume, range.offset, std::min(range.length, lost_bytes)}, named);
      done(before.substr(range.offset, range.length).replace(0, marks.size(), marks));
    };
    const Copier copier(world.add_machine("node", "east").env(), kVolume, volume, 0,
                        {[] { return true; },
                         [&](std::uint64_t offset) { is_copied = offset == kSize; }, read_marking});
    world.run_for(5s);
    EXPECT_EQ(is_copied, !waits);
    EXPECT_EQ(volume->content == before, waits);
  }
}

TEST(Copier, DoesNotWaitForASilentCopyAtEachBadBlock) {
  fake::World world;
  const auto volume = std::make_shared<SlowVolume>(world);
  volume->lost_bytes = kSize;
  volume->mending_time = 5s;
  bool is_copied = false;
  auto read_marking = [](env::Range range, Callback<Result<Bytes>> done) {
    done(store::bad_mark({kVolume, range.offset, range.length}, store::block_sum("failed")));
  };
  const Copier copier(world.add_machine("node", "east").env(), kVolume, volume, 0,
                      {[] { return true; },
                       [&](std::uint64_t offset) { is_copied = offset == kSize; }, read_marking});
  world.run_for(6s);
  EXPECT_TRUE(is_copied);
}

// copy-around-new-writes
TEST(Copier, SendsEveryByteAndUndoesNoWrite) {
  fake::World world;
  const auto volume = std::make_shared<SlowVolume>(world);
  Bytes expected = volume->content;
  bool is_copied = false;
  Copier copier(world.add_machine("node", "east").env(), kVolume, volume, 0,
                {[] { return true; }, [&](std::uint64_t offset) { is_copied = offset == kSize; }});
  const auto client = copier.watched();
  while (!is_copied) {
    ASSERT_LT(world.now(), 10s);
    const Bytes data = simulator::fresh_bytes(world.random(), 100);
    const std::uint64_t offset = world.random().below(kSize - data.size());
    expected.replace(offset, data.size(), data);
    client->write(offset, data, false, [](const Status&) {});
    world.run_for(200us);
  }
  world.run_for(10ms);
  EXPECT_TRUE(volume->content == expected);
  EXPECT_TRUE(volume->standby == expected);
}

// Gives how long it took to report the whole volume, which the standby must then have.
Nanos time_to_copy(std::optional<std::uint64_t> fails_once_at, bool for_a_client = false) {
  fake::World world;
  const auto volume = std::make_shared<SlowVolume>(world);
  volume->write_time = 100ms;
  volume->fails_once_at = fails_once_at;
  bool is_copied = false;
  const Nanos began = world.now();
  Copier copier(world.add_machine("node", "east").env(), kVolume, volume, 0,
                {[] { return true; }, [&](std::uint64_t offset) { is_copied = offset == kSize; }});
  if (for_a_client) copier.watched()->write(*fails_once_at, "bad", false, [](const Status&) {});
  EXPECT_TRUE(world.run_until([&] { return is_copied; }));
  EXPECT_TRUE(volume->standby == volume->content);
  return world.now() - began;
}

TEST(Copier, DoesNotWaitForEachSync) { EXPECT_LT(time_to_copy({}), 200ms); }

TEST(Copier, GoesBackToAWriteThatFailedAfterLaterOnesBegan) {
  EXPECT_GT(time_to_copy(128 * kKiB), 1s);
}

TEST(Copier, CopiesWhatItLeftToAWriteThatWasThenRefused) {
  EXPECT_LT(time_to_copy(1000, true), 1s);
}

}  // namespace
}  // namespace tidemark::source
