#include "store/store.h"

#include "base/check.h"
#include "base/rules.h"
#include "base/unfilled.h"
#include "store/block_keeper.h"
#include "store/folder.h"
#include "store/lineage.h"
#include "store/mending_reads.h"
#include "store/pacer.h"
#include "store/rebirth.h"
#include "store/run_ends.h"
#include "store/truncator.h"

namespace tidemark::store {
namespace {

constexpr Nanos kWarningInterval = 1min;
constexpr Nanos kPauseForOldRecords = 200ms;

// Joins the parts. They do their work in turn(), and the owner's callbacks, which may destroy the
// store, run only where nothing follows them.
class JournaledStore final : public Store, private Host {
 public:
  JournaledStore(env::Env env, const Options& options, OpenedFolder opened)
      : env_(env),
        options_(options),
        notes_(std::move(opened.journal.notes)),
        volumes_(std::move(opened.volumes)),
        superblock_(env_.loop, *this, std::move(opened.superblock_file),
                    std::move(opened.superblock)),
        journal_(env, *this, std::move(opened.ring), std::move(opened.sync_mark),
                 std::move(opened.journal), superblock_.contents()),
        overlay_(env_.loop, *this, journal_, volumes_),
        applier_(env, *this, journal_, options.folder, volumes_, opened.staging,
                 superblock_.contents()),
        checkpointer_(env, *this, journal_, applier_, superblock_),
        truncator_({env_.loop, *this, superblock_, journal_, overlay_, applier_, checkpointer_}),
        blocks_(env, *this, options.folder, volumes_,
                {[this, found = head()] { return is_in_volumes(found); },
                 [this] { return is_held_ || wary_until_; },
                 [this](const Extent& extent, Callback<Result<Bytes>> done) {
                   read(extent, std::move(done), OnBad::kMark);
                 },
                 [this] { return last_write_; },
                 [this](const Extent& extent) { return overlay_.first_change(extent); },
                 [this] { return applier_.newest(); }}),
        reported_(progress()) {
    wake();
  }

  void set_events(Events events) override { events_ = std::make_shared<Events>(std::move(events)); }

  std::uint64_t id() const override { return superblock_.contents().id(); }

  Position position(Lsn lsn) const override {
    if (lsn == Lsn{}) return {id(), lsn, id()};
    return {writer_up_to(superblock_.contents().lineage(), lsn), lsn,
            journal_.boundary_at(lsn).value_or(Boundary{}).hash};
  }

  bool has_in_history(const Position& claimed) const override {
    if (claimed.lsn > head()) return false;
    if (!rule_holds("history-matches")) return true;
    const pb::Superblock& contents = superblock_.contents();
    if (contents.grafted_at() != 0 && claimed.lsn <= Lsn{contents.grafted_at()}) {
      return claimed.lsn <= unchecked_until(contents) ||
             writer_up_to(contents.lineage(), claimed.lsn) == claimed.incarnation;
    }
    const Position own = position(claimed.lsn);
    if (own.incarnation == 0 || own.incarnation != claimed.incarnation) return false;
    if (own.hash == 0) return claimed.lsn < tail();
    return claimed.hash == 0 || claimed.hash == own.hash;
  }

  std::vector<Position> run_ends() const override {
    return run_ends_of(superblock_.contents(), head());
  }

  const Bytes& state() const override { return superblock_.durable_state(); }

  void save_state(Bytes state, Callback<> done) override {
    superblock_.contents().set_state(std::move(state));
    // A change of role opens the store again, before a checkpoint would say where to look.
    const Volumes::Table open = volumes_->table();
    for (pb::Volume& listed : *superblock_.contents().mutable_volumes()) {
      const auto volume = open.find(volume_id(listed.name()));
      if (volume == open.end() || volume->second->bad_blocks() == 0) continue;
      if (listed.has_checksums()) listed.mutable_checksums()->set_had_bad_blocks(true);
    }
    superblock_.contents().set_durable(std::to_underlying(journal_.lasting()));
    superblock_.save(deferred(std::move(done)));
  }

  std::vector<Note> take_recovered_notes() override { return std::exchange(notes_, {}); }

  void set_volumes(std::vector<VolumeSpec> volumes, Callback<Status> done) override {
    pause_->cancel();
    // One that left and comes back is opened afresh, as its file may be another by now.
    std::set<VolumeId> returning;
    for (const VolumeSpec& spec : volumes) {
      if (std::ranges::count(options_.volumes, spec.name, &VolumeSpec::name) > 0) continue;
      returning.insert(volume_id(spec.name));
    }
    std::set<VolumeId> unfinished;
    auto listed = std::make_shared<pb::Superblock>();
    *listed->mutable_births() = superblock_.contents().births();
    for (const pb::Volume& volume : superblock_.contents().volumes()) {
      const VolumeId id = volume_id(volume.name());
      if (applier_.has_staging() || has_record_of(journal_.records(), id)) unfinished.insert(id);
      if (!returning.contains(id) || unfinished.contains(id)) *listed->add_volumes() = volume;
    }
    Options next = options_;
    next.volumes = std::move(volumes);
    opener_ = env_.loop.worker("volumes", env::Priority::kBackground);
    opener_->compute(
        [env = env_, next, listed, unfinished, volumes = volumes_]() -> Result<Volumes::Opened> {
          auto is_unfinished = [&](VolumeId volume) { return unfinished.contains(volume); };
          const auto present = note_births(env, next, *listed, is_unfinished);
          TRY(present);
          return volumes->open_more(env, with_unfinished_volumes(*listed, *present, is_unfinished),
                                    *listed);
        },
        [this, next, listed,
         done = std::move(done)](const Result<Volumes::Opened>& opened) mutable {
          if (!opened && opened.error().code == EAGAIN) {
            after_pause_ = [this, wanted = std::move(next.volumes),
                            done = std::move(done)]() mutable {
              set_volumes(std::move(wanted), std::move(done));
            };
            return pause_->set(kPauseForOldRecords);
          }
          if (!opened) return done(std::unexpected(opened.error()));
          options_ = std::move(next);
          *superblock_.contents().mutable_births() = listed->births();
          volumes_->become(*opened, superblock_.contents());
          volumes_->note_present(options_.volumes);
          superblock_.save(deferred([done = std::move(done)]() mutable { done({}); }));
          opener_.reset();
        });
  }

  void hold_adopted_files() override {
    for (const auto& [id, volume] : volumes_->table()) {
      if (volume->is_adopted() && rule_holds("hold-adopted-files") &&
          (volume->has_pieces() || applier_.has_staging() ||
           has_record_of(journal_.records(), id))) {
        volume->strangers().expect_replay();
        is_held_ = true;
      }
    }
  }
  void release_adopted_files() override {
    if (std::exchange(is_held_, false)) wake();
  }
  void release_adopted_files_warily() override {
    if (is_held_ && rule_holds("replay-warily")) set_wary_until(head());
    release_adopted_files();
  }
  bool holds_adopted_files() const override { return is_held_; }
  void doubt_adopted_files() override {
    if (is_held_ && rule_holds("keep-strangers")) set_wary_until(head());
    volumes_->doubt_adopted(superblock_.contents());
  }

  bool has_room(std::uint64_t payload_bytes, std::uint64_t records) const override {
    return !is_halted_ && journal_.has_room(payload_bytes, records);
  }

  bool admits(std::uint64_t payload_bytes, std::uint64_t records) override {
    if (!has_room(payload_bytes, records)) return false;
    if (!pacer_.is_on()) return true;
    const std::uint64_t room = journal_.room_after(tail());
    if (room >= capacity() / 2 || prepared_records() != 0) return true;
    const std::uint64_t bytes =
        std::max(payload_bytes + records * sizeof(Header), records * journal_.least_bulk());
    const Nanos delay = pacer_.delay_for(bytes, room, env_.clock.steady());
    if (delay != 0ns && !paced_->is_set()) paced_->set(delay);
    return delay == 0ns;
  }

  Slowing slowing() const override {
    return {pacer_.slowed(),
            pacer_.has_slowed_lately(env_.clock.steady()) || applier_.is_staging_growing(),
            volumes_->keeper().is_full(), volumes_->keeper().logged_runs()};
  }

  Lsn append_write(VolumeId volume, std::uint64_t offset, Payload data) override {
    CHECK(data.bytes.size() <= kMaxRecordPayload);
    return append_change(RecordKind::kWrite, {volume, offset, data.bytes.size()}, data);
  }

  Lsn append_zero(const Extent& extent) override {
    return append_change(RecordKind::kZero, extent, ByteView());
  }

  Lsn append_note(ByteView note) override {
    CHECK(note.size() <= kMaxNoteBytes);
    post_turn();
    return journal_.append(RecordKind::kNote, {.length = note.size()}, note).end;
  }

  void prepare_write(VolumeId volume, std::uint64_t offset, Payload data) override {
    const Extent extent{volume, offset, data.bytes.size()};
    CHECK(extent.length <= kMaxRecordPayload && volumes_->check_holds(extent));
    journal_.prepare(RecordKind::kWrite, extent, data);
    reported_.reset();
    post_turn();
  }
  std::size_t prepared_records() const override { return journal_.prepared(); }
  Lsn append_prepared() override {
    const std::size_t count = journal_.prepared();
    volumes_->note_use();
    journal_.append_prepared();
    for (std::size_t record = 0; record < count; ++record) overlay_.on_append();
    post_turn();
    return last_write_ = head();
  }
  void drop_prepared() override { journal_.drop_prepared(); }

  Lsn head() const override { return journal_.head(); }
  Lsn durable() const override { return journal_.durable(); }
  Lsn witnessed() const override { return journal_.witnessed(); }
  void sync_mark_at_once(Lsn lsn) override { journal_.sync_mark_at_once(lsn); }
  Lsn scheduled() const override { return applier_.scheduled(); }
  Lsn applied() const override { return applier_.applied(); }
  Lsn tail() const override { return journal_.tail(); }
  Lsn imaged() const override { return applier_.imaged(); }
  bool is_at_rest() const override { return tail() == head() && !applier_.has_staging(); }
  bool may_be_grafted() const override {
    return is_at_rest() || (tail() == head() && !checkpointer_.names_filling() && !wary_until_);
  }
  std::uint64_t capacity() const override { return journal_.ring().capacity(); }

  std::optional<std::uint64_t> volume_size(VolumeId volume) const override {
    return volumes_->size(volume);
  }
  std::uint32_t sector_bytes(VolumeId volume) const override {
    const Volumes::Table table = volumes_->table();
    return table.contains(volume) ? table.at(volume)->file().sector_bytes() : 0;
  }

  void read(const Extent& extent, Callback<Result<Bytes>> done, OnBad on_bad) override {
    if (const Status valid = volumes_->check_holds(extent); !valid) {
      return done(std::unexpected(valid.error()));
    }
    if (on_bad == OnBad::kMark || !mender_.mend) {
      return overlay_.read(extent, applier_.newest(), on_bad, std::move(done));
    }
    overlay_.read(extent, applier_.newest(), on_bad,
                  [this, extent, done = std::move(done)](Result<Bytes> bytes) mutable {
                    if (bytes || bytes.error().code != kBadBlock) return done(std::move(bytes));
                    mending_reads_.add(extent, std::move(done));
                  });
  }

  void set_mender(Mender mender) override { mender_ = std::move(mender); }

  void mend(const Extent& extent, Callback<> done) override {
    mender_.mend ? mender_.mend(extent, std::move(done))
                 : env_.loop.post(lifetime_.guard(std::move(done)));
  }

  std::vector<Extent> changed_since(const Extent& extent, Lsn lsn) const override {
    if (lsn < tail() || lsn > head()) return {extent};
    std::vector<Extent> changed;
    for (auto record = journal_.record_after(lsn); record != journal_.records().end(); ++record) {
      const Extent& its = record->extent;
      if (record->kind != RecordKind::kNote && its.volume == extent.volume &&
          its.offset < extent.end() && extent.offset < its.end()) {
        changed.push_back(intersection(its, extent));
      }
    }
    return changed;
  }

  std::uint64_t reborn_as(VolumeId volume) const override {
    const auto birth = superblock_.contents().births().find(std::to_underlying(volume));
    return birth == superblock_.contents().births().end() ? 0 : birth->second.reborn_as();
  }

  Blocks& blocks() override { return blocks_; }

  void data_runs(const Extent& extent, std::size_t max_runs,
                 Callback<Result<std::vector<Extent>>> done) override {
    if (const Status valid = volumes_->check_holds(extent); !valid) {
      return done(std::unexpected(valid.error()));
    }
    overlay_.data_runs(extent, max_runs, applier_.newest(), std::move(done));
  }

  Lsn boundary_within(Lsn from, Lsn limit, std::uint64_t max_bytes) const override {
    return journal_.boundary_within(from, limit, max_bytes);
  }

  std::unique_ptr<JournalReader> read_journal(Lsn from, Lsn to) override {
    return journal_.reader(from, to);
  }

  std::optional<Bytes> recent_records(Lsn from, Lsn to) const override {
    CHECK(from <= to && to <= head());
    Bytes bytes;
    resize_unfilled(bytes, to - from);
    if (!journal_.ring().read_cached(from, bytes)) return std::nullopt;
    return bytes;
  }

  void keep_in_memory_from(Lsn lsn) override { kept_from_ = lsn; }
  void pin_from(Lsn lsn) override {
    if (std::exchange(pinned_from_, lsn) < std::min(lsn, checkpointer_.checkpoint())) wake();
  }
  Lsn in_memory_from() const override { return journal_.in_memory_from(); }

  void come_to_rest() override {
    set_apply_limit(durable());
    checkpointer_.want_one_at(durable());
    wake();
  }

  void hurry_to_graft() override {
    if (!wary_until_) applier_.hurry_to_graft();  // Else staging would have to drain first.
    come_to_rest();
  }
  void keep_ready_for_graft() override { applier_.keep_ready_for_graft(); }
  std::uint64_t work_done() const override { return applier_.work_done(); }

  void set_apply_limit(Lsn limit) override {
    applier_.set_apply_limit(limit);
    if (limit > scheduled() || applier_.has_staging()) wake();
  }

  void set_spill_limit(Lsn limit) override {
    applier_.set_spill_limit(limit);
    if (limit > scheduled()) wake();
  }

  void truncate(Lsn lsn, Callback<> done) override {
    truncator_.request(lsn, env_.loop.random(), deferred(std::move(done)));
    wake();
  }

  void resume_incarnation(std::uint64_t incarnation, Callback<> done) override {
    truncator_.request(head(), incarnation, deferred(std::move(done)));
    wake();
  }

  std::uint64_t space_wanted() const override {
    return std::max(
        {applier_.space_wanted(), checkpointer_.space_wanted(), journal_.space_wanted()});
  }
  std::uint64_t staged_bytes() const override { return applier_.staged_bytes(); }
  std::uint64_t unshown_bytes() const override { return applier_.unshown_bytes(); }
  std::optional<Lsn> damaged_staging() const override { return applier_.damaged_staging(); }

  void add_observer(std::shared_ptr<ApplyObserver> observer, Lsn from) override {
    applier_.add_observer(std::move(observer), from);
  }

  void remove_observer(const std::shared_ptr<ApplyObserver>& observer) override {
    applier_.remove_observer(observer);
  }

  void run_at(Lsn lsn, Callback<Image&> work, Callback<> done) override {
    applier_.run_at(lsn, std::move(work), std::move(done));
    wake();
  }

  void run_between_steps(Callback<Image&> work, Callback<> done) override {
    applier_.run_between_steps(std::move(work), std::move(done));
  }

 private:
  // All that an owner may wait for.
  using Progress =
      std::tuple<Lsn, Lsn, Lsn, Lsn, Lsn, Lsn, std::uint64_t, std::uint64_t, bool, bool, bool>;

  Progress progress() const {
    return {head(),         durable(),       witnessed(),
            scheduled(),    applied(),       tail(),
            space_wanted(), staged_bytes(),  damaged_staging().has_value(),
            is_at_rest(),   may_be_grafted()};
  }

  void set_wary_until(std::optional<Lsn> end) {
    wary_until_ = end;
    for (const auto& [id, volume] : volumes_->table()) {
      volume->strangers().set_is_wary(end.has_value());
    }
  }

  // Whoever can end any other wait does so once the journal is full, so that had better be soon.
  bool waits_for_volumes() const {
    return applier_.is_pressed() && !is_held_ && pinned_from_ > checkpointer_.checkpoint() &&
           space_wanted() == 0;
  }

  bool is_in_volumes(Lsn end) const { return applied() >= end && !applier_.has_staging(); }

  bool has_replayed(Lsn end) const {
    auto has_pieces = [](const auto& entry) { return entry.second->has_pieces(); };
    return is_in_volumes(end) && std::ranges::none_of(volumes_->table(), has_pieces);
  }

  Lsn append_change(RecordKind kind, const Extent& extent, Payload payload) {
    CHECK(volumes_->check_holds(extent) || !volumes_->size(extent.volume));
    volumes_->note_use();
    const Lsn end = journal_.append(kind, extent, payload).end;
    overlay_.on_append();
    post_turn();
    return last_write_ = end;
  }

  void read_once(const Extent& extent, Callback<Result<Bytes>> done) {
    const Status valid = volumes_->check_holds(extent);
    valid ? overlay_.read(extent, applier_.newest(), OnBad::kFail, std::move(done))
          : done(std::unexpected(valid.error()));
  }

  // Makes a callback that may destroy the store safe to call from inside a part.
  Callback<> deferred(Callback<> done) {
    return [this, done = std::move(done)]() mutable {
      if (done) env_.loop.post(lifetime_.guard(std::move(done)));
    };
  }

  void wake() override {
    owes_chores_ = true;
    post_turn();
  }

  // Enough after an append, since the end of its sync wakes every part.
  void post_turn() {
    if (std::exchange(is_turn_posted_, true)) return;
    env_.loop.post(lifetime_.guard([this] { turn(); }));
  }

  void note_delay(const Error& cause) override {
    const Nanos now = env_.clock.steady();
    if (now < next_warning_) return;
    next_warning_ = now + kWarningInterval;
    env_.log.warn("{}: waiting {}: {}", options_.folder,
                  cause.code == ENOSPC ? "for disk space" : "to try again", cause.message);
  }

  void halt(Error error) override {
    if (std::exchange(is_halted_, true)) return;
    env_.loop.post(lifetime_.guard([this, error = std::move(error)] {
      if (const auto events = events_; events->on_failure) events->on_failure(error);
    }));
  }

  bool is_halted() const override { return is_halted_; }

  void turn() {
    is_turn_posted_ = false;
    journal_.flush();
    if (is_halted_) return;
    if (std::exchange(owes_chores_, false)) do_chores();
    if (const Progress now = progress(); now != std::exchange(reported_, now)) {
      if (const auto events = events_; events->on_progress) events->on_progress();
    }
  }

  void do_chores() {
    blocks_.announce();
    if (wary_until_ && has_replayed(*wary_until_)) set_wary_until(std::nullopt);
    if (truncator_.is_pending()) {
      truncator_.pump();
    } else {
      if (!is_held_) {
        checkpointer_.pump();
        applier_.pump();
      }
      overlay_.retire(applied());
      const Lsn old_tail = tail();
      journal_.release(std::min({checkpointer_.checkpoint(), overlay_.retired(), pinned_from_}));
      if (const bool waits = waits_for_volumes(); waits || pacer_.is_on()) {
        pacer_.note_journal(waits, tail() != old_tail, env_.clock.steady());
      }
      journal_.cool(std::min(overlay_.retired(), kept_from_),
                    std::min(pinned_from_, applier_.wanted_in_memory_from()));
    }
  }

  env::Env env_;
  Options options_;
  Nanos next_warning_ = Nanos::min();
  std::shared_ptr<Events> events_ = std::make_shared<Events>();
  Lsn kept_from_{UINT64_MAX};
  Lsn pinned_from_{UINT64_MAX};
  bool is_turn_posted_ = false;
  bool owes_chores_ = false;
  Lsn last_write_{};
  bool is_halted_ = false;
  bool is_held_ = false;
  std::optional<Lsn> wary_until_;
  std::vector<Note> notes_;
  std::shared_ptr<Volumes> volumes_;
  // Each part, and so its workers, is destroyed before the parts that it uses.
  Superblock superblock_;
  Journal journal_;
  Overlay overlay_;
  Applier applier_;
  Checkpointer checkpointer_;
  Truncator truncator_;
  BlockKeeper blocks_;
  std::optional<Progress> reported_;
  std::unique_ptr<env::Worker> opener_;  // While the volumes change.
  Callback<> after_pause_;
  std::unique_ptr<env::Timer> pause_ =
      env_.loop.timer([this] { std::exchange(after_pause_, {})(); });
  Pacer pacer_;
  std::unique_ptr<env::Timer> paced_ = env_.loop.timer([this] {
    reported_.reset();
    wake();
  });
  Mender mender_;
  MendingReads mending_reads_{env_, mender_, std::bind_front(&JournaledStore::read_once, this)};
  Lifetime lifetime_;
};

}  // namespace

Result<Store::Recovered> Store::recover(env::Env env, const Options& options) {
  auto opened = open_folder(env, options);
  TRY(opened);
  return [env, options, opened = std::move(*opened)]() mutable -> std::unique_ptr<Store> {
    return std::make_unique<JournaledStore>(env, options, std::move(opened));
  };
}

Result<std::unique_ptr<Store>> Store::open(env::Env env, const Options& options) {
  auto recovered = recover(env, options);
  TRY(recovered);
  return (*recovered)();
}

}  // namespace tidemark::store
