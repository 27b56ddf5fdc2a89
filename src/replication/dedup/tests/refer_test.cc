#include <gmock/gmock.h>

#include "dedup/finder.h"
#include "dedup/window.h"
#include "store/tests/rig.h"

namespace tidemark::dedup {
namespace {

using store::kData;
using store::kLog;
using store::pattern;

constexpr std::uint64_t kVolumeBytes = 4 * kMiB;
constexpr std::uint64_t kWindowBytes = 64 * kKiB;

struct Batch {
  Batch& write(VolumeId volume, std::uint64_t offset, ByteView bytes) {
    pieces.push_back({{volume, offset, bytes.size()}});
    data += bytes;
    return *this;
  }
  Batch& zero(const Extent& extent) {
    pieces.push_back({extent, true});
    return *this;
  }

  std::vector<Piece> pieces;
  Bytes data;
};

// Both ends. The standby stores each batch as late as it may, and each must come out as it went in.
class Channel {
 public:
  explicit Channel(std::size_t most_blocks = Sketch::kMostBlocks)
      : finder(kWindowBytes, most_blocks) {
    reconnect();
  }

  void reconnect() {
    store_all_but(0);
    finder.begin_channel({kLog, kData}, ++seed_);
    window_.emplace(kWindowBytes);
  }

  // Gives the bytes of data that crossed.
  std::uint64_t send(const Batch& batch, Reach reach = Reach::kVolumes) {
    Bytes sent = batch.data;
    const auto references = finder.take_out(batch.pieces, sent, reach);
    was_searched = references.has_value();
    store_all_but(Window::kMostUnstored - 1);
    Result<Bytes> data = sent;
    if (references) {
      Assembly assembly = window_->admit(batch.pieces, *references);
      for (std::size_t i = 0; i < assembly.reads().size(); ++i, ++reads) {
        const Extent& read = assembly.reads()[i];
        assembly.supply(i, volumes_.at(read.volume).substr(read.offset, read.length));
      }
      data = assembly.run(sent);
    }
    EXPECT_TRUE(data == batch.data);
    unstored_.push_back(batch);
    return sent.size();
  }
  std::uint64_t write(VolumeId volume, std::uint64_t offset, ByteView bytes) {
    return send(Batch().write(volume, offset, bytes));
  }

  void show_repeats() {
    for (const VolumeId volume : {kLog, kData, kLog}) write(volume, 3 * kMiB, pattern(0, 200'000));
  }
  void move_the_window_on() {
    for (std::size_t i = 0; i <= Window::kMostUnstored; ++i) {
      write(kData, 3 * kMiB, pattern(++seed_ + 1000, 8 * kKiB));
    }
  }

  Finder finder;
  bool was_searched = false;
  int reads = 0;

 private:
  void store_all_but(std::size_t batches) {
    for (; unstored_.size() > batches; unstored_.pop_front()) {
      ByteView rest = unstored_.front().data;
      for (const Piece& piece : unstored_.front().pieces) {
        char* to = &volumes_.at(piece.extent.volume)[piece.extent.offset];
        const std::uint64_t length = std::min(piece.extent.length, kVolumeBytes);
        std::fill_n(to, length, '\0');
        if (!piece.is_zero) rest.remove_prefix(rest.copy(to, length));
      }
    }
  }

  std::map<VolumeId, Bytes> volumes_{{kLog, Bytes(kVolumeBytes, '?')},
                                     {kData, Bytes(kVolumeBytes, '?')}};
  std::optional<Window> window_;
  std::deque<Batch> unstored_;
  std::uint64_t seed_ = 0;
};

class Refer : public testing::Test, public Channel {
 protected:
  Refer() { show_repeats(); }
  const Bytes record = pattern(1, 20'000);
};

TEST_F(Refer, APageIsOneReadOfTheLogWhateverItsAlignment) {
  write(kLog, 1001, record);
  move_the_window_on();
  reads = 0;
  EXPECT_LT(write(kData, 8192, "head" + record + "tail"), 2 * kCellBytes + 8);
  EXPECT_EQ(reads, 1);
}

TEST_F(Refer, OnlyTheChangedCellsOfAPageCrossAndTheWindowSparesTheRead) {
  Bytes page = record.substr(0, 8192);
  write(kData, 0, page);
  page[5000] ^= 1;
  reads = 0;
  EXPECT_EQ(write(kData, 0, page), kCellBytes);
  EXPECT_EQ(reads, 0);
}

TEST_F(Refer, APieceMayReferToAnEarlierOneOfItsBatch) {
  EXPECT_LT(send(Batch().write(kLog, 0, record).write(kData, 7, record)),
            record.size() + 2 * kCellBytes);
}

TEST_F(Refer, AStandbyThatIsSlowToReadIsAskedForNoRead) {
  write(kLog, 0, record);
  move_the_window_on();
  reads = 0;
  EXPECT_EQ(send(Batch().write(kData, 0, record), Reach::kWindow), record.size());
  EXPECT_LT(send(Batch().write(kData, kMiB, record), Reach::kWindow), 2 * kCellBytes);
  EXPECT_EQ(reads, 0);
}

TEST_F(Refer, NothingRefersToBytesThatWereOverwrittenUnsearchedOrZeroed) {
  write(kLog, 0, record);
  send(Batch().write(kLog, 0, pattern(2, 10'000)), Reach::kNothing);
  send(Batch().zero({kLog, 10'000, 10'000}));
  EXPECT_EQ(write(kData, 0, record), record.size());
  send(Batch().zero({kData, 0, kTiB}));
  EXPECT_EQ(write(kLog, 0, record), record.size());
}

TEST_F(Refer, ANewChannelAssumesNothingButSearchesAtOnce) {
  write(kLog, 0, record);
  reconnect();
  EXPECT_EQ(write(kLog, kMiB, record), record.size());
  EXPECT_LT(write(kData, 0, record), 2 * kCellBytes);
}

TEST_F(Refer, AVolumeThatTheStandbyDropsIsNotReferredTo) {
  finder.begin_channel({kData}, 1);
  write(kLog, 0, record);
  EXPECT_EQ(write(kData, 0, record), record.size());
}

TEST(Scouting, DataThatNeverRepeatsIsNotSearchedAndTheSearchEndsWhenRepeatsDo) {
  Channel channel;
  std::uint64_t seed = 1;
  const auto searched_of = [&](int writes) {
    int searched = 0;
    for (int i = 0; i < writes; ++i) {
      channel.write(kLog, 0, pattern(++seed, 256 * kKiB));
      searched += channel.was_searched ? 1 : 0;
    }
    return searched;
  };
  EXPECT_EQ(searched_of(100), 0);
  channel.show_repeats();
  EXPECT_GT(searched_of(100), 0);
  EXPECT_EQ(searched_of(10), 0);
}

TEST(Sketching, ALogThatIsTooLongToRememberStillGivesPartOfTheGain) {
  constexpr std::uint64_t kBlocks = 200;
  constexpr std::uint64_t kDistance = kBlocks * 6 / 10;  // With the pages, 1.2 times too far.
  Channel channel(kBlocks);
  channel.show_repeats();
  std::uint64_t sent = 0;
  for (std::uint64_t i = 0; i < kDistance + 500; ++i) {
    channel.write(kLog, i * kBlockBytes, pattern(i + 1, kBlockBytes));
    if (i < kDistance) continue;
    sent += channel.write(kData, i * kBlockBytes, pattern(i + 1 - kDistance, kBlockBytes));
  }
  EXPECT_LT(sent, 500 * kBlockBytes * 3 / 4);
}

TEST(AnyHistory, ComesOutAsItWentIn) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    fake::Random random(seed);
    Channel channel(random.one_of<std::size_t>({3, 40, 10'000}));
    const Bytes stock = pattern(seed, 150'000) + Bytes(20'000, '\0') + pattern(seed, 50'000);
    std::uint64_t saved = 0;
    for (int i = 0; i < 400; ++i) {
      Batch batch;
      for (std::uint64_t count = random.below(5); count > 0; --count) {
        const std::uint64_t unit = random.one_of({1, 64, 4096});
        const Extent extent{random.one_of({kLog, kData}), random.below(300'000) / unit * unit,
                            (1 + random.below(20'000) / unit) * unit};
        const ByteView bytes = ByteView(stock).substr(random.below(190'000), extent.length);
        random.chance(0.1) ? batch.zero(extent) : batch.write(extent.volume, extent.offset, bytes);
      }
      if (random.chance(0.005)) channel.reconnect();
      const Reach reach = random.one_of({Reach::kNothing, Reach::kWindow, Reach::kVolumes});
      saved += batch.data.size() - channel.send(batch, reach);
      ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed << ", batch " << i;
    }
    EXPECT_GT(saved, 0) << "seed " << seed;
  }
}

TEST(BadLists, AreRefusedWithTheirCause) {
  const Batch batch = Batch().write(kLog, 0, Bytes(200, 'a')).write(kLog, 500, Bytes(200, 'b'));
  const auto error_of = [&](const proto::References& list) {
    return Window(kWindowBytes)
        .admit(batch.pieces, list)
        .run(Bytes(400 - kCellBytes, 'c'))
        .error()
        .message;
  };
  const auto one = [](Reference reference) { return to_wire(std::span(&reference, 1)); };
  EXPECT_THAT(error_of(one({190, {kData, 0, kCellBytes}})),
              testing::HasSubstr("across two pieces"));
  EXPECT_THAT(error_of(one({390, {kData, 0, kCellBytes}})), testing::HasSubstr("impossible range"));
  EXPECT_THAT(error_of(one({0, {kData, 0, 0}})), testing::HasSubstr("impossible range"));
  proto::References uneven;
  uneven.add_gaps(1);
  EXPECT_THAT(error_of(uneven), testing::HasSubstr("malformed"));
}

}  // namespace
}  // namespace tidemark::dedup
