#include "ship/batch.h"

#include <gtest/gtest.h>

#include "ship/cut_list.h"

namespace tidemark::ship {
namespace {

constexpr VolumeId kVolume{7};

Result<Pieces> parse(const std::vector<backlog::Piece>& pieces) {
  proto::Batch batch;
  for (const backlog::Piece& piece : pieces) add_piece(batch, piece);
  return pieces_of(batch, {{kVolume, kGiB}});
}

TEST(Batch, ZeroesTakeNoData) {
  const auto pieces = parse({{{kVolume, 0, kGiB}, true}, {{kVolume, kGiB - 3, 3}, false}});
  ASSERT_TRUE(pieces);
  EXPECT_EQ(pieces->data_bytes, 3);
  EXPECT_EQ(pieces->list.at(0).extent, (Extent{kVolume, 0, kGiB}));
}

TEST(Batch, PiecesOutsideTheVolumesOrTheLimitAreRefused) {
  EXPECT_FALSE(parse({{{VolumeId{8}, 0, 1}}}));
  EXPECT_FALSE(parse({{{kVolume, kGiB, 1}}}));
  EXPECT_FALSE(parse({{{kVolume, UINT64_MAX, 2}}}));
  EXPECT_FALSE(parse({{{kVolume, 0, 0}}}));
  EXPECT_FALSE(parse({{{kVolume, 0, kMaxBatchBytes}}, {{kVolume, 0, 1}}}));
}

TEST(Batch, AnyOtherByteOrPlaceOrOrderFailsItsChecksum) {
  std::vector<backlog::Piece> sent{{{kVolume, 0, 2}}, {{kVolume, 8, 4}, true}, {{kVolume, 1, 2}}};
  set_checksums(sent, "abcd");
  proto::Batch batch;
  for (const backlog::Piece& piece : sent) add_piece(batch, piece);
  const auto passes = [&](std::vector<backlog::Piece> list, ByteView data) {
    Pieces pieces{std::move(list), 4};
    return verify(batch, pieces, data).has_value();
  };
  EXPECT_TRUE(passes(sent, "abcd"));
  EXPECT_FALSE(passes(sent, "abce"));
  EXPECT_FALSE(passes(sent, "abc"));
  EXPECT_FALSE(passes({sent[2], sent[1], sent[0]}, "cdab"));
  EXPECT_FALSE(passes({sent[0], sent[2]}, "abcd"));
  EXPECT_FALSE(passes({sent[0], sent[1], {{kVolume, 2, 2}}}, "abcd"));
}

TEST(CutList, ThinsToNumbersThatEveryShardKeeps) {
  CutList cuts;
  for (std::uint64_t number = 1; number <= 100'000; ++number) {
    cuts.add({.cut = {.number = number}, .lsn = Lsn{number}});
  }
  EXPECT_LE(cuts.count_from(Lsn{}), 4096);
  for (std::uint64_t number = 64; number <= 100'000; number += 64) {
    ASSERT_EQ(cuts.next_number(Lsn{}, number), number);
  }
}

}  // namespace
}  // namespace tidemark::ship
