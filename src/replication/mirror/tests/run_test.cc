#include "mirror/run.h"

#include <gmock/gmock.h>

#include <random>

#include "mirror/checked_file.h"
#include "mirror/tail.h"
#include "store/tests/rig.h"
#include "wire/extents.h"

namespace tidemark::mirror {
namespace {

using store::kLog;
const ship::VolumeSizes kVolumes{{kLog, kMiB}};

class Runs : public store::StoreTest {
 protected:
  void SetUp() override {
    restart();
    begin = store->append_note("");
    store->append_write(kLog, 3, "eleven byte");
    store->append_zero({kLog, 100, 5000});
    store->append_note("note");
  }

  void expect_the_records(const proto::Tail& part) {
    const auto records = records_of(part, begin, kVolumes);
    ASSERT_TRUE(records) << records.error().message;
    auto record = records->begin();
    ASSERT_EQ(records->size(), 3);
    const auto compare = [&](const store::Record& own, ByteView payload) {
      EXPECT_EQ(std::tie(record->end, record->kind, record->extent, record->checksum),
                std::tie(own.end, own.kind, own.extent, own.checksum));
      EXPECT_EQ(record++->payload, payload);
    };
    EXPECT_TRUE(store->read_journal(begin, store->head())->for_each(compare));
  }

  Lsn begin{};
};

// check-each-run
TEST_F(Runs, AFlippedBitIsNeitherKeptNorHandedOn) {
  proto::Tail part;
  *part.add_runs() = copy_of(RunReader(*store, "secret").read(begin).value());
  expect_the_records(part);
  Bytes& data = *part.mutable_runs(0)->mutable_data();
  for (std::size_t at = 0; at < data.size(); ++at) {
    data[at] ^= 4;
    const bool is_padding = (at >= 59 && at < 64) || at >= data.size() - 4;
    EXPECT_EQ(Tail("s", 1).append(view_of(part.runs(0))).has_value(), is_padding) << at;
    EXPECT_EQ(records_of(part, begin, kVolumes).has_value(), is_padding) << at;
    data[at] ^= 4;
  }
}

TEST_F(Runs, EndWithAWriteFarBeforeTheHead) {
  RunReader reader(*store, "secret");
  std::vector<Lsn> ends{store->head()};
  for (const int records : {1, 3, 1}) {
    for (int i = 0; i < records; ++i) store->append_write(kLog, 0, Bytes(160 * kKiB, 'x'));
    reader.note_write();
    ends.push_back(store->head());
  }
  for (Lsn from = ends.front(); from < store->head();) {
    const mirror::Run run = reader.read(from).value();
    from = run.end();
    EXPECT_EQ(run.is_whole, std::ranges::count(ends, from) == 1);
  }
}

TEST_F(Runs, AreJoinedFromAnyRecordWhateverTheirHashes) {
  const Lsn last_whole = store->head();
  store->append_note("the beginning of a write");
  proto::Tail part;
  for (Lsn from = store->tail(); from < store->head();) {
    const Lsn to = store->boundary_within(from, store->head(), 130);
    proto::Run& run = *part.add_runs();
    run = read_run(*store->read_journal(from, to), from).value();
    ASSERT_TRUE(vouch_for(run, *store, "secret"));
    run.set_is_whole(to <= last_whole);
    from = to;
  }
  EXPECT_EQ(end_of(join_runs(part, begin).value()), last_whole);
  EXPECT_FALSE(join_runs(part, last_whole).value().is_whole());
  EXPECT_FALSE(join_runs(part, store->head()));
  part.mutable_runs()->rbegin()->set_is_whole(true);
  const proto::Run joined = join_runs(part, begin).value();
  EXPECT_TRUE(check_run(view_of(joined)));
  EXPECT_EQ(view_of(joined).vouchers, RunReader(*store, "secret").read(begin).value().vouchers);
  part.mutable_runs()->DeleteSubrange(1, 1);
  EXPECT_FALSE(join_runs(part, begin));
}

TEST_F(Runs, RememberedVouchersEqualFreshOnesWhereverARunBegins) {
  std::mt19937 random(1);
  RunReader reader(*store, "secret");
  std::vector<Lsn> begins{begin};
  for (int step = 0; step < 300; ++step) {
    begins.push_back(store->head());
    store->append_write(kLog, 0, ByteView(Bytes(1 + random() % 600, 'x')));
    if (random() % 3 == 0) continue;
    const Lsn from = begins[begins.size() - 1 - random() % std::min<std::size_t>(begins.size(), 9)];
    EXPECT_EQ(copy_of(reader.read(from).value()).SerializeAsString(),
              copy_of(RunReader(*store, "secret").read(from).value()).SerializeAsString());
  }
}

TEST_F(Runs, ATailSavedInVersion1GivesTheSameRecords) {
  proto::Tail saved;
  saved.set_format(1);
  saved.set_begin(std::to_underlying(begin));
  saved.set_end(std::to_underlying(store->head()));
  proto::Run& run = *saved.add_runs();
  run.set_begin(saved.begin());
  run.set_is_whole(true);
  run.set_data("eleven bytenote");
  wire::add_extent(*run.mutable_old_extents(), {kLog, 3, 11}, false);
  wire::add_extent(*run.mutable_old_extents(), {kLog, 100, 5000}, true);
  wire::add_extent(*run.mutable_old_extents(), {.length = 4}, false);
  for (const bool is_note : {false, false, true}) run.add_old_is_note(is_note);
  const auto tail = Tail::decode(with_checksum(saved.SerializeAsString()));
  ASSERT_TRUE(tail) << tail.error().message;
  expect_the_records(tail->part(begin, kMiB));
}

}  // namespace
}  // namespace tidemark::mirror
