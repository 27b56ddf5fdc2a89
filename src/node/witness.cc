#include "node/witness.h"

#include "base/rules.h"
#include "mirror/note_lines.h"
#include "ship/protocol.h"
#include "site/site.pb.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::node {
namespace {

using mirror::proto::Note;
using Swapped = Result<std::optional<env::Revision>>;

constexpr std::uint32_t kFormat = 1;
constexpr Nanos kRetryDelay = 200ms;
constexpr Nanos kJournalWait = 1ms;
constexpr int kIntervalsBetweenReads = 10;  // While idle, to notice that etcd has lost the note.
constexpr int kTriesAtTheEnd = 3;

void write_note(env::Env env, const std::string& shard, env::Revision expected, const Note& note,
                Callback<Swapped> done) {
  site::proto::Witness value;
  value.set_format(kFormat);
  value.set_epoch(note.epoch());
  *value.mutable_position() = note.position();
  env.etcd.compare_and_swap(note_key_of(shard), expected, value.SerializeAsString(),
                            std::move(done));
}

// Leaves the note of any other run alone.
void raise_note(env::Env env, const std::string& shard, const Note& note, int tries) {
  if (tries == 0) return;
  read_note(env, shard, [=](const Result<StoredNote>& stored) {
    if (!stored) return raise_note(env, shard, note, tries - 1);
    const wire::Position& last = stored->note.position();
    if (last.incarnation() != note.position().incarnation() ||
        last.lsn() >= note.position().lsn()) {
      return;
    }
    write_note(env, shard, stored->revision, note, [=](const Swapped& swapped) {
      if (!swapped || !*swapped) raise_note(env, shard, note, tries - 1);
    });
  });
}

}  // namespace

std::string note_key_of(const std::string& shard) { return "shards/" + shard; }

Result<StoredNote> parse_note(const std::string& key, const Result<env::Entry>& entry) {
  TRY(entry);
  StoredNote stored{.revision = entry->revision};
  if (entry->value.empty()) return stored;
  const auto seen = wire::unpack<site::proto::Witness>(entry->value);
  TRY(wire::check_format("etcd's " + key, seen ? seen->format() : 0, kFormat));
  stored.note.set_epoch(seen->epoch());
  *stored.note.mutable_position() = seen->position();
  return stored;
}

void read_note(env::Env env, const std::string& shard, Callback<Result<StoredNote>> done) {
  env.etcd.get(note_key_of(shard), [shard, done = std::move(done)](const auto& entry) mutable {
    done(parse_note(note_key_of(shard), entry));
  });
}

void revoke_disks(env::Env env, const std::string& shard, std::uint64_t epoch,
                  const StoredNote& stored, Callback<Status> done) {
  const wire::Position& last = stored.note.position();
  // No run of a store has incarnation zero, so this was done before.
  if (stored.note.epoch() == epoch && last.incarnation() == 0) return done({});
  Note note;
  note.set_epoch(epoch);
  const Lsn next_era = ship::start_of_era(ship::era_of(Lsn{last.lsn()}) + 1);
  note.mutable_position()->set_lsn(std::to_underlying(next_era));
  auto on_swapped = [done = std::move(done)](const Swapped& swapped) mutable {
    if (!swapped) return done(std::unexpected(swapped.error()));
    done(*swapped ? Status{} : fail("the shard's note changed meanwhile"));
  };
  write_note(env, shard, stored.revision, note, std::move(on_swapped));
}

Witness::Witness(env::Env env, store::Store& store, std::string shard, std::uint64_t epoch,
                 Nanos interval, Events events)
    : env_(env),
      store_(store),
      shard_(std::move(shard)),
      epoch_(epoch),
      interval_(interval),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { step(); })) {
  timer_->set(0ns);
}

void Witness::step() {
  if (!revision_) return read();
  // A record of this run sets it apart from every copy of the disk made before it.
  if (!run_begin_ && store_.has_room(0, 1)) {
    run_begin_ = store_.append_note({});
    store_.request_sync();
  }
  if (!run_begin_ || events_.reached() < *run_begin_) return timer_->set(kJournalWait);
  if (witnessed_ != events_.reached()) return write();
  const bool is_due = env_.clock.steady() >= next_read_ && rule_holds("note-again-when-idle");
  is_due ? read() : timer_->set(interval_);
}

void Witness::read() {
  read_note(env_, shard_, lifetime_.guard([this](const Result<StoredNote>& stored) {
    if (!stored) return retry(stored.error());
    const mirror::Evidence evidence = mirror::weigh(stored->note, store_, epoch_);
    if (evidence == mirror::Evidence::kLacks) return events_.on_lost();
    witnessed_.reset();
    if (is_confirmed_ && evidence == mirror::Evidence::kHolds) {
      witnessed_ = Lsn{stored->note.position().lsn()};
    }
    revision_ = stored->revision;
    next_read_ = env_.clock.steady() + kIntervalsBetweenReads * interval_;
    step();
  }));
}

Note Witness::note_at(Lsn lsn) const {
  Note note;
  note.set_epoch(epoch_);
  *note.mutable_position() = ship::to_wire(store_.position(lsn));
  return note;
}

void Witness::write() {
  const Lsn reached = events_.reached();
  auto on_swapped = [this, reached](const Swapped& swapped) {
    if (!swapped) return retry(swapped.error());
    revision_ = *swapped;
    if (!revision_) return read();
    problem_.clear();
    timer_->set(interval_);
    witnessed_ = reached;
    if (!std::exchange(is_confirmed_, true)) events_.on_confirmed();
  };
  write_note(env_, shard_, *revision_, note_at(reached), lifetime_.guard(on_swapped));
}

void Witness::note_the_end() {
  if (!is_confirmed_ || witnessed_ == events_.reached() || !rule_holds("note-the-end")) return;
  raise_note(env_, shard_, note_at(events_.reached()), kTriesAtTheEnd);
}

void Witness::retry(const Error& error) {
  problem_ = error.message;
  revision_.reset();
  timer_->set(is_confirmed_ ? std::max(interval_, kRetryDelay) : kRetryDelay);
}

}  // namespace tidemark::node
