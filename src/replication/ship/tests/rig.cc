#include "ship/tests/rig.h"

#include <xxhash.h>

#include "base/zeroes.h"
#include "compare/tests/copies.h"
#include "ship/batch.h"

namespace tidemark::ship {
namespace {

using store::kData;

constexpr std::uint64_t kEpoch = 1;
constexpr std::size_t kMostBatches = 1000;  // Besides one for each cut.

std::uint64_t hash_of(ByteView content) { return XXH3_64bits(content.data(), content.size()); }

}  // namespace

Rig::Rig(std::uint64_t pages, std::uint64_t save_bytes, std::uint64_t seed,
         std::uint64_t spool_bytes)
    : store::Rig(seed, pages * kPage),
      source(pages * kPage, '\0'),
      volumes_{{kData, pages * kPage}},
      save_bytes_(save_bytes),
      spool_bytes_(spool_bytes) {
  machine.on_death([this] {
    hang_up();
    outbox.reset();
    store.reset();
  });
  start();
}

void Rig::start() {
  restart();
  const backlog::Options chain{.folder = "/chain",
                               .save_bytes = save_bytes_,
                               .spool_bytes = spool_bytes_,
                               .random = world.random().next()};
  const auto folder = backlog::open_folder(machine.env().disk, Outbox::wants(*store, chain, Lsn{}));
  outbox = std::make_unique<Outbox>(machine.env(), *store, gate, folder.value());
}

void Rig::lose_chain() {
  CHECK(disk.remove("/chain/changes"));
  start();
}

void Rig::write_pages(std::uint64_t first, std::uint64_t count) {
  for (std::uint64_t page = first; page < first + count; ++page) {
    const Bytes data = store::pattern(written_.size(), kPage);
    note_written({write(kData, page * kPage, data), page * kPage, data});
  }
}

void Rig::zero_page(std::uint64_t page) {
  CHECK(wait_until([&] { return store->has_room(0, 1); }));
  note_written({store->append_zero({kData, page * kPage, kPage}), page * kPage, Bytes(kPage, 0)});
}

void Rig::note_written(Written written) {
  source.replace(written.offset, written.data.size(), written.data);
  source_hash_.reset();
  written_.push_back(std::move(written));
  sync();
  make_room();
}

void Rig::overflow_with(std::uint64_t page) {
  for (const Lsn end = store->head(); outbox->limit() < end;) write_pages(page);
}

void Rig::mark_cut() {
  if (!source_hash_) source_hash_ = hash_of(source);
  cut_hashes_.push_back(*source_hash_);
  outbox->cuts().add({.cut = {.number = cut_hashes_.size()}, .lsn = store->head()});
  make_room();
}

void Rig::fall_behind() {
  for (int cut = 0; cut < 100; ++cut) mark_cut();
  ASSERT_EQ(outbox->limit(), store->head());
}

void Rig::make_room() {
  outbox->make_room(feed ? std::optional(feed->position()) : std::nullopt);
  CHECK(wait_until([&] { return !outbox->spool().is_appending(); }));
}

void Rig::settle(Nanos duration) {
  world.run_until([] { return false; }, duration);
}

Copy Rig::empty_copy() { return {world.random().next(), Bytes(source.size(), '\0')}; }

void Rig::connect(Copy& copy, bool is_mute) {
  hang_up();
  proto::Ack first;
  first.set_store_id(copy.store_id);
  *first.mutable_durable() = copy.progress;
  std::optional<proto::DigestRequest> asked;
  auto begin = [&](Result<proto::Progress> start) {
    acknowledged_ = start.value();
    first_batch_ = start->batches();
    feed.emplace(*outbox, *start);
    copy_ = &copy;
  };
  Resume resume(machine.env(), *outbox, volumes_, kEpoch, first,
                {[&](proto::DigestRequest request) { asked = std::move(request); }, begin});
  compare::Answerer answerer(machine.env().loop, compare::copy_of_bytes(copy.content), volumes_);
  while (wait_until([&] { return asked || feed; }) && asked && !is_mute) {
    const proto::DigestRequest request = *std::exchange(asked, std::nullopt);
    if (!request.unvouched().empty()) {
      resume.on_digests({});
      continue;
    }
    answerer.answer(request.question(),
                    [&](const auto& answer) { resume.on_digests(as_digests(answer.value())); });
  }
}

void Rig::hang_up() {
  feed.reset();
  copy_ = nullptr;
}

void Rig::send_batch(std::uint64_t max_bytes) {
  if (!feed || feed->supply() == Feed::Supply::kNothing) return;
  std::optional<Draft> draft;
  ASSERT_TRUE(wait_for([&](Callback<> done) {
    feed->next(max_bytes, [&, done = std::move(done)](auto next) mutable {
      draft = std::move(next.value());
      done();
    });
  }));
  if (!draft) return;
  ASSERT_TRUE(draft->read_journal());
  Pieces pieces = pieces_of(draft->head, volumes_).value();
  ASSERT_TRUE(verify(draft->head, pieces, draft->data));
  ByteView data = draft->data;
  for (const auto& [extent, is_zero, checksum] : pieces.list) {
    if (is_zero) {
      copy_->content.replace(extent.offset, extent.length, extent.length, '\0');
      continue;
    }
    copy_->content.replace(extent.offset, extent.length, data.substr(0, extent.length));
    data.remove_prefix(extent.length);
  }
  sent_bytes += pieces.data_bytes;
  copy_->progress = draft->head.after();
  copy_->changes.add(pieces, copy_->progress);
  if (!draft->cut) return;
  copy_->cut = draft->cut->cut.number;
  copy_->cut_at = draft->cut->lsn;
  if (testing::Test::HasFailure()) return;
  EXPECT_EQ(hash_of(copy_->content), cut_hashes_.at(copy_->cut - 1))
      << "cut " << copy_->cut << " is wrong";
}

void Rig::acknowledge() {
  if (!feed || copy_->progress.batches() <= first_batch_) return;
  acknowledged_ = copy_->progress;
  outbox->on_delivered(delivery_of(acknowledged_));
  feed->on_delivered(acknowledged_.batches());
}

void Rig::commit() {
  acknowledge();
  if (!feed || acknowledged_.round() != 0) return;
  if (copy_->cut_at <= Lsn{acknowledged_.exact().lsn()}) outbox->on_committed(copy_->cut_at);
}

void Rig::drain() {
  const std::size_t last = cut_hashes_.size();
  for (std::size_t left = kMostBatches + last - copy_->cut; left > 0 && copy_->cut < last; --left) {
    send_batch();
    acknowledge();
  }
  EXPECT_EQ(copy_->cut, last);
}

void Rig::catch_up() {
  mark_cut();
  drain();
}

void Rig::stand_in(Copy& copy, std::size_t records) {
  proto::Progress& held = copy.progress;
  if (!is_exact(held)) return;
  auto next = std::ranges::upper_bound(written_, Lsn{held.exact().lsn()}, {}, &Written::end);
  for (; records > 0 && next != written_.end(); --records, ++next) {
    copy.content.replace(next->offset, next->data.size(), next->data);
    held.mutable_exact()->set_lsn(std::to_underlying(next->end));
    held.clear_partial();
    if (next->end >= Lsn{held.newest().lsn()}) held.clear_newest();
    held.set_batches(held.batches() + 1);
  }
  copy.changes = RecentChanges(held);
}

void relay_page(const Copy& from, Copy& to, std::uint64_t page) {
  if (!is_ahead_of(from.progress, to.progress)) return;
  to.content.replace(page * kPage, kPage, from.content, page * kPage, kPage);
  to.progress.clear_partial();
  if (reach_of(from.progress) > reach_of(to.progress)) {
    to.progress.mutable_newest()->set_lsn(std::to_underlying(reach_of(from.progress)));
  }
  to.changes = RecentChanges(to.progress);
}

void relay_all(const Copy& from, Copy& to) {
  if (is_exact(to.progress) && !is_ahead_of(from.progress, to.progress)) return;
  const auto lacking =
      is_exact(to.progress) ? from.changes.since(Lsn{to.progress.exact().lsn()}) : std::nullopt;
  if (lacking) {
    for (backlog::ExtentSet::Reader reader(*lacking); const auto extent = reader.next();) {
      to.content.replace(extent->offset, extent->length, from.content, extent->offset,
                         extent->length);
    }
  } else {
    to.content = from.content;
  }
  to.progress = from.progress;
  to.changes = RecentChanges(to.progress);
}

}  // namespace tidemark::ship
