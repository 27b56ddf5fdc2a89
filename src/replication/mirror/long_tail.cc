#include "mirror/long_tail.h"

#include <algorithm>
#include <cerrno>
#include <charconv>

#include "base/rules.h"
#include "env/faults.h"
#include "env/side_by_side.h"
#include "mirror/checked_file.h"

namespace tidemark::mirror {
namespace {

constexpr std::uint64_t kMaxFileBytes = 128 * kMiB;
constexpr std::size_t kSyncsAtOnce = 16;
constexpr std::size_t kMostSyncsInAJob = 4 * kSyncsAtOnce;  // A fence may wait for such a job.

Result<Tail> read_tail(env::Disk& disk, const std::string& path) {
  const auto content = read_file(disk, path, kMaxFileBytes);
  TRY(content);
  return Tail::decode(*content);
}

Status check_spare(env::Disk& disk, const LongTail::Place& place) {
  const auto free = disk.free_bytes(place.pieces);
  TRY(free);
  if (*free >= place.spare_bytes || !rule_holds("tails-give-space-back")) return {};
  return fail("its disk has no space to spare for tails");
}

Status write_piece(env::Disk& disk, const LongTail::Place& place, const std::string& path,
                   const Tail& piece) {
  TRY(disk.make_folders(place.pieces));
  TRY(check_spare(disk, place));
  const auto file = disk.open(path, env::OpenMode::kCreate);
  TRY(file);
  TRY((*file)->write(0, piece.encode()));
  (*file)->start_writeback();
  return {};
}

Status sync_piece(env::Disk& disk, const std::string& path) {
  const auto file = disk.open(path, env::OpenMode::kExisting);
  TRY(file);
  return rule_holds("sync-a-fenced-tails-pieces") ? (*file)->sync() : Status{};
}

}  // namespace

LongTail::LongTail(env::Disk& disk, env::Worker& worker, Place place, Tail newest)
    : disk_(disk),
      worker_(worker),
      place_(std::move(place)),
      newest_(std::make_shared<Tail>(std::move(newest))) {}

Result<std::unique_ptr<LongTail>> LongTail::load(env::Disk& disk, env::Worker& worker,
                                                 Place place) {
  auto newest = read_tail(disk, place.file);
  TRY(newest);
  auto tail = std::make_unique<LongTail>(disk, worker, std::move(place), std::move(*newest));
  const auto names = disk.list(tail->place_.pieces);
  if (!names && env::is_shortage(names.error())) return std::unexpected(names.error());
  for (const std::string& name : names.value_or(std::vector<std::string>{})) {
    std::uint64_t begin = 0;
    std::from_chars(name.data(), name.data() + name.size(), begin, 16);
    if (tail->path_of(Lsn{begin}).ends_with("/" + name)) tail->pieces_.push_back({Lsn{begin}});
  }
  return tail;
}

std::string LongTail::path_of(Lsn begin) const {
  return fmt::format("{}/{:016x}", place_.pieces, std::to_underlying(begin));
}

LongTail::~LongTail() {
  if (total_ != nullptr) *total_ -= counted_bytes_;
}

void LongTail::count_in(std::atomic<std::uint64_t>& total) {
  const std::scoped_lock lock(mutex_);
  total_ = &total;
  recount();
}

void LongTail::recount() {
  const std::uint64_t bytes = newest_->memory_bytes() + unwritten_bytes_;
  if (total_ != nullptr) *total_ += bytes - counted_bytes_.exchange(bytes);
}

Result<LongTail::Reach> LongTail::extend(const Run* run, Lsn trim, Lsn durable) {
  const std::scoped_lock lock(mutex_);
  trim_ = std::max(trim_, trim);
  durable_ = std::max(durable_, durable);
  // The last piece ends where the newest runs begin, so it must go before any of them.
  newest_->trim(has_pieces() ? Lsn{} : trim_, durable_);
  if (run != nullptr) TRY(newest_->append(*run));
  recount();
  return Reach{newest_->received(), newest_->end(), newest_->memory_bytes()};
}

LongTail::Reach LongTail::reach() const {
  const std::scoped_lock lock(mutex_);
  return {newest_->received(), newest_->end(), newest_->memory_bytes()};
}

void LongTail::shed() {
  {
    const std::scoped_lock lock(mutex_);
    trim_ = std::max(trim_, durable_);
  }
  tidy();
}

void LongTail::tidy() {
  const std::scoped_lock lock(mutex_);
  const Lsn trim = std::min(trim_, newest_->end());
  while (has_pieces() && (pieces_.size() > 1 ? pieces_[1].begin : newest_->begin()) <= trim) {
    const Piece& piece = pieces_.front();
    if (piece.unwritten) unwritten_bytes_ -= piece.unwritten->memory_bytes();
    worker_.run([&disk = disk_, path = path_of(piece.begin),
                 last_read = std::move(last_read_)] { std::ignore = disk.remove(path); },
                {});
    pieces_.pop_front();
  }
  newest_->trim(trim_, durable_);
  recount();
}

void LongTail::put_away(std::uint64_t bytes) {
  std::unique_lock lock(mutex_);
  if (newest_->memory_bytes() < bytes || newest_->received() <= newest_->begin()) return;
  auto piece = std::make_shared<const Tail>(newest_->split_off(bytes));
  const Lsn begin = piece->begin();
  unwritten_bytes_ += piece->memory_bytes();
  pieces_.push_back({begin, piece});
  lock.unlock();
  auto on_written = [this, begin](const Status& written) {
    if (!written) return void(disk_problem_ = written);
    const auto kept = std::ranges::find(pieces_, begin, &Piece::begin);
    if (kept == pieces_.end()) return;
    const std::scoped_lock held(mutex_);
    unwritten_bytes_ -= kept->unwritten->memory_bytes();
    recount();
    // Freeing many runs takes long too.
    worker_.run([freed = std::move(kept->unwritten)]() mutable { freed.reset(); }, {});
  };
  worker_.compute(
      [&disk = disk_, place = place_, path = path_of(begin), piece]() mutable {
        return write_piece(disk, place, path, *std::exchange(piece, {}));
      },
      lifetime_.guard(on_written));
}

void LongTail::check_space() {
  if (!has_pieces()) return;
  worker_.compute([&disk = disk_, place = place_] { return check_spare(disk, place); },
                  lifetime_.guard([this](const Status& checked) {
                    if (!checked) disk_problem_ = checked;
                  }));
}

// Fewer than a round of syncs wait, so the pieces of a short backlog go without any.
void LongTail::sync_pieces(env::Worker& syncer) {
  if (is_syncing_ || !sync_failure_) return;
  std::vector<Lsn> begins;
  std::vector<std::string> paths;
  for (auto piece = std::ranges::lower_bound(pieces_, unsynced_from_, {}, &Piece::begin);
       piece != pieces_.end() && !piece->unwritten && paths.size() < kMostSyncsInAJob; ++piece) {
    begins.push_back(piece->begin);
    paths.push_back(path_of(piece->begin));
  }
  if (paths.size() < kSyncsAtOnce) return;
  is_syncing_ = true;
  auto sync = [&disk = disk_, paths = std::move(paths)] {
    std::vector<Status> synced(paths.size());
    env::side_by_side(paths.size(), kSyncsAtOnce,
                      [&](std::size_t i) { synced[i] = sync_piece(disk, paths[i]); });
    return synced;
  };
  auto on_synced = [this, &syncer, begins](const std::vector<Status>& synced) {
    is_syncing_ = false;
    // A piece may have been trimmed meanwhile.
    auto is_kept = [this](Lsn begin) { return has_pieces() && begin >= pieces_.front().begin; };
    std::size_t done = 0;
    for (; done < synced.size() && (synced[done] || !is_kept(begins[done])); ++done) {
      unsynced_from_ = begins[done] + 1;
    }
    for (std::size_t i = done; i < synced.size(); ++i) {
      if (synced[i] || synced[i].error().code == EMFILE || synced[i].error().code == ENFILE)
        continue;
      disk_problem_ = sync_failure_ = synced[i];
    }
    if (on_saved_) return save(std::exchange(on_saved_, {}));
    if (done == synced.size()) sync_pieces(syncer);
  };
  syncer.compute(std::move(sync), lifetime_.guard(std::move(on_synced)));
}

void LongTail::save(Callback<Status> done) {
  if (is_syncing_) return void(on_saved_ = std::move(done));
  std::vector<std::pair<std::string, std::shared_ptr<const Tail>>> unsynced;
  for (auto piece = std::ranges::lower_bound(pieces_, unsynced_from_, {}, &Piece::begin);
       piece != pieces_.end(); ++piece) {
    unsynced.emplace_back(path_of(piece->begin), piece->unwritten);
  }
  auto write = [&disk = disk_, place = place_, unsynced, newest = newest_,
                has_pieces = has_pieces(), synced_so_far = sync_failure_]() -> Status {
    if (!rule_holds("save-fenced-tails")) return {};
    TRY(synced_so_far);
    TRY(env::try_side_by_side(unsynced.size(), kSyncsAtOnce, [&](std::size_t i) {
      const auto& [path, unwritten] = unsynced[i];
      return unwritten ? write_file(disk, path, unwritten->encode()) : sync_piece(disk, path);
    }));
    if (has_pieces) TRY(disk.sync_folder(place.pieces));
    return write_file(disk, place.file, newest->encode());
  };
  worker_.compute(write, lifetime_.guard(std::move(done)));
}

void LongTail::discard() {
  worker_.run(
      [&disk = disk_, place = place_,
       memory =
           std::tuple(std::move(newest_), std::move(pieces_), std::move(last_read_))]() mutable {
        memory = {};
        std::ignore = disk.remove(place.file);
        std::ignore = disk.remove(place.pieces);
      },
      {});
}

proto::Tail LongTail::summary() const {
  const std::scoped_lock lock(mutex_);
  proto::Tail summary = newest_->part(Lsn{}, 0);
  if (has_pieces()) summary.set_begin(std::to_underlying(pieces_.front().begin));
  return summary;
}

proto::Tail LongTail::summary_with_cuts() const {
  proto::Tail all = summary();
  *all.mutable_cuts() = newest_->cuts();
  return all;
}

// Nobody gets the beginning of a write that the tail does not have whole.
proto::Tail LongTail::part_of(const Tail& piece, Lsn from, std::uint64_t max_bytes) const {
  proto::Tail part = piece.part(from, max_bytes);
  const Lsn end = reach().end;
  while (!part.runs().empty() && end_of(*part.runs().rbegin()) > end) {
    part.mutable_runs()->RemoveLast();
  }
  return part;
}

void LongTail::fetch(Lsn from, std::uint64_t max_bytes, Callback<Result<proto::Tail>> done) {
  if (std::unique_lock lock(mutex_); !has_pieces() || from >= newest_->begin()) {
    proto::Tail part = newest_->part(from, max_bytes);
    lock.unlock();
    return done(std::move(part));
  }
  const auto next = std::ranges::upper_bound(pieces_, from, {}, &Piece::begin);
  const Piece& piece = next == pieces_.begin() ? *next : *std::prev(next);
  if (piece.unwritten) return done(part_of(*piece.unwritten, from, max_bytes));
  if (last_read_ && last_read_->begin() == piece.begin)
    return done(part_of(*last_read_, from, max_bytes));
  worker_.compute(
      [&disk = disk_, path = path_of(piece.begin),
       former = std::move(last_read_)]() mutable -> Result<std::shared_ptr<const Tail>> {
        former.reset();
        auto read = read_tail(disk, path);
        TRY(read);
        return std::make_shared<const Tail>(std::move(*read));
      },
      lifetime_.guard([=, this, done = std::move(done)](auto read) mutable {
        if (!read) return done(std::unexpected(read.error()));
        last_read_ = std::move(*read);
        done(part_of(*last_read_, from, max_bytes));
      }));
}

}  // namespace tidemark::mirror
