// The undo log against a model that keeps a whole image for each hold.
#include <gmock/gmock.h>

#include "backlog/tests/rig.h"
#include "history/eviction.h"
#include "simulator/expect.h"
#include "undo/recovery.h"
#include "undo/tidier.h"
#include "undo/view.h"

namespace tidemark::history {
namespace {

using backlog::kVolumeBytes;
using backlog::MemoryImage;
using store::kBlockBytes;

constexpr VolumeId kFirst{0};
constexpr VolumeId kSecond{1};

class Model : public testing::TestWithParam<std::uint64_t> {
 protected:
  struct Kept {
    undo::Held hold;
    Bytes image;
    std::set<std::uint64_t> written;  // Since: where its blocks begin in the image.
    std::shared_ptr<undo::View> view;
  };

  void SetUp() override { ASSERT_OK(open()); }

  Status open() {
    auto found = recover(
        folder, {.store_id = 1, .grafted_at = grafted_at, .head = lsn, .in_volumes = checkpoint},
        {});
    TRY(found);
    log = std::make_shared<undo::UndoLog>(folder, found->spans, found->next_layer, grafted_at);
    recorder.emplace(log, 1, 64 * kKiB, found->newest);
    tidier.emplace(log, found->unswept);
    std::erase_if(
        kept, [](const Kept& one) { return one.hold->terms().kind == undo::Hold::Kind::kView; });
    for (Kept& one : kept) {
      const undo::Held again = log->hold_again(one.hold->layer(), one.hold->terms());
      if (!again || again->terms().volumes != one.hold->terms().volumes) return fail("it is lost");
      take(one, again);
    }
    // What was released may come back, but only as it was.
    for (Kept& one : std::exchange(released, {})) {
      const undo::Held again = log->hold_again(one.hold->layer(), one.hold->terms());
      if (again && again->lsn() <= one.hold->lsn()) {
        take(one, again);
        TRY(check(one));
      }
      log->release(again);
    }
    return {};
  }
  void take(Kept& one, const undo::Held& hold) {
    one.hold = hold;
    one.view = std::make_shared<undo::View>(log, hold, nullptr, undo::ViewLimits{});
  }

  Status write(const Extent& extent) {
    const auto record = backlog::record_ending(lsn + 1, store::whole_blocks(extent, kVolumeBytes));
    for (std::uint64_t at = 0; at < record.extent.length; at += kBlockBytes) {
      for (Kept& one : kept) one.written.insert(MemoryImage::index(record.extent) + at);
    }
    TRY(recorder->before_apply(image, {&record, 1}));
    image.fill(extent, static_cast<char>(random.chance(0.2) ? 0 : random.next()));
    lsn = record.end;
    return {};
  }
  Status hold(const undo::Hold::Terms& terms) {
    const undo::Held hold = log->hold(lsn, terms);
    if (terms.kind != undo::Hold::Kind::kView) TRY(recorder->reach(lsn));
    TRY(hold->health());
    take(kept.emplace_back(Kept{.image = image.bytes}), hold);
    return {};
  }
  void shrink(std::vector<Kept>::iterator one) {
    undo::Hold::Terms less = one->hold->terms();
    const undo::Held before = one->hold;
    if (less.kind != undo::Hold::Kind::kView) released.push_back(*one);
    if (less.kind == undo::Hold::Kind::kView || random.chance(0.7)) {
      kept.erase(one);
    } else {
      random.chance(0.5) ? void(less.only_lists = true)
                         : void(less.volumes = {*less.volumes.begin()});
      take(*one, log->hold_like(*before, less));
    }
    log->release(before);
  }
  Status tidy() {
    TRY(recorder->reach({}));
    while (true) {
      const auto tidied = tidier->step(false);
      TRY(tidied);
      if (*tidied) return {};
    }
  }

  Status act() {
    const std::uint64_t choice = random.below(100);
    if (choice < 40) {
      const std::uint64_t offset = random.below(kVolumeBytes);
      const std::uint64_t most = random.chance(0.1) ? kVolumeBytes : 9000;
      return write({random.one_of({kFirst, kSecond}), offset,
                    1 + random.below(std::min(most, kVolumeBytes - offset))});
    }
    if (choice < 48) {
      return hold({random.one_of<std::set<VolumeId>>({{kFirst}, {kSecond}, {kFirst, kSecond}}),
                   random.chance(0.3) ? undo::Hold::Kind::kView : undo::Hold::Kind::kSnapshot});
    }
    if (choice < 58 && !kept.empty())
      shrink(kept.begin() + static_cast<int>(random.below(kept.size())));
    if (choice < 62) {
      TRY(recorder->before_checkpoint(lsn));
      checkpoint = lsn;
      return {};
    }
    for (int steps = 0; steps < 4; ++steps) TRY(tidier->step(random.chance(0.02)));
    return {};
  }

  Status check(const Kept& one) {
    if (one.hold->terms().only_lists) return {};
    for (const VolumeId volume : one.hold->terms().volumes) {
      const Extent all{volume, 0, kVolumeBytes / kBlockBytes * kBlockBytes};
      const auto content = one.view->read(image, all);
      TRY(content);
      if (*content != one.image.substr(MemoryImage::index(all), all.length))
        return fail("wrong bytes");
    }
    return {};
  }
  // Exactly the blocks that were written, up to a view of the present.
  Status check_changes() {
    undo::View now(log, log->hold(lsn, {{kFirst, kSecond}}), nullptr, {});
    for (const Kept& one : kept) {
      for (const VolumeId volume : one.hold->terms().volumes) {
        const auto changed = now.changed_since(*one.hold, {volume, 0, kVolumeBytes}, SIZE_MAX);
        TRY(changed);
        for (std::uint64_t at = 0; at < kVolumeBytes; at += kBlockBytes) {
          auto has_it = [&](const Extent& part) { return part.offset <= at && at < part.end(); };
          if (std::ranges::any_of(*changed, has_it) !=
              one.written.contains(MemoryImage::index({volume, at}))) {
            return fail("the list of changes is wrong at {}", at);
          }
        }
      }
    }
    now.abandon();
    return {};
  }

  fake::Random random{GetParam()};
  fake::Disk disk{GetParam()};
  undo::UndoFolder folder{disk, "/history"};
  MemoryImage image;
  Lsn lsn{};
  Lsn checkpoint{};
  std::uint64_t grafted_at = 0;
  std::shared_ptr<undo::UndoLog> log;
  std::optional<undo::Recorder> recorder;
  std::optional<undo::Tidier> tidier;
  std::vector<Kept> kept;
  std::vector<Kept> released;
};
INSTANTIATE_TEST_SUITE_P(Seeded, Model, testing::Range<std::uint64_t>(1, 21));

TEST_P(Model, EveryHoldShowsItsMomentThroughCrashes) {
  for (int round = 0; round < 12; ++round) {
    disk.crash_after(random.below(1500), fake::Crash::kKill);
    while (true) {
      const Status acted = act();
      if (disk.is_halted()) break;
      ASSERT_OK(acted);
      if (!kept.empty()) {
        ASSERT_OK(check(random.pick(kept)));
      }
      // A write that a crash cut off may be listed or not.
      if (round == 0) {
        ASSERT_OK(check_changes());
      }
    }
    random.chance(0.7) ? disk.power_cut() : disk.kill();
    if (random.chance(0.2)) lsn = checkpoint = Lsn{grafted_at = 12 * random.below(200) + round + 1};
    ASSERT_OK(open());
    for (const Kept& one : kept) ASSERT_OK(check(one));
  }
  for (const Kept& one : kept) log->release(one.hold);
  ASSERT_OK(tidy());
  EXPECT_THAT(disk.files(), testing::IsSubsetOf({"/history/new"}));
}

TEST_P(Model, ASnapshotOutlastsAStartBetweenAGraftAndItsFirstCheckpoint) {
  ASSERT_OK(hold({{kFirst}, undo::Hold::Kind::kSnapshot}));
  for (const std::uint64_t position : {5000, 9000, 300}) {
    lsn = checkpoint = Lsn{grafted_at = position};
    ASSERT_OK(open());
    ASSERT_OK(random.chance(0.5) ? write({kFirst, random.below(kVolumeBytes), 1}) : tidy());
    random.chance(0.5) ? disk.power_cut() : disk.kill();
    ASSERT_OK(open());
    EXPECT_OK(check(kept.at(0)));
  }
}

TEST_P(Model, AnOldSnapshotBehindPassingPointsKeepsEachBlockOnce) {
  image.fill({kFirst, 0, kVolumeBytes}, 'o');
  ASSERT_OK(hold({{kFirst}, undo::Hold::Kind::kSnapshot}));
  for (int point = 0; point < 40; ++point) {
    ASSERT_OK(hold({{kFirst, kSecond}, undo::Hold::Kind::kPoint}));
    if (kept.size() > 2) {
      log->release(kept[1].hold);
      kept.erase(kept.begin() + 1);
    }
    ASSERT_OK(tidy());
    EXPECT_EQ(log->spans().size(), 2);
    EXPECT_LT(disk.bytes_used(), kept[0].written.size() * kBlockBytes + 48 * kKiB);
    for (const VolumeId volume : {kFirst, kFirst, kSecond}) {
      ASSERT_OK(write({volume, random.below(kVolumeBytes - 9000), 9000}));
    }
  }
  EXPECT_OK(check(kept[0]));
}

TEST(Recorder, ALongSaveCanBeInterruptedAndReadsNothingTwice) {
  struct SlowImage final : store::Image {
    Status read(VolumeId /*volume*/, std::uint64_t /*offset*/, std::span<char> out) override {
      std::ranges::fill(out, 'x');
      bytes += out.size();
      if (bytes % kMiB == 0) recorder->interrupt();
      return {};
    }
    Result<std::optional<Extent>> next_data(const Extent& extent) override { return extent; }
    undo::Recorder* recorder = nullptr;
    std::uint64_t bytes = 0;
  } image;
  fake::Disk disk;
  const auto log =
      std::make_shared<undo::UndoLog>(undo::UndoFolder{disk, "/history"}, undo::Spans{}, 1);
  undo::Recorder recorder(log, 1, kGiB, std::nullopt);
  image.recorder = &recorder;
  const undo::Held hold = log->hold({}, {{kFirst}, undo::Hold::Kind::kPoint});
  const store::Record trim{.kind = store::RecordKind::kZero, .extent = {kFirst, 0, 5 * kMiB / 2}};
  for (const bool ends : {false, false, true}) {
    EXPECT_EQ(recorder.before_apply(image, {&trim, 1}).has_value(), ends);
  }
  EXPECT_OK(hold->health());
  EXPECT_EQ(image.bytes, trim.extent.length);
  EXPECT_EQ(log->spans().at(0)->content_bytes(), trim.extent.length);
}

TEST(Recorder, AnEntryThatIsDamagedAfterAPowerCutIsNotTakenForATornOne) {
  for (const bool hits_frame : {false, true}) {
    fake::Disk disk;
    disk.faults().keep_chance = 0;
    const undo::UndoFolder folder{disk, "/history"};
    auto log = std::make_shared<undo::UndoLog>(folder, undo::Spans{}, 1);
    undo::Recorder recorder(log, 1, kGiB, std::nullopt);
    const Extent block{kFirst, 0, kBlockBytes};
    MemoryImage image;
    image.fill(block, 'a');
    const undo::Held hold = log->hold({}, {{kFirst}, undo::Hold::Kind::kSnapshot});
    ASSERT_OK(recorder.reach({}));
    ASSERT_OK(disk.sync_folder("/"));
    const std::string path = folder.layer(hold->layer());
    const std::uint64_t entry = disk.peek(path)->size();
    const auto record = backlog::record_ending(Lsn{1}, block);
    ASSERT_OK(recorder.before_apply(image, {&record, 1}));
    image.fill(block, 'b');
    disk.power_cut();
    disk.flip_bit(path, hits_frame ? entry : disk.peek(path)->size() - 1);

    const auto found = recover(folder, {.store_id = 1, .head = record.end}, {}).value();
    log = std::make_shared<undo::UndoLog>(folder, found.spans, found.next_layer);
    const undo::Held again = log->hold_again(hold->layer(), hold->terms());
    ASSERT_NE(again, nullptr);
    const auto shown = undo::View(log, again, nullptr, {}).read(image, block);
    EXPECT_EQ(shown ? 0 : shown.error().code, store::kBadBlock);
  }
}

TEST(Recorder, ARepairOnAFullDiskFailsAndEndsNoHold) {
  fake::Disk disk;
  const auto log =
      std::make_shared<undo::UndoLog>(undo::UndoFolder{disk, "/history"}, undo::Spans{}, 1);
  undo::Recorder recorder(log, 1, kGiB, std::nullopt);
  const undo::Held hold = log->hold({}, {{kFirst}, undo::Hold::Kind::kSnapshot});
  ASSERT_OK(recorder.reach({}));
  disk.faults().capacity = disk.bytes_used();
  MemoryImage image;
  undo::View view(log, log->hold_like(*hold, {{kFirst}}), nullptr, {});
  EXPECT_FALSE(view.mend(image, {kFirst, 0, kBlockBytes}, Bytes(kBlockBytes, 'x'), recorder));
  EXPECT_OK(hold->health());
}

TEST(View, FindsItsDataInStepsOfBoundedWork) {
  constexpr std::uint64_t kSize = 200 * kMiB;
  struct Sparse final : store::Image {
    Status read(VolumeId /*volume*/, std::uint64_t /*offset*/, std::span<char> out) override {
      std::ranges::fill(out, '\0');
      return {};
    }
    Result<std::optional<Extent>> next_data(const Extent& extent) override {
      ++looks;
      if (extent.end() < kSize) return std::nullopt;
      return Extent{kFirst, kSize - kBlockBytes, kBlockBytes};
    }
    int looks = 0;
  } image;
  fake::Disk disk;
  const auto log =
      std::make_shared<undo::UndoLog>(undo::UndoFolder{disk, "/history"}, undo::Spans{}, 1);
  undo::Recorder recorder(log, 1, kGiB, std::nullopt);
  undo::View view(log, log->hold({}, {{kFirst}, undo::Hold::Kind::kPoint}), nullptr, {});
  std::vector<store::Record> scattered;
  for (std::uint64_t at = 0; at < kSize; at += 2 * kBlockBytes) {
    scattered.push_back({.kind = store::RecordKind::kZero, .extent = {kFirst, at, kBlockBytes}});
  }
  ASSERT_OK(recorder.before_apply(image, scattered));
  std::vector<Extent> data;
  for (std::uint64_t at = 0; at < kSize;) {
    const undo::View::DataRuns found = view.data_runs(image, {kFirst, at, kSize - at}, 256).value();
    EXPECT_LT(std::exchange(image.looks, 0), 5000);
    ASSERT_GT(found.end, at);
    at = found.end;
    data.insert(data.end(), found.runs.begin(), found.runs.end());
  }
  EXPECT_THAT(data, testing::ElementsAre(Extent{kFirst, kSize - kBlockBytes, kBlockBytes}));
}

TEST(Index, FindsWhatAMapFindsAtEveryDepth) {
  fake::Random random(1);
  for (const int count : {0, 1, 73, 74, 73 * 73, 73 * 73 + 1, 20'000}) {
    fake::Disk disk;
    undo::Patchwork map;
    undo::IndexWriter writer = undo::IndexWriter::create(disk, "/index").value();
    std::uint64_t end = 0;
    for (int i = 0; i < count; ++i) {
      const Extent extent{i < count / 2 ? kFirst : kSecond, end + random.below(3),
                          1 + random.below(9)};
      const undo::Patch patch{.at = random.next(), .piece_bytes = 9};
      ASSERT_OK(writer.add(extent, patch));
      map.lay_over(extent, patch);
      end = extent.end();
    }
    proto::IndexHeader header;
    ASSERT_OK(writer.finish(header));
    header = undo::Index::read_header(disk, "/index").value();
    undo::Index index(disk.open("/index", env::OpenMode::kExisting).value(), header.pages(),
                      header.levels());
    auto facts_of = [](const undo::Patchwork::Part& part) {
      return std::tuple(part.extent, part.patch->at, part.patch->skip);
    };
    for (int i = 0; i < 200; ++i) {
      const Extent asked{random.one_of({kFirst, kSecond}), random.below(end + 9),
                         1 + random.below(2000)};
      const std::size_t most = 1 + random.below(300);
      ASSERT_TRUE(std::ranges::equal(index.list(asked, most).value(), map.list(asked, most), {},
                                     facts_of, facts_of));
    }
  }
}

TEST(Eviction, SparesABusierDatabaseAndASmallOnesBurst) {
  std::vector<StepCost> steps(10, {{{"busy", 60}, {"flooded", 1}, {"small", 1}}});
  steps[1].by_database["small"] = 200;
  for (const std::size_t step : {6, 7, 8, 9}) steps[step].by_database["flooded"] = 150;
  const Eviction eviction = evict_to(1300, steps);
  EXPECT_EQ(eviction.of_all, 0);
  EXPECT_THAT(eviction.by_database, testing::ElementsAre(testing::Pair("flooded", 7)));
}

TEST(SpanCost, AFloodOfBlankSpacePaysForItsOwnIndex) {
  proto::IndexHeader about;
  proto::Share& quiet = *about.mutable_first()->add_shares();
  quiet.set_volume(1);
  quiet.set_patches(1);
  quiet.set_bytes(kBlockBytes);
  proto::Share& flooded = *about.mutable_first()->add_shares();
  flooded.set_volume(2);
  flooded.set_patches(100'000);
  about.set_file_bytes(kMiB);
  fake::Disk disk(1);
  const undo::Span span({disk, "/history"}, about, undo::Span::Form::kIndexed);
  EXPECT_LT(span.disk_bytes(VolumeId{1}), 2 * kBlockBytes);
  EXPECT_GT(span.disk_bytes(VolumeId{2}), span.disk_bytes() - 2 * kBlockBytes);
}

}  // namespace
}  // namespace tidemark::history
