// A commit may end a kept cut while a view of it still waits for the applier.
#include "history/kept_cuts.h"

#include "simulator/expect.h"
#include "store/tests/rig.h"

namespace tidemark::history {
namespace {

using store::kData;
using store::kLog;

class KeptCut : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.open());
    write_both(0);
    cut.set_number(7);
    ship::proto::KeptCut& entry = *whole.Add();
    *entry.mutable_held()->mutable_cut()->mutable_name() = cut;
    entry.mutable_held()->set_lsn(std::to_underlying(rig.store->head()));
    parted = whole;
    parted[0].add_volumes(std::to_underlying(kLog));
    kept.emplace(rig.machine.env(), *rig.store, "/shard/kept");
    kept->follow(whole);
    write_both(0);
  }

  void write_both(std::uint64_t offset) {
    for (const VolumeId volume : {kLog, kData}) {
      rig.write(volume, offset, store::pattern(++writes, store::kBlockBytes));
    }
    rig.drain();
  }

  // The view is ordered, then the commit comes, and only then does the applier reach the present.
  bool gives_a_view(const std::vector<VolumeId>& volumes, const ship::KeptCuts& after_the_commit) {
    wire::Parting wanted;
    *wanted.mutable_cut() = cut;
    for (const VolumeId volume : volumes) wanted.add_volumes(std::to_underlying(volume));
    std::ranges::sort(*wanted.mutable_volumes());
    const auto index = kept->indexer({wanted}, kMiB);
    kept->follow(after_the_commit);
    write_both(kMiB);
    bool is_indexed = false;
    rig.wait_for([&](Callback<> done) {
      rig.store->run_between_steps([&](store::Image&) { is_indexed = index().has_value(); },
                                   std::move(done));
    });
    return is_indexed;
  }

  store::Rig rig;
  std::optional<KeptCuts> kept;
  wire::CutName cut;
  ship::KeptCuts whole;
  ship::KeptCuts parted;  // Only the log's database goes back to the cut.
  std::uint64_t writes = 0;
};

TEST_F(KeptCut, GivesAViewWhileItIsKept) { EXPECT_TRUE(gives_a_view({}, whole)); }

// only-a-kept-cut-is-gone-back-to
TEST_F(KeptCut, GivesNoViewOnceItHasEnded) { EXPECT_FALSE(gives_a_view({}, {})); }

TEST_F(KeptCut, GivesNoViewOfAVolumeForWhichItHasEnded) {
  EXPECT_FALSE(gives_a_view({}, parted));
  EXPECT_FALSE(gives_a_view({kData}, parted));
  EXPECT_TRUE(gives_a_view({kLog, volume_id("of another shard")}, parted));
}

TEST_F(KeptCut, StaysWholeIfAPromotionListsItAgainForAParting) {
  ship::KeptCuts both = whole;
  both.MergeFrom(parted);
  EXPECT_TRUE(gives_a_view({}, both));
}

}  // namespace
}  // namespace tidemark::history
