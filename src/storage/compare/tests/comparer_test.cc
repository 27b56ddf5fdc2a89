// Two stores that differ in every way. What the comparer finds is checked against their bytes.
#include "compare/comparer.h"

#include "compare/tests/copies.h"
#include "store/buffer_rehearsal.h"
#include "store/tests/rig.h"

namespace tidemark::compare {
namespace {

using store::kData;
using store::pattern;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t kBlock = store::kBlockBytes;
constexpr std::uint64_t kLeaf = store::kSumsInPage * kBlock;
const std::string kFile = "/shard/volumes/data";
const std::string kTree = "/shard/checksums/1";
const std::string kSpare = "/shard/checksums/spare-1";
const std::string kDigests = "/shard/checksums/digests-1";

// A store with one volume, on a machine of its own.
class Holder {
 public:
  Holder(fake::World& world, const std::string& name, std::uint64_t size)
      : machine(world.add_machine(name, "east")), disk(machine.disk()), world_(world), size_(size) {
    machine.on_death([this] { store.reset(); });
  }

  void start() {
    if (store || !machine.is_running()) machine.restart();
    store =
        store::Store::open(machine.env(), {"/shard", "east/0", kMiB, {{"data", size_}}}).value();
  }
  void put_in_file(const std::string& path, std::uint64_t offset, ByteView bytes) {
    CHECK(disk.make_folders("/shard/volumes"));
    const auto file = disk.open(path, env::OpenMode::kCreate).value();
    CHECK(file->write(offset, bytes) && file->sync());
  }
  Bytes file(const std::string& path) {
    Bytes bytes(disk.peek(path)->size(), '\0');
    CHECK(disk.open(path, env::OpenMode::kExisting).value()->read(0, bytes));
    return bytes;
  }
  void write(std::uint64_t offset, ByteView data) {
    for (std::uint64_t at = 0; at < data.size(); at += 64 * kKiB) {
      make_room();
      store->append_write(kData, offset + at, data.substr(at, 64 * kKiB));
    }
  }
  void zero(std::uint64_t offset, std::uint64_t length) {
    make_room();
    store->append_zero({kData, offset, length});
  }
  void apply() {
    store->set_apply_limit(store->head());
    CHECK(world_.run_until([&] { return store->applied() == store->head(); }));
  }
  void drain() {
    apply();
    CHECK(world_.run_until([&] { return store->is_at_rest(); }));
  }
  Copy copy() {
    return {[this](Pages pages, Callback<Result<Pages>> done) {
              store->blocks().digests(std::move(pages), std::move(done));
            },
            [this](const Extent& extent, Callback<Result<Bytes>> done) {
              read_bytes += extent.length;
              store->read(extent, std::move(done), store::OnBad::kMark);
            }};
  }
  Bytes read(const Extent& extent) {
    std::optional<Bytes> bytes;
    store->read(
        extent, [&](const Result<Bytes>& read) { bytes = read.value(); }, store::OnBad::kMark);
    CHECK(world_.run_until([&] { return bytes.has_value(); }));
    return bytes.value_or("");
  }

  fake::Machine& machine;
  fake::Disk& disk;
  std::unique_ptr<store::Store> store;
  bool stages = false;  // What has to leave the journal is not applied.
  std::uint64_t read_bytes = 0;

 private:
  void make_room() {
    if (store->has_room(64 * kKiB, 1)) return;
    stages ? store->set_spill_limit(store->head()) : store->set_apply_limit(store->head());
    CHECK(world_.run_until([&] { return store->has_room(64 * kKiB, 1); }));
  }

  fake::World& world_;
  std::uint64_t size_;
};

struct Pair {
  explicit Pair(std::uint64_t size, std::uint64_t seed = 1)
      : world(seed), volumes{{kData, size}}, ours(world, "a", size), theirs(world, "b", size) {}

  void fill(ByteView content, std::uint64_t offset = 0) {
    for (Holder* holder : {&ours, &theirs}) {
      if (!holder->store) holder->start();
      holder->write(offset, content);
      holder->drain();
    }
  }
  Ask ask(Holder& holder) { return ask_of(holder.machine.env().loop, holder.copy(), volumes); }
  Result<Differences> step(Comparer& comparer) {
    std::optional<Result<Differences>> found;
    comparer.next([&](Result<Differences> next) { found = std::move(next); });
    CHECK(world.run_until([&] { return found.has_value(); }));
    ++steps;
    return found.value_or(Differences{});
  }
  std::vector<Extent> differences(
      Comparer::Options options = {}, const std::function<void()>& between_steps = [] {}) {
    steps = ours.read_bytes = theirs.read_bytes = 0;
    Comparer comparer(ours.machine.env().loop, volumes, ask(ours), ask(theirs), options);
    std::vector<Extent> all;
    while (comparer.place()) {
      const Differences found = step(comparer).value();
      all.insert(all.end(), found.extents.begin(), found.extents.end());
      between_steps();
    }
    EXPECT_TRUE(std::ranges::is_sorted(all));
    return all;
  }
  std::uint64_t read_bytes() const { return ours.read_bytes + theirs.read_bytes; }

  fake::World world;
  VolumeSizes volumes;
  Holder ours;
  Holder theirs;
  std::uint64_t steps = 0;
};

TEST(Comparer, FindsScatteredBlocksAtEveryLevelAndReadsNone) {
  Pair pair(2 * kTiB + 512);
  const std::vector<Extent> changed{{kData, 5 * kBlock, kBlock},
                                    {kData, 3 * kGiB + kLeaf, 2 * kBlock},
                                    {kData, kTiB, kBlock},
                                    {kData, 2 * kTiB, 512}};
  for (const std::uint64_t offset : {0UL, 3 * kGiB, 600 * kGiB}) {
    pair.fill(pattern(offset, 3 * kLeaf), offset);
  }
  EXPECT_THAT(pair.differences(), IsEmpty());
  EXPECT_EQ(pair.steps, 1);
  for (const Extent& extent : changed) pair.ours.write(extent.offset, pattern(7, extent.length));
  pair.ours.drain();
  EXPECT_EQ(pair.differences(), changed);
  EXPECT_EQ(pair.steps, 4);
  EXPECT_EQ(pair.read_bytes(), 0);
  EXPECT_THAT(pair.differences({.from = {kData, kTiB + 1}}), ElementsAre(changed[2], changed[3]));
}

TEST(Comparer, EqualContentHasEqualDigestsHoweverItGotThere) {
  Pair pair(2 * kGiB);
  const Bytes content =
      pattern(1, 2 * kLeaf + kBlock) + Bytes(2 * kLeaf, '\0') + pattern(2, kBlock);
  pair.theirs.put_in_file(kFile, 0, content);
  pair.theirs.start();
  ASSERT_TRUE(pair.world.run_until(
      [&] { return pair.theirs.store->blocks().counts().unknown_bytes == 0; }));
  pair.theirs.zero(kGiB + kBlock, kBlock);
  pair.theirs.drain();
  pair.ours.start();
  for (const Bytes& version : {pattern(3, content.size()), content}) {  // So the slots differ.
    pair.ours.write(0, version);
    pair.ours.drain();
  }
  EXPECT_THAT(pair.differences(), IsEmpty());
  EXPECT_EQ(pair.steps, 1);
}

// compare-what-the-buffers-have
TEST(Comparer, ChecksumsInBuffersCountLikeThoseInLeaves) {
  Pair pair(2 * kGiB);
  pair.fill(pattern(1, kLeaf + kBlock));  // Elsewhere the buffers have no leaf below them.
  const auto offset_of = [](std::uint64_t place) { return place * 331 * kBlock; };
  const auto scatter = [&](Holder& holder, std::uint64_t step, std::uint64_t version) {
    for (std::uint64_t place = 0; place < 1000; place += step) {
      holder.write(offset_of(place), pattern(place + version, kBlock));
    }
    holder.drain();
    pair.world.run_for(30s);
    ASSERT_EQ(holder.store->slowing().logged_runs, 0);
  };
  scatter(pair.theirs, 1, 0);
  const store::BufferRehearsal buffers(100);
  scatter(pair.ours, 1, 0);
  EXPECT_THAT(pair.differences(), IsEmpty());
  EXPECT_EQ(pair.steps, 1);

  std::vector<Extent> changed;
  for (std::uint64_t place = 0; place < 1000; place += 9) {
    changed.push_back({kData, offset_of(place), kBlock});
  }
  scatter(pair.ours, 9, 1000);
  EXPECT_EQ(pair.differences(), changed);
  EXPECT_EQ(pair.read_bytes(), 0);
}

// compare-what-the-log-has
TEST(Comparer, ChecksumsInTheLogCountLikeThoseInTheTree) {
  for (const std::uint64_t places : {200, 3000}) {  // More than one answer works out.
    Pair pair(2 * kTiB);
    const auto scatter = [&](Holder& holder) {
      holder.start();
      for (std::uint64_t place = 0; place < places; ++place) {
        holder.write(place * 77 * kLeaf, pattern(place, kBlock));
      }
      holder.drain();
    };
    scatter(pair.theirs);
    ASSERT_TRUE(
        pair.world.run_until([&] { return pair.theirs.store->slowing().logged_runs == 0; }));
    scatter(pair.ours);
    EXPECT_THAT(pair.differences(), IsEmpty());
    EXPECT_TRUE(places > 200 || pair.steps == 1) << pair.steps;

    std::vector<Extent> changed;
    for (std::uint64_t place = 0; place < places; place += 2) {
      changed.push_back({kData, place * 77 * kLeaf + place % 4 * kBlock, kBlock});
      pair.theirs.write(changed.back().offset, pattern(places, kBlock));
    }
    pair.theirs.drain();
    EXPECT_EQ(pair.differences(), changed);
    EXPECT_EQ(pair.read_bytes(), 0);
    EXPECT_GT(pair.ours.store->slowing().logged_runs, places / 2);
    EXPECT_GT(pair.theirs.store->slowing().logged_runs, places / 8);
  }
}

// unknown-equals-nothing
TEST(Comparer, ReadsWhatHasNoChecksumYetButNoHoles) {
  Pair pair(kTiB);
  for (Holder* holder : {&pair.ours, &pair.theirs}) {
    holder->put_in_file(kFile, 700 * kGiB, pattern(1, 4 * kLeaf));
  }
  pair.theirs.put_in_file(kFile, 700 * kGiB + 777 * kBlock, "other");
  pair.ours.start();
  pair.theirs.start();
  EXPECT_THAT(pair.differences(), ElementsAre(Extent{kData, 700 * kGiB + 777 * kBlock, kBlock}));
  EXPECT_LE(pair.read_bytes(), 8 * kLeaf);
}

TEST(Comparer, AFirstCopyReadsNothing) {
  Pair pair(kTiB);
  pair.ours.put_in_file(kFile, kGiB, pattern(1, kLeaf));
  pair.ours.start();
  pair.theirs.start();
  EXPECT_THAT(pair.differences({.sends_ours = true}), ElementsAre(Extent{kData, kGiB, kLeaf}));
  EXPECT_EQ(pair.read_bytes(), 0);
}

TEST(Comparer, ALargeTrimInTheJournalIsNotRead) {
  Pair pair(kTiB);
  pair.fill(pattern(1, kLeaf), kGiB);
  pair.ours.zero(0, kTiB - kBlock);
  EXPECT_THAT(pair.differences(), ElementsAre(Extent{kData, kGiB, kLeaf}));
  EXPECT_EQ(pair.read_bytes(), 0);
}

TEST(Comparer, ChecksumsThatBothHaveLostAreNotEqual) {
  Pair pair(kLeaf);
  pair.fill(pattern(1, kLeaf));
  for (Holder* holder : {&pair.ours, &pair.theirs}) {
    for (const std::string& path : {kTree, kSpare}) {
      holder->put_in_file(path, 0, pattern(2, holder->file(path).size()));
    }
    holder->start();
  }
  EXPECT_THAT(pair.differences(), ElementsAre(Extent{kData, 0, kLeaf}));
}

// read-a-doubted-volume
TEST(Comparer, AnOldFileUnderACurrentTreeIsReadUntilTheScrubHasListedWhatItLacks) {
  Pair pair(4 * kLeaf);
  const Bytes old = pattern(1, 4 * kLeaf);
  const std::vector<Extent> lacking{{kData, kBlock, kBlock}, {kData, 3 * kLeaf, kBlock}};
  pair.fill(old);
  for (const Extent& extent : lacking) pair.fill(pattern(2, kBlock), extent.offset);
  pair.theirs.put_in_file(kFile, 0, old);
  pair.theirs.start();
  EXPECT_EQ(pair.differences(), lacking);
  EXPECT_EQ(pair.read_bytes(), old.size());
  pair.world.run_for(1min);
  EXPECT_EQ(pair.differences(), lacking);
  EXPECT_EQ(pair.read_bytes(), 2 * kBlock);
}

TEST(Comparer, RememberedDigestsThatAreOldDamagedOrMissingAreWorkedOutAgain) {
  Pair pair(2 * kGiB);
  pair.fill(pattern(1, 4 * kLeaf));
  EXPECT_THAT(pair.differences(), IsEmpty());
  const Bytes old = pair.ours.file(kDigests);
  pair.ours.write(kLeaf, "new");
  pair.ours.drain();
  for (const Bytes& digests : {old, pattern(2, old.size()), Bytes(old.size(), '\0')}) {
    pair.ours.put_in_file(kDigests, 0, digests);
    EXPECT_THAT(pair.differences(), ElementsAre(Extent{kData, kLeaf, kBlock}));
    EXPECT_EQ(pair.read_bytes(), 0);
  }
}

TEST(Comparer, ATreeWithNoDigestsGetsThemInTheBackground) {
  constexpr std::uint64_t kLeaves = 2500;  // More than one step works out.
  Pair pair(kLeaves * kLeaf);
  for (Holder* holder : {&pair.ours, &pair.theirs}) {
    holder->start();
    for (std::uint64_t leaf = 0; leaf < kLeaves; ++leaf)
      holder->write(leaf * kLeaf, pattern(leaf, 16));
    holder->drain();
  }
  for (const Nanos rest : {Nanos{}, Nanos{1min}}) {
    CHECK(pair.ours.disk.remove(kDigests));
    pair.ours.start();
    pair.world.run_for(rest);
    pair.ours.start();
    const std::uint64_t before = pair.ours.disk.counters().bytes_read;
    EXPECT_THAT(pair.differences(), IsEmpty());
    EXPECT_EQ(pair.read_bytes(), 0);
    const std::uint64_t pages = (pair.ours.disk.counters().bytes_read - before) / kBlock;
    EXPECT_LT(pages, rest == 0s ? kLeaves + 50 : 10);
  }
}

TEST(Comparer, RefusesMalformedQuestionsAndAnswers) {
  Pair pair(kLeaf);
  env::Loop& loop = pair.ours.machine.env().loop;
  const Bytes content(kLeaf, 'x');
  const auto error_of = [&](Ask theirs) {
    Comparer comparer(loop, pair.volumes, ask_of(loop, copy_of_bytes(content), pair.volumes),
                      std::move(theirs), {});
    const Result<Differences> found = pair.step(comparer);
    return found ? "" : found.error().message;
  };
  using Page = proto::Question::Page;
  for (const auto spoil :
       {+[](Page& page) { page.set_level(0); }, +[](Page& page) { page.set_level(UINT32_MAX); },
        +[](Page& page) { page.set_first(1); }, +[](Page& page) { page.set_first(1ULL << 63U); },
        +[](Page& page) { page.set_volume(1); }}) {
    Ask ask = ask_of(loop, copy_of_bytes(content), pair.volumes);
    EXPECT_THAT(error_of([&](proto::Question question, auto done) {
                  spoil(*question.mutable_pages(0));
                  ask(std::move(question), std::move(done));
                }),
                HasSubstr("which this copy lacks"));
  }
  for (const auto& [pages, digests] : {std::pair(0, 1), {2, 1}, {1, 0}, {1, 513}}) {
    proto::Answer answer;
    while (answer.pages_size() < pages) answer.add_pages()->mutable_digests()->Resize(digests, 0);
    EXPECT_THAT(error_of([&](const proto::Question&, auto done) {
                  loop.post([&, done = std::move(done)]() mutable { done(answer); });
                }),
                HasSubstr("not asked for"));
  }
}

// Full volumes, written or adopted, with changes in their trees, checksums in memory, staging and
// journals. Both take the same changes during the walk, as from a caller that forwards them.
class Shuffle : public Pair {
 public:
  static constexpr std::uint64_t kSize = 3 * kLeaf + 3 * kBlock + 512;

  explicit Shuffle(std::uint64_t seed) : Pair(kSize, seed) {}

  void play() {
    const Bytes common = pattern(1, kSize);
    for (Holder* holder : {&ours, &theirs}) {
      const bool is_adopted = random_.chance(0.3);
      if (is_adopted) holder->put_in_file(kFile, 0, common);
      holder->start();
      if (!is_adopted && random_.chance(0.9)) holder->write(0, common);
      for (int left = random_.one_of({0, 1, 4}); left > 0; --left) diverge(*holder);
    }
    const bool is_busy = random_.chance(0.5);
    const std::vector<Extent> found = differences({.sends_ours = is_busy}, [&] {
      if (!is_busy) return;
      for (int left = 4; left > 0; --left) change({&ours, &theirs});
      Holder& one = random_.chance(0.5) ? ours : theirs;
      random_.chance(0.5) ? one.drain() : one.store->set_apply_limit(one.store->head());
    });
    const Bytes wanted = ours.read({kData, 0, kSize});
    Bytes made = theirs.read({kData, 0, kSize});
    for (const auto& [volume, offset, length] : found) {
      for (std::uint64_t at = offset; at < offset + length && !is_busy; at += kBlock) {
        ASSERT_NE(made.compare(at, kBlock, wanted, at, kBlock), 0) << at;
      }
      made.replace(offset, length, wanted, offset, length);
    }
    EXPECT_TRUE(made == wanted);
  }

 private:
  void change(std::initializer_list<Holder*> holders) {
    const std::uint64_t grain = random_.one_of({1UL, kBlock, kLeaf});
    const std::uint64_t offset = random_.below(kSize) / grain * grain;
    const bool is_zeroes = random_.chance(0.3);
    const std::uint64_t length = std::min(
        kSize - offset, random_.one_of({1UL, kBlock, 5000UL, is_zeroes ? 2 * kLeaf : 600 * kKiB}));
    const Bytes data = is_zeroes ? Bytes() : pattern(random_.next(), length);
    for (Holder* holder : holders) {
      is_zeroes ? holder->zero(offset, length) : holder->write(offset, data);
    }
  }

  void diverge(Holder& holder) {
    random_.chance(0.5) ? holder.drain() : holder.apply();
    holder.stages = random_.chance(0.5);
    for (int left = random_.one_of({1, 3, 20}); left > 0; --left) change({&holder});
    if (random_.chance(0.3)) holder.apply();
    if (random_.chance(0.7)) return;
    holder.machine.power_cut();
    holder.start();
    holder.stages = false;
  }

  fake::Random& random_ = world.random();
};

// compare-what-the-tree-lacks
TEST(ComparerModel, FindsExactlyWhatDiffersWhereverItLies) {
  const char* asked = std::getenv("TIDEMARK_COMPARE_SEEDS");
  const std::uint64_t seeds = asked != nullptr ? std::stoull(asked) : 60;
  for (std::uint64_t seed = 1; seed <= seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Shuffle(seed).play();
  }
}

}  // namespace
}  // namespace tidemark::compare
