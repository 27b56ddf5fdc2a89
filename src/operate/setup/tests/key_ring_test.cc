#include "setup/key_ring.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "env/whole_file.h"
#include "fake/disk.h"

namespace tidemark::setup {
namespace {

using store::MarkKey;
using testing::ElementsAre;

const std::string kFile = "/data/shards/.mark-keys";
const std::string kSpare = kFile + "-spare";
const env::Peer kNode{"east-1"};
constexpr MarkKey kSecret{1};
constexpr MarkKey kOfAuthority{2};
constexpr MarkKey kOwn{3};
constexpr ByteView kSeven{"\7\0\0\0\0\0\0\0", 8};

class KeyRings : public testing::Test {
 protected:
  void start() {
    known_.clear();
    ring_.emplace([this](MarkKey key) { known_.insert(key); });
    ASSERT_TRUE(ring_->keep_in(disk_, "/data", bundled_));
  }
  void put(const std::string& path) { ASSERT_TRUE(env::replace_file(disk_, path, "content")); }

  fake::Disk disk_;
  KeyRing::Bundled bundled_{kSecret, {kOfAuthority}};
  std::set<MarkKey> known_;
  std::optional<KeyRing> ring_;
};

TEST_F(KeyRings, ANodeKeepsAndPassesOnWhatAPeerKnew) {
  start();
  ASSERT_TRUE(ring_->meet(kNode, kSeven));
  disk_.power_cut();
  start();
  EXPECT_THAT(known_, ElementsAre(kSecret, MarkKey{7}));
  EXPECT_EQ(ring_->introduction().substr(8), kSeven);
}

TEST_F(KeyRings, AKeyThatCannotBeStoredEndsTheChannel) {
  start();
  disk_.faults().write_error_chance = 1;
  EXPECT_FALSE(ring_->meet(kNode, kSeven));
  EXPECT_THAT(known_, ElementsAre(kSecret));
}

TEST_F(KeyRings, AFullDiskTakesNewKeysDurably) {
  start();
  disk_.faults().capacity = disk_.bytes_used();
  for (std::uint64_t key = 1; key < store::kMostMarkKeys; ++key) {
    ASSERT_TRUE(ring_->meet(kNode, ByteView(reinterpret_cast<char*>(&key), sizeof key)));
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
  ASSERT_TRUE(ring_->meet(kNode, kSeven));
  disk_.faults().capacity = disk_.bytes_used();
  ASSERT_TRUE(ring_->meet(kNode, "8 bytes."));
  disk_.flip_bit(kFile, 41);
  disk_.flip_bit(kSpare, 41);
  start();
  EXPECT_THAT(known_, ElementsAre(kSecret, kOfAuthority, MarkKey{7}));
}

TEST_F(KeyRings, WhatAFullDiskCouldNotStoreIsStoredOnceItHasRoom) {
  disk_.faults().capacity = 0;
  start();
  disk_.faults() = {};
  ASSERT_TRUE(ring_->meet(kNode, ""));
  EXPECT_THAT(disk_.files(), ElementsAre(kFile, kFile + "-only-secret", kSpare));
  start();
  EXPECT_THAT(disk_.files(), ElementsAre(kFile, kSpare));
}

TEST_F(KeyRings, DamageToEitherFileCostsNoKeyAndBringsNone) {
  start();
  put("/data/shards/s0/checksums/1");
  ASSERT_TRUE(ring_->meet(kNode, kSeven));
  for (const std::string& path : {kFile, kSpare, kFile}) {
    disk_.flip_bit(path, 3);
    start();
    EXPECT_THAT(known_, ElementsAre(kSecret, MarkKey{7}));
  }
}

TEST_F(KeyRings, FilesThatCannotBeReadAreNotReplaced) {
  start();
  put("/data/shards/s0/checksums/1");
  ASSERT_TRUE(ring_->meet(kNode, kSeven));
  disk_.faults().read_error_chance = 1;
  const Status started = KeyRing([](MarkKey) {}).keep_in(disk_, "/data", bundled_);
  ASSERT_FALSE(started);
  EXPECT_THAT(started.error().message, testing::HasSubstr("cannot read " + kFile));
  disk_.faults() = {};
  start();
  EXPECT_THAT(known_, ElementsAre(kSecret, MarkKey{7}));

  disk_.faults().read_error_chance = 1;
  ASSERT_TRUE(disk_.remove(kFile));
  start();
}

TEST_F(KeyRings, AFullDiskAtANewNodesFirstStartDoesNotBringTheAuthoritysKey) {
  disk_.faults().capacity = 0;
  start();
  disk_.faults() = {};
  put("/data/shards/s0/checksums/1");
  disk_.power_cut();
  start();
  EXPECT_THAT(known_, ElementsAre(kSecret));
}

TEST_F(KeyRings, AFullDiskAtTheFirstStartDoesNotLoseTheAuthoritysKey) {
  put("/data/shards/s0/checksums/1");
  disk_.faults().capacity = disk_.bytes_used();
  for (int starts = 0; starts < 2; ++starts) {
    start();
    EXPECT_THAT(known_, ElementsAre(kSecret, kOfAuthority));
  }
}

TEST_F(KeyRings, NeitherWhatTheFirstReleaseStoredNorLaterChecksumsBringTheAuthoritysKey) {
  put("/data/shards/.owner");
  put("/data/shards/s0/superblock");
  start();
  put("/data/shards/s0/checksums/1");
  start();
  EXPECT_THAT(known_, ElementsAre(kSecret));
}

TEST_F(KeyRings, WhatFormatTwoStoredKeepsItsKeyOnceTheBundleHasASecret) {
  bundled_.secret = kOfAuthority;  // As format 2 had it.
  start();
  bundled_ = {std::nullopt, {kOfAuthority}, kOwn};
  start();
  EXPECT_THAT(known_, ElementsAre(kOfAuthority));
  bundled_.secret = kSecret;
  start();
  EXPECT_THAT(known_, ElementsAre(kSecret, kOfAuthority));
}

TEST_F(KeyRings, ANodeWithNoSecretBeginsWithItsOwnKeyAndKeepsThat) {
  bundled_ = {std::nullopt, {kOfAuthority}, kOwn};
  start();
  EXPECT_THAT(known_, ElementsAre(kOwn));
  put("/data/shards/s0/checksums/1");
  disk_.power_cut();
  bundled_ = {kSecret, {kOfAuthority}};
  start();
  EXPECT_THAT(known_, ElementsAre(kSecret, kOwn));
}

TEST_F(KeyRings, ANodeThatLosesItsSecretTakesNoOtherKey) {
  start();
  bundled_.secret.reset();
  start();
  EXPECT_THAT(known_, ElementsAre(kSecret));
}

TEST_F(KeyRings, ANodeThatCanHaveNoKeyOfItsOwnAsksForTheSecret) {
  auto refusal = [&] {
    const Status started = KeyRing([](MarkKey) {}).keep_in(disk_, "/data", bundled_);
    return started ? "" : started.error().message;
  };
  bundled_.secret.reset();
  EXPECT_THAT(refusal(), testing::HasSubstr("no marks.secret, and its group has over 128 nodes"));
  bundled_.own = kOwn;
  disk_.faults().capacity = 0;
  EXPECT_THAT(refusal(), testing::HasSubstr("no marks.secret, and its disk is full"));
  bundled_ = {kSecret, {kOfAuthority}};
  start();
  EXPECT_THAT(known_, ElementsAre(kSecret));
}

TEST_F(KeyRings, AnOperatorBringsNoKey) {
  start();
  ASSERT_TRUE(ring_->meet({"operator", true}, kSeven));
  EXPECT_THAT(known_, ElementsAre(kSecret));
}

}  // namespace
}  // namespace tidemark::setup
