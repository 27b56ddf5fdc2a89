#include "setup/key_ring.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "env/whole_file.h"
#include "fake/disk.h"

namespace tidemark::setup {
namespace {

using store::kPublicMarkKey;
using store::MarkKey;
using testing::ElementsAre;
using testing::IsEmpty;

const env::Peer kNode{"east-1"};
constexpr ByteView kSeven{"\7\0\0\0\0\0\0\0", 8};

class KeyRings : public testing::Test {
 protected:
  void start() {
    known_.clear();
    ring_.emplace([this](MarkKey key) { known_.insert(key); });
    ASSERT_TRUE(ring_->keep_in(disk_, "/data"));
  }
  void put(const std::string& path) { ASSERT_TRUE(env::replace_file(disk_, path, "content")); }

  fake::Disk disk_;
  std::set<MarkKey> known_;
  std::optional<KeyRing> ring_;
};

TEST_F(KeyRings, ANodeKeepsAndPassesOnWhatAPeerKnew) {
  start();
  ASSERT_TRUE(ring_->meet(kNode, "ship/s0", kSeven));
  disk_.power_cut();
  start();
  EXPECT_THAT(known_, ElementsAre(MarkKey{7}));
  EXPECT_EQ(ring_->introduction(), kSeven);
}

TEST_F(KeyRings, AKeyThatCannotBeStoredEndsTheChannel) {
  start();
  disk_.faults().write_error_chance = 1;
  EXPECT_FALSE(ring_->meet(kNode, "ship/s0", kSeven));
  EXPECT_THAT(known_, IsEmpty());
}

TEST_F(KeyRings, AFullDiskTakesNewKeysDurably) {
  start();
  disk_.faults().capacity = disk_.bytes_used();
  for (std::uint64_t key = 1; key < store::kMostMarkKeys; ++key) {
    ASSERT_TRUE(ring_->meet(kNode, "ship/s0", ByteView(reinterpret_cast<char*>(&key), sizeof key)));
    if (key % 2 == 0) continue;
    disk_.power_cut();
    start();
    ASSERT_EQ(known_.size(), key);
    ASSERT_EQ(*known_.rbegin(), MarkKey{key});
  }
}

TEST_F(KeyRings, DamageToAKeyThatAFullDiskTookCostsNoEarlierOne) {
  put("/data/shards/s0/checksums/1");
  start();
  ASSERT_TRUE(ring_->meet(kNode, "ship/s0", kSeven));
  disk_.faults().capacity = disk_.bytes_used();
  ASSERT_TRUE(ring_->meet(kNode, "ship/s0", "8 bytes."));
  disk_.flip_bit("/data/shards/.mark-keys", 25);
  start();
  EXPECT_THAT(known_, ElementsAre(kPublicMarkKey, MarkKey{7}));
}

TEST_F(KeyRings, AFullDiskAtTheFirstStartDoesNotBringThePublicKey) {
  put("/data/shards/s0/superblock");
  disk_.faults().capacity = disk_.bytes_used();
  start();
  disk_.faults() = {};
  put("/data/shards/s0/checksums/1");
  disk_.power_cut();
  start();
  EXPECT_THAT(known_, IsEmpty());
  put("/data/shards/.mark-keys");
  start();
  EXPECT_THAT(known_, ElementsAre(kPublicMarkKey)) << "a damaged file may have had that key";
}

TEST_F(KeyRings, WhatAFullDiskCouldNotStoreIsStoredOnceItHasRoom) {
  disk_.faults().capacity = 0;
  start();
  disk_.faults() = {};
  ASSERT_TRUE(ring_->meet(kNode, "ship/s0", ""));
  EXPECT_THAT(disk_.files(), ElementsAre("/data/shards/.mark-keys"));
}

TEST_F(KeyRings, AFullDiskAtTheFirstStartDoesNotLoseThePublicKey) {
  put("/data/shards/s0/checksums/1");
  disk_.faults().capacity = disk_.bytes_used();
  for (int starts = 0; starts < 2; ++starts) {
    start();
    EXPECT_THAT(known_, ElementsAre(kPublicMarkKey));
  }
}

TEST_F(KeyRings, NeitherWhatTheFirstReleaseStoredNorLaterChecksumsBringThePublicKey) {
  put("/data/shards/.owner");
  put("/data/shards/s0/superblock");
  start();
  put("/data/shards/s0/checksums/1");
  start();
  EXPECT_THAT(known_, IsEmpty());
}

TEST_F(KeyRings, ShardsFromBeforeTheKeysKeepTheirPublicMarks) {
  put("/data/shards/s0/checksums/1");
  for (int starts = 0; starts < 2; ++starts) {
    start();
    EXPECT_THAT(known_, ElementsAre(kPublicMarkKey));
  }
  put("/data/shards/.mark-keys");
  start();
  EXPECT_THAT(known_, ElementsAre(kPublicMarkKey)) << "a damaged file may have had that key";
}

TEST_F(KeyRings, OnlyANodeThatMakesPublicMarksBringsTheirKey) {
  start();
  ASSERT_TRUE(ring_->meet({"operator", true}, "config", std::nullopt));
  ASSERT_TRUE(ring_->meet(kNode, "cut", std::nullopt));
  ASSERT_TRUE(ring_->meet(kNode, "config", ""));
  EXPECT_THAT(known_, IsEmpty());
  ASSERT_TRUE(ring_->meet(kNode, "config", std::nullopt));
  EXPECT_THAT(known_, ElementsAre(kPublicMarkKey));
}

}  // namespace
}  // namespace tidemark::setup
