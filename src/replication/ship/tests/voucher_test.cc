#include "ship/voucher.h"

#include <gtest/gtest.h>

#include "ship/batch.h"
#include "store/record_format.h"

namespace tidemark::ship {
namespace {

using enum store::RecordKind;

constexpr std::uint64_t kEpoch = 3;
constexpr std::uint64_t kRun = 7;
constexpr Lsn kBegin{4096};
constexpr Extent kMail{VolumeId{1}, 512, 4};
constexpr Extent kHole{VolumeId{1}, 8192, 4096};

// A write, a note and zeroes, as a stand-in sends them.
struct Shipment {
  explicit Shipment(const Notary& notary = Notary("the secret", kRun), Lsn lsn = kBegin,
                    std::uint64_t follows = kRun) {
    mandate.set_incarnation(kRun);
    mandate.set_mark(Notary("the secret", kRun).mandate());
    held.set_epoch(kEpoch);
    held.set_secret("the secret");
    *held.mutable_exact() = to_wire(store::Position{kRun, kBegin});
    auto vouch = [&](store::RecordKind kind, const Extent& extent, ByteView payload) {
      batch().add_vouchers()->set_mark(
          notary.voucher(lsn, kind, extent, payload, std::exchange(follows, kRun)));
      lsn = lsn + store::record_size(payload.size());
    };
    vouch(kWrite, kMail, body);
    vouch(kNote, {.length = 2}, "no");
    batch().mutable_vouchers(1)->set_note_bytes(2);
    vouch(kZero, kHole, "");
    set_pieces({{kMail, false}, {kHole, true}});
    *batch().mutable_after()->mutable_exact() = to_wire(store::Position{kRun, lsn});
  }

  proto::Batch& batch() { return *message.mutable_batch(); }
  void set_pieces(const std::vector<backlog::Piece>& pieces) {
    batch().clear_pieces();
    for (const backlog::Piece& piece : pieces) add_piece(batch(), piece);
  }
  bool is_taken() { return take_from_stand_in(held, kEpoch, mandate, message, body).has_value(); }

  proto::Mandate mandate;
  proto::Progress held;
  proto::ToStandby message;
  Bytes body = "mail";
};

TEST(Vouchers, TheOwnersNextRecordsAreTakenOnceAndMoveOnlyThePosition) {
  Shipment first;
  const std::uint64_t end = first.batch().after().exact().lsn();
  first.batch().mutable_after()->set_secret("its own");
  first.batch().mutable_after()->set_round(1);
  ASSERT_TRUE(first.is_taken());
  EXPECT_EQ(first.batch().after().exact().lsn(), end);
  EXPECT_EQ(first.batch().after().secret(), "the secret");
  EXPECT_TRUE(is_exact(first.batch().after()));
  Shipment again;
  again.held = first.held;
  EXPECT_FALSE(again.is_taken());
}

TEST(Vouchers, NothingElseIs) {
  EXPECT_FALSE(Shipment(Notary("a guess", kRun)).is_taken());
  EXPECT_FALSE(Shipment(Notary("the secret", kRun + 1)).is_taken());
  EXPECT_FALSE(Shipment(Notary("the secret", kRun), kBegin + 48).is_taken());
  const std::vector<std::function<void(Shipment&)>> changes{
      [](Shipment& it) { it.body = "spam"; },
      [](Shipment& it) { it.body = "ma"; },
      [](Shipment& it) { it.set_pieces({{{VolumeId{1}, 0, 4}, false}, {kHole, true}}); },
      [](Shipment& it) { it.set_pieces({{kMail, true}, {kHole, true}}); },
      [](Shipment& it) { it.set_pieces({{kMail, false}}); },
      [](Shipment& it) { add_piece(it.batch(), {kMail, true}); },
      [](Shipment& it) { it.batch().clear_vouchers(); },
      [](Shipment& it) { it.batch().mutable_vouchers(1)->set_note_bytes(4096); },
      [](Shipment& it) { it.batch().mutable_after()->mutable_exact()->set_lsn(kGiB); },
      [](Shipment& it) { it.batch().set_is_compressed(true); },
      [](Shipment& it) { it.batch().mutable_references(); },
      [](Shipment& it) { it.message.mutable_digest_request(); },
      [](Shipment& it) { it.mandate.set_mark(1); },
      [](Shipment& it) { it.held.mutable_exact()->set_incarnation(kRun + 1); },
      [](Shipment& it) { it.held.set_round(1); },
      [](Shipment& it) { it.held.Clear(); }};
  for (std::size_t index = 0; index < changes.size(); ++index) {
    Shipment changed;
    changes[index](changed);
    EXPECT_FALSE(changed.is_taken()) << index;
  }
}

TEST(Vouchers, ACopyLeavesOneRunOnlyWhereTheNextBegan) {
  Shipment next(Notary("the secret", kRun), kBegin, kRun - 1);
  next.held.mutable_exact()->set_incarnation(kRun - 1);
  EXPECT_TRUE(next.is_taken());
  EXPECT_EQ(next.held.exact().incarnation(), kRun);

  Shipment midway;
  midway.held.mutable_exact()->set_incarnation(kRun - 1);
  EXPECT_FALSE(midway.is_taken());

  Shipment early_cut;
  early_cut.held.mutable_exact()->set_incarnation(kRun - 1);
  early_cut.batch().Clear();
  *early_cut.batch().mutable_after()->mutable_exact() = early_cut.held.exact();
  early_cut.batch().mutable_after()->mutable_cut();
  EXPECT_FALSE(early_cut.is_taken());
}

TEST(Vouchers, ACopyFromBeforeAnUpgradeStillTakesAStandIn) {
  Shipment old;
  old.held.clear_secret();
  old.mandate.Clear();
  old.batch().clear_vouchers();
  EXPECT_TRUE(check_mandate(old.held, kEpoch, old.mandate));
  EXPECT_TRUE(old.is_taken());
}

}  // namespace
}  // namespace tidemark::ship
