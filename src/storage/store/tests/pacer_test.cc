#include "store/pacer.h"

#include <gtest/gtest.h>

namespace tidemark::store {
namespace {

constexpr std::uint64_t kCapacity = 256 * kMiB;
constexpr std::uint64_t kPage = 8 * kKiB;

// Clients offer 400 MB/s. Each checkpoint frees what was there when it began.
struct Flood {
  void run(Nanos time, double disk_bytes_a_second) {
    for (const Nanos end = now + time; now < end; now += 20us) {
      synced += disk_bytes_a_second * to_seconds(20us);
      const bool has_ended = synced >= static_cast<double>(taken);
      if (has_ended) {
        used -= taken;
        taken = std::min(used, kCapacity / 4);
        synced = 0;
      }
      pacer.note_journal(used > kCapacity / 4, has_ended, now);
      const std::uint64_t room = kCapacity - used;
      if (room < kPage || (room < kCapacity / 2 && pacer.delay_for(kPage, room, now) != 0ns)) {
        continue;
      }
      used += kPage;
      written += kPage;
      longest_stop = std::max(longest_stop, now - std::exchange(written_at, now));
    }
  }

  Pacer pacer;
  Nanos now = 1h;
  Nanos written_at = now;
  Nanos longest_stop{};
  std::uint64_t used = 0;
  std::uint64_t taken = 0;
  double synced = 0;
  std::uint64_t written = 0;
};

TEST(Pacer, WritesGoAtTheDisksPaceAndNeverStop) {
  Flood flood;
  flood.run(20s, 20e6);
  EXPECT_LT(flood.longest_stop, 20ms);
  EXPECT_GT(flood.written, 20 * 20e6);
  EXPECT_TRUE(flood.pacer.has_slowed_lately(flood.now));
  EXPECT_GT(flood.pacer.slowed(), 10s);
}

TEST(Pacer, ADiskThatKeepsUpSlowsNothing) {
  Flood flood;
  flood.run(5s, 500e6);
  EXPECT_EQ(flood.pacer.slowed(), 0ns);
}

TEST(Pacer, FullSpeedComesBackSoonAfterTheDiskHasHung) {
  Flood flood;
  flood.run(1min, 0);
  flood.run(2s, 2000e6);
  const Nanos slowed = flood.pacer.slowed();
  flood.run(11s, 2000e6);
  EXPECT_EQ(flood.pacer.slowed(), slowed);
  EXPECT_FALSE(flood.pacer.has_slowed_lately(flood.now));
}

}  // namespace
}  // namespace tidemark::store
