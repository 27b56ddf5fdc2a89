#include "mirror/tail_keeper.h"

#include <algorithm>
#include <cerrno>
#include <charconv>

#include "base/rules.h"
#include "env/faults.h"
#include "mirror/run.h"
#include "wire/record.h"

namespace tidemark::mirror {
namespace {

// A writer that goes on cannot do without this one. Its tail loses the front, which a takeover
// notices.
constexpr std::uint64_t kSheddingMemoryBytes = kMaxMemoryBytes + 4 * kMiB;
constexpr const char* kPiecesSuffix = "-pieces";
constexpr const char* kStarved = "its processor is starved";
constexpr std::uint64_t kAmpleMemoryBytes = kMaxMemoryBytes / 2;  // Past it, runs go to files.
constexpr std::uint64_t kPressedMemoryBytes =
    kMaxMemoryBytes / 3 * 2;  // Past it, writers slow down.
constexpr std::uint64_t kMostFencedMemoryBytes = kMaxMemoryBytes / 4 * 3;  // Past it, trails go.
constexpr std::uint64_t kPiecesPerAmpleMemory = 12;
constexpr std::uint64_t kMostFenceMarginBytes = 16 * kMiB;
constexpr std::uint64_t kPartBytes = 256 * kKiB;
constexpr std::uint64_t kMostPartBytes = kMiB;
constexpr Nanos kSweepInterval = 1s;
constexpr Nanos kLoadInterval = 100ms;
constexpr Nanos kShortestSilence = 450ms;
constexpr Nanos kKeepingUpMemory = 500ms;
constexpr std::uint64_t kPulsesPerSpaceCheck = 5;
constexpr std::size_t kMostReleased = 4096;  // Past it, the oldest counts as lost.

std::uint64_t id_of(const std::string& name) {
  std::uint64_t id = 0;
  std::from_chars(name.data(), name.data() + name.size(), id, 16);
  return id;
}

// The disk's own shards come first: tails leave it while there is still room for two journals.
LongTail::Place place_in(const std::string& folder, std::uint64_t id, std::uint64_t journal_bytes) {
  return {fmt::format("{}/{:x}", folder, id), fmt::format("{}{}/{:x}", folder, kPiecesSuffix, id),
          2 * journal_bytes};
}

// A stand-in may have shipped records of a fenced tail that the shard's disk lacks. So a key that
// does not name the tail must also show that it is the later one.
bool is_needed(const proto::Tail& tail, const ShardKey& key) {
  if (std::ranges::count(key.tails(), tail.id(), &proto::TailName::id) > 0) return true;
  const ShardKey& then = tail.fenced_under();
  return tail.has_fenced_under() && key.epoch() <= then.epoch() &&
         key.durable().lsn() < tail.end() && (key.is_void() || key.serial() <= then.serial()) &&
         rule_holds("tails-outlast-a-forgotten-seal");
}

bool is_on_trail(std::uint64_t id, const ShardKey& key) {
  return std::ranges::any_of(key.trail().earlier(), [id](const auto& earlier) {
    return std::ranges::count(earlier.key().tails(), id, &proto::TailName::id) > 0;
  });
}

}  // namespace

TailKeeper::TailKeeper(env::Env env, std::string node, std::string folder,
                       std::set<std::string> site_nodes, std::uint64_t journal_bytes, Events events)
    : env_(env),
      node_(std::move(node)),
      folder_(std::move(folder)),
      site_nodes_(std::move(site_nodes)),
      journal_bytes_(journal_bytes),
      events_(std::move(events)),
      pulse_(env, [this] { on_pulse(); }),
      sweep_timer_(env.loop.timer([this] { sweep(); })),
      load_timer_(env.loop.timer([this] { load(); })),
      worker_(env.loop.worker("tails", env::Priority::kBackground)),
      syncer_(env.loop.worker("tail-syncs", env::Priority::kBackground)),
      room_(env, *worker_, folder_ + "-probe", [this] { return bytes_to_fence(); }),
      callers_(env, {[this](const env::Peer& peer) {
                       return !peer.is_operator && site_nodes_.contains(peer.name);
                     },
                     [this](wire::CallerId caller, const proto::ToKeeper& request, const Bytes&) {
                       on_request(caller, request);
                     },
                     [this](wire::CallerId caller) { part_from(caller); }}) {
  ledger_.ample_bytes = std::min(journal_bytes_ / 4 * 3, kAmpleMemoryBytes);
  load();
}

// The pieces of a tail that was not saved are of no use.
void TailKeeper::remove_stray_pieces(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    const std::uint64_t id = id_of(name);
    if (tails_.contains(id) || unusable_.contains(id)) continue;
    worker_->run(
        [&disk = env_.disk, path = place_of(id).pieces] { std::ignore = disk.remove(path); }, {});
  }
}

LongTail::Place TailKeeper::place_of(std::uint64_t id) const {
  return place_in(folder_, id, journal_bytes_);
}

void TailKeeper::load() {
  auto read = [&disk = env_.disk, &worker = *worker_, folder = folder_,
               journal_bytes = journal_bytes_]() -> Result<Loaded> {
    Loaded loaded{.pieces = disk.list(folder + kPiecesSuffix).value_or(std::vector<std::string>{})};
    const auto names = disk.list(folder);
    if (names ? names->empty() : names.error().code == ENOENT) return loaded;
    TRY(names);
    TRY(disk.sync_folder(folder));
    for (const std::string& name : *names) {
      const LongTail::Place place = place_in(folder, id_of(name), journal_bytes);
      if (place.file != fmt::format("{}/{}", folder, name)) continue;
      auto tail = LongTail::load(disk, worker, place);
      if (!tail && env::is_shortage(tail.error())) return std::unexpected(tail.error());
      loaded.tails.emplace(id_of(name), std::move(tail));
    }
    return loaded;
  };
  worker_->compute(read, [this](Result<Loaded> loaded) {
    on_loaded(std::move(loaded));
    if (!orphans().empty()) events_.on_orphans();
  });
}

void TailKeeper::on_loaded(Result<Loaded> loaded) {
  if (!loaded && env::is_shortage(loaded.error()) &&
      rule_holds("load-the-tails-after-a-shortage")) {
    return load_timer_->set(kLoadInterval);
  }
  has_loaded_ = true;
  if (!loaded) {
    return env_.log.error("cannot use the fenced tails in {}: {}", folder_, loaded.error().message);
  }
  for (auto& [id, tail] : loaded->tails) {
    if (tails_.contains(id)) continue;  // It was saved meanwhile.
    if (tail) {
      (*tail)->count_in(ledger_.memory_bytes);
      tails_[id] = {.tail = std::move(*tail), .place = Kept::kSaved};
    } else {
      env_.log.warn("cannot use the fenced tail {}: {}", place_of(id).file, tail.error().message);
      unusable_.insert(id);
    }
  }
  if (!loaded->tails.empty()) sweep_timer_->set(kSweepInterval);
  remove_stray_pieces(loaded->pieces);
}

std::vector<std::uint64_t> TailKeeper::orphans() const {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, kept] : tails_) {
    if (!kept.writer) ids.push_back(id);
  }
  return ids;
}

std::vector<TailKeeper::Silence> TailKeeper::silences() const {
  std::vector<Silence> all;
  for (const auto& [id, kept] : tails_) {
    if (!kept.heard_at || (kept.writer && !kept.is_silent)) continue;
    all.push_back({id, kept.tail->shard(), pulse_.running_time() - *kept.heard_at, !kept.writer});
  }
  return all;
}

// A starved keeper cannot tell whose silence it is.
void TailKeeper::watch_writers() {
  bool has_news = false;
  for (auto& [id, kept] : tails_) {
    if (!kept.writer || !kept.heard_at) continue;
    const Lsn received = kept.tail->reach().received;
    if (std::exchange(kept.heard_up_to, received) != received)
      kept.heard_at = pulse_.running_time();
    const bool is_silent =
        pulse_.running_time() - *kept.heard_at >= kShortestSilence && !pulse_.is_starved();
    has_news |= std::exchange(kept.is_silent, is_silent) != is_silent;
  }
  if (has_news) events_.on_orphans();
}

std::vector<proto::Tail> TailKeeper::fenced_tails_of(const std::string& shard) const {
  std::vector<proto::Tail> fenced;
  for (const auto& [id, kept] : tails_) {
    if (kept.place != Kept::kSaved || kept.tail->shard() != shard) continue;
    fenced.push_back(kept.tail->summary());
  }
  return fenced;
}

void TailKeeper::read(const std::string& shard, std::uint64_t id, Lsn from, Lsn to,
                      Callback<Result<proto::Tail>> done) const {
  const auto kept = tails_.find(id);
  if (kept == tails_.end() || kept->second.tail->shard() != shard) {
    return done(fail("it has gone"));
  }
  // A run counts for more than its records.
  const std::uint64_t bytes = std::min(to - from, kPartBytes);
  kept->second.tail->fetch(from, bytes + bytes / 8, std::move(done));
}

void TailKeeper::on_request(wire::CallerId caller, const proto::ToKeeper& request) {
  if (const Status served = serve(caller, request); !served) refuse(caller, served.error());
}

Status TailKeeper::serve(wire::CallerId caller, const proto::ToKeeper& request) {
  const bool is_writing = !request.has_fence() && !request.has_fetch_from() &&
                          !request.has_release() && !request.has_more_cuts();
  if (is_writing) TRY(ledger_.check_disk());
  if (is_writing) pulse_.keep_going();
  const auto known = tail_of_.find(caller);
  if (known == tail_of_.end()) {
    TRY(wire::check_format("the caller's mirror protocol", request.version(),
                           is_writing ? kLaneVersion : kTailVersion));
    if (request.has_fence()) {
      fence(caller, request.fence());
      return {};
    }
    if (request.has_release()) {
      release(caller, request.release());
      return {};
    }
    return open(caller, request);
  }
  const auto kept = tails_.find(known->second);
  if (kept == tails_.end()) return fail("the tail is no longer needed");
  const bool is_writer = kept->second.writer == caller;
  if (is_writer && request.has_ping()) return answer_ping(kept->second, request);
  const bool is_saved = kept->second.place == Kept::kSaved;
  if (is_saved && request.has_more_cuts()) {
    kept->second.tail->note_cuts(request);
    return {};
  }
  if (!request.has_fetch_from() || (!is_writer && !is_saved)) {
    return fail("a message came out of turn");
  }
  kept->second.tail->fetch(Lsn{request.fetch_from()},
                           std::clamp(request.fetch_bytes(), kPartBytes, kMostPartBytes),
                           [this, caller](const Result<proto::Tail>& part) {
                             part ? send_part(caller, *part) : refuse(caller, part.error());
                           });
  return {};
}

Status TailKeeper::open(wire::CallerId caller, const proto::ToKeeper& request) {
  if (pulse_.is_starved()) return fail("{}", kStarved);
  room_.watch();
  const std::uint64_t id = request.open().id();
  if (!request.has_open() || tails_.contains(id) || callers_.lane(caller).is_open()) {
    return fail("a message came out of turn");
  }
  Kept& kept = tails_[id];
  kept.tail = std::make_unique<LongTail>(env_.disk, *worker_, place_of(id),
                                         Tail(request.open().shard(), id));
  kept.tail->count_in(ledger_.memory_bytes);
  kept.intake = std::make_unique<Intake>(*kept.tail, ledger_);
  kept.writer = caller;
  tail_of_[caller] = id;
  size_pieces();
  auto attend = [this, caller, &kept] {
    if (const Status taken = kept.intake->failure(); !taken) return refuse(caller, taken.error());
    look_after(kept, false);
  };
  callers_.lane(caller).open(
      {.respond = std::bind_front(&Intake::respond, kept.intake.get()), .on_attention = attend});
  return {};
}

// Each tail may keep just less than a piece, and all those must fit too.
void TailKeeper::size_pieces() {
  ledger_.piece_bytes =
      ledger_.ample_bytes / std::max<std::uint64_t>(kPiecesPerAmpleMemory, 2 * tails_.size());
}

void TailKeeper::on_pulse() {
  if (pulse_.is_starved()) pulse_.keep_going();
  size_pieces();
  for (auto& [id, kept] : tails_) {
    if (!kept.writer) continue;
    pulse_.keep_going();
    if (pulses_ % kPulsesPerSpaceCheck == 0) kept.tail->check_space();
    kept.tail->sync_pieces(*syncer_);
    look_after(kept, false);
  }
  ++pulses_;
  watch_writers();
}

// The loop answers these itself, so a writer notices one that hangs behind a sound lane.
Status TailKeeper::answer_ping(Kept& kept, const proto::ToKeeper& ping) {
  kept.heard_at = pulse_.running_time();
  if (std::exchange(kept.is_silent, false)) {
    env_.loop.post(lifetime_.guard([this] { events_.on_orphans(); }));
  }
  TRY(kept.tail->extend(nullptr, Lsn{ping.trim()}, Lsn{ping.durable()}));
  kept.tail->note_cuts(ping);
  look_after(kept, true);
  return {};
}

// Bounds the memory of a tail that has a writer, and tells that what it should know.
void TailKeeper::look_after(Kept& kept, bool is_pinged) {
  std::string complaint;
  // No key names the tail that a node keeps for its own shard, so nobody fences that.
  if (callers_.lane(*kept.writer).channel().peer().name != node_) complaint = room_.problem();
  if (pulse_.is_starved()) complaint = kStarved;
  const Status on_disk = kept.tail->disk_problem();
  if (!on_disk) complaint = on_disk.error().message;
  if (kept.tail->has_pieces()) kept.tail->tidy();
  const std::uint64_t memory_bytes = ledger_.memory_bytes;
  if (memory_bytes > ledger_.ample_bytes && kept.has_grown()) {
    if (memory_bytes > kMaxMemoryBytes) complaint = kMemoryIsFull;
    if (memory_bytes > kSheddingMemoryBytes) {
      kept.tail->shed();
    } else if (on_disk) {
      kept.tail->put_away(ledger_.piece_bytes);
    }
  }
  const bool keeps_up = kept_up_at_ > env_.clock.steady() - kKeepingUpMemory;
  const bool is_first_complaint = !complaint.empty() && !std::exchange(kept.has_complained, true);
  const bool is_pressed = memory_bytes > kPressedMemoryBytes && kept.tail->awaits_disk();
  const bool has_changed = kept.keeps_up != keeps_up || kept.is_pressed != is_pressed;
  kept.keeps_up = keeps_up;
  kept.is_pressed = is_pressed;
  if (!is_pinged && !is_first_complaint && !has_changed) return;
  proto::FromKeeper news;
  news.set_complaint(complaint);
  news.set_keeps_up(keeps_up);
  news.set_is_pressed(is_pressed);
  news.set_is_pong(is_pinged);
  callers_.send(*kept.writer, wire::pack(news));
}

bool TailKeeper::Kept::has_grown() {
  const Lsn received = tail->reach().received;
  return std::exchange(last_seen, received) != received;
}

void TailKeeper::hang_up_on_writer(std::uint64_t id) {
  const auto open = tails_.find(id);
  if (open == tails_.end() || !open->second.writer) return;
  const wire::CallerId writer = *open->second.writer;
  callers_.drop(writer);
  part_from(writer);  // Drops a tail that has no record yet.
}

// A tail that is not here proves nothing: it may have been fenced on a disk that has gone since.
void TailKeeper::release(wire::CallerId caller, std::uint64_t id) {
  const auto found = tails_.find(id);
  const bool is_unfenced = found != tails_.end() && found->second.place == Kept::kInMemory &&
                           !found->second.tail->summary().has_fenced_under();
  if (is_unfenced || !rule_holds("release-only-an-unfenced-tail")) {
    hang_up_on_writer(id);
    drop(id);
    if (released_.size() == kMostReleased) released_.pop_front();
    released_.push_back(id);
  }
  proto::FromKeeper answer;
  answer.set_is_released(std::ranges::count(released_, id) > 0);
  callers_.send(caller, wire::pack(answer));
}

void TailKeeper::fence(wire::CallerId caller, const proto::Tail& order) {
  const std::uint64_t id = order.id();
  hang_up_on_writer(id);
  const auto found = tails_.find(id);
  if (found == tails_.end()) {
    if (!has_loaded_) return refuse(caller, {"it cannot read its saved tails yet"});
    proto::FromKeeper answer;
    answer.set_is_lost(true);
    return callers_.send(caller, wire::pack(answer));
  }
  Kept& kept = found->second;
  tail_of_[caller] = id;
  if (kept.place == Kept::kSaved) return send_part(caller, kept.tail->summary_with_cuts());
  kept.fencers.push_back(caller);
  if (std::exchange(kept.place, Kept::kSaving) == Kept::kSaving) return;
  kept.tail->fence_under(order.fenced_under());
  kept.tail->save([this, id](const Status& saved) { on_saved(id, saved); });
}

void TailKeeper::on_saved(std::uint64_t id, const Status& saved) {
  const auto found = tails_.find(id);
  if (found == tails_.end()) return;
  Kept& kept = found->second;
  kept.place = saved ? Kept::kSaved : Kept::kInMemory;
  for (const wire::CallerId caller : std::exchange(kept.fencers, {})) {
    saved ? send_part(caller, kept.tail->summary_with_cuts()) : refuse(caller, saved.error());
  }
}

void TailKeeper::send_part(wire::CallerId caller, const proto::Tail& part) {
  proto::FromKeeper answer;
  answer.set_has_tail(true);
  answer.set_takes_cuts(true);
  callers_.send(caller, wire::pack(answer, part.SerializeAsString()));
}

// The caller hangs up when it has read this.
void TailKeeper::refuse(wire::CallerId caller, const Error& reason) {
  proto::FromKeeper answer;
  answer.set_refusal(reason.message);
  callers_.send(caller, wire::pack(answer));
  part_from(caller);
}

void TailKeeper::part_from(wire::CallerId caller) {
  const auto known = tail_of_.extract(caller);
  const auto kept = known ? tails_.find(known.mapped()) : tails_.end();
  if (kept == tails_.end() || kept->second.writer != caller) return;
  callers_.stop_answering(caller);
  kept->second.tail->tidy();
  if (kept->second.tail->reach().received == Lsn{}) return drop(kept->first);
  kept->second.writer.reset();
  if (!sweep_timer_->is_set()) sweep_timer_->set(kSweepInterval);
  events_.on_orphans();
}

// Such a file does not say whose it is, so every key is read.
void TailKeeper::sweep_unusable() {
  if (unusable_.empty()) return;
  sweep_timer_->set(kSweepInterval);
  auto remove_unnamed = [this](const Result<std::map<std::string, env::Entry>>& entries) {
    if (!entries) return;
    std::set<std::uint64_t> unnamed = unusable_;
    for (const auto& [name, entry] : *entries) {
      const auto key = parse_key(name, entry);
      if (!key) return;
      for (const proto::TailName& tail : key->shard_key.tails()) unnamed.erase(tail.id());
    }
    for (const std::uint64_t id : unnamed) {
      unusable_.erase(id);
      LongTail(env_.disk, *worker_, place_of(id), Tail("", id)).discard();
    }
  };
  env_.etcd.get_prefix(kKeyPrefix, lifetime_.guard(remove_unnamed));
}

// With some room for what comes before the next look.
std::uint64_t TailKeeper::bytes_to_fence() const {
  std::uint64_t bytes = std::min(journal_bytes_ / 8, kMostFenceMarginBytes);
  for (const auto& [id, kept] : tails_) {
    if (kept.place != Kept::kSaved) bytes += kept.tail->memory_bytes();
  }
  return bytes;
}

// The disk's answer is in time for the next sweep.
bool TailKeeper::has_room_for(LongTail& tail) const {
  tail.check_space();
  std::uint64_t fenced_bytes = 0;
  for (const auto& [id, kept] : tails_) {
    if (!kept.writer) fenced_bytes += kept.tail->memory_bytes();
  }
  return tail.disk_problem() && fenced_bytes <= kMostFencedMemoryBytes;
}

void TailKeeper::sweep() {
  sweep_unusable();
  for (const std::uint64_t id : orphans()) {
    sweep_timer_->set(kSweepInterval);
    const std::string& shard = tails_.at(id).tail->shard();
    env_.etcd.get_latest(
        key_of(shard), lifetime_.guard([this, id, shard](Result<env::Entry> entry) {
          const auto key = parse_key(shard, std::move(entry));
          if (!key) return;
          events_.on_key(shard, key->shard_key);
          const auto kept = tails_.find(id);
          if (kept == tails_.end() || is_needed(kept->second.tail->summary(), key->shard_key))
            return;
          // An heir ships from the tails of the owner before it, which its key does not name.
          const bool is_read =
              std::ranges::any_of(tail_of_, [id](const auto& one) { return one.second == id; });
          const bool is_of_use = is_read || is_on_trail(id, key->shard_key);
          if (!is_of_use || !has_room_for(*kept->second.tail)) drop(id);
        }));
  }
}

void TailKeeper::drop(std::uint64_t id) {
  auto kept = tails_.extract(id);
  if (!kept) return;
  // Whoever has fenced it must learn that it is gone.
  std::erase_if(tail_of_, [&](const auto& entry) {
    if (entry.second == id) callers_.drop(entry.first);
    return entry.second == id;
  });
  kept.mapped().tail->discard();  // A file that stays is swept again after the next start.
  events_.on_orphans();
}

}  // namespace tidemark::mirror
