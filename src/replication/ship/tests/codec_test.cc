#include "ship/codec.h"

#include <gtest/gtest.h>

#include "ship/effort.h"
#include "store/tests/rig.h"

namespace tidemark::ship {
namespace {

using store::pattern;

// Base64 of noise, in MIME's lines.
Bytes encoded(std::uint64_t seed, std::uint64_t length) {
  constexpr ByteView kDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  Bytes bytes = pattern(seed, length);
  for (std::size_t at = 0; at < length; ++at) {
    bytes[at] = at % 78 < 76 ? kDigits[bytes[at] & 63] : "\r\n"[at % 2];
  }
  return bytes;
}

// As many values as base64, but not its digits.
Bytes like_encoded(std::uint64_t seed, std::uint64_t length) {
  Bytes bytes = pattern(seed, length);
  for (char& byte : bytes) byte = static_cast<char>('0' + (byte & 63));
  return bytes;
}

Bytes zeroes(std::uint64_t /*seed*/, std::uint64_t length) { return Bytes(length, '\0'); }

// No repeats, and four bits a byte.
Bytes plain(std::uint64_t seed, std::uint64_t length) {
  Bytes bytes = pattern(seed, length);
  for (char& byte : bytes) byte = static_cast<char>('0' + (byte & 15));
  return bytes;
}

class Codec : public testing::Test {
 protected:
  // Returns the size on the wire.
  std::size_t carry(const Bytes& data, int level = 1) {
    Bytes body = data;
    const bool is_compressed = compressor.compress(body, level);
    const auto arrived = is_compressed ? decompressor.decompress(body, data.size()) : body;
    EXPECT_TRUE(arrived == data) << (arrived ? "other bytes" : arrived.error().message);
    return body.size();
  }

  Compressor compressor;
  Decompressor decompressor;
};

TEST_F(Codec, AnyMixArrivesAtAnyChangeOfLevel) {
  fake::Random random(1);
  for (int batch = 0; batch < 600; ++batch) {
    Bytes data;
    for (auto pieces = random.below(6); pieces > 0; --pieces) {
      const auto length = random.chance(0.5) ? random.below(50'000) : random.below(9) * 512;
      data +=
          random.one_of({pattern, encoded, like_encoded, zeroes, plain})(random.below(200), length);
    }
    carry(data, random.one_of({-20, 1, 1, 1, 5}));
  }
}

TEST_F(Codec, NoiseDoesNotSpoilTheTextBesideIt) {
  std::size_t sent = 0;
  for (std::uint64_t i = 0; i < 400; i += 2) sent += carry(encoded(i, 4096) + pattern(i + 1, 4096));
  EXPECT_LT(sent, 200 * 4096 * 1.78);  // 1.75 is the least possible; mixed, they take 1.9.
}

TEST_F(Codec, Base64DoesNotSpoilTheTextBesideIt) {
  std::size_t sent = 0;
  for (std::uint64_t i = 0; i < 400; i += 2) sent += carry(encoded(i, 4096) + plain(i + 1, 4096));
  EXPECT_LT(sent, 200 * 4096 * 1.31);  // 1.25 is the least possible; mixed, they take 1.4.
}

TEST_F(Codec, NoiseCostsNextToNothing) {
  std::size_t sent = 0;
  for (std::uint64_t i = 0; i < 200; ++i) sent += carry(pattern(i, 16 * kKiB));
  EXPECT_LT(sent, kKiB * 16 * 200 + 200);
}

TEST_F(Codec, Base64TakesNoMoreThanWhatItEncodes) {
  EXPECT_LT(carry(encoded(1, 156'000)), 114'000 * 1.01);  // 2,000 lines.
}

TEST_F(Codec, WhatOnlyLooksLikeBase64IsStillCompressed) {
  EXPECT_LT(carry(like_encoded(1, 100'000)), 80'000);
}

TEST_F(Codec, TextRefersBackAcrossAnyAmountOfZeroesAndNoise) {
  carry(plain(1, 8 * kKiB));
  for (std::uint64_t i = 0; i < 30; ++i) carry(zeroes(0, 128 * kKiB) + pattern(i, 128 * kKiB));
  EXPECT_LT(carry(plain(1, 8 * kKiB)), kKiB);
}

TEST_F(Codec, BodyOfAnotherSizeIsRefused) {
  Bytes body = encoded(1, 3000);
  ASSERT_TRUE(compressor.compress(body, 1));
  EXPECT_TRUE(Decompressor().decompress(body, 3000));
  for (const std::uint64_t size : {0, 2999, 3001, 100'000}) {
    EXPECT_FALSE(Decompressor().decompress(body, size)) << size;
  }
  for (std::size_t length = 0; length < body.size(); length += 7) {
    EXPECT_FALSE(Decompressor().decompress(body.substr(0, length), 3000)) << length;
  }
}

TEST(Effort, FollowsTheBottleneck) {
  Nanos now{};
  Effort effort(now);
  const auto settle = [&](Nanos busy_each_second, bool is_behind) {
    for (int i = 0; i < 10; ++i) effort.add_work(busy_each_second, is_behind, now += 1s);
    return effort.zstd_level();
  };
  EXPECT_EQ(settle(10ms, false), 1);
  EXPECT_EQ(settle(900ms, false), 1);
  EXPECT_EQ(settle(10ms, true), 5);
  EXPECT_EQ(settle(500ms, true), 5);
  EXPECT_EQ(settle(500ms, false), 1);
  EXPECT_EQ(settle(900ms, true), -20);
  EXPECT_EQ(settle(10ms, false), 1);
}

TEST(Effort, WorksNoHarderForAShortBacklog) {
  Nanos now{};
  Effort effort(now);
  for (int second = 1; second < 20; ++second) {
    effort.add_work(10ms, second % 5 != 0, now += 1s);
    EXPECT_EQ(effort.zstd_level(), 1);
  }
}

}  // namespace
}  // namespace tidemark::ship
