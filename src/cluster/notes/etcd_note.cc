#include "notes/etcd_note.h"

#include "base/rules.h"
#include "ship/protocol.h"

namespace tidemark::notes {
namespace {
constexpr Nanos kRetryDelay = 200ms;
constexpr Nanos kJournalWait = 1ms;
constexpr int kIntervalsBetweenReads = 10;  // While idle, to notice that etcd has lost the note.
}  // namespace

EtcdNote::EtcdNote(env::Env env, store::Store& store, std::string shard, std::uint64_t epoch,
                   Writer writer, Callback<> on_change)
    : env_(env),
      store_(store),
      shard_(std::move(shard)),
      epoch_(epoch),
      writer_(std::move(writer)),
      on_change_(std::move(on_change)),
      key_(note_key(env, shard_)),
      timer_(env.loop.timer([this] { step(); })) {
  timer_->set(0ns);
}

void EtcdNote::begin(std::function<Lsn()> reached) {
  reached_ = std::move(reached);
  if (!is_busy_) timer_->set(0ns);
}

void EtcdNote::ask_for_receipt(mirror::Round round) {
  round_ = round;
  if (!is_busy_ && key_.is_known() && !std::exchange(is_hurried_, true)) timer_->set(0ns);
}

void EtcdNote::begin_call() {
  is_busy_ = true;
  is_hurried_ = false;
  wanted_.set_round(std::to_underlying(round_));
  wanted_.set_asked_at_ns(env_.clock.boot().count());
}

void EtcdNote::step() {
  if (word_ == Word::kLacks) return;
  if (key_.is_known()) {
    if (!reached_) return;
    if (!run_begin_ && store_.has_room(0, 1)) run_begin_ = store_.append_note({});
    if (!run_begin_ || reached_() < *run_begin_) return timer_->set(kJournalWait);
    if (!is_noted()) {
      begin_call();
      return key_.swap(note_now(), [this](wire::Swap outcome) {
        knows_this_run_ |= outcome == wire::Swap::kDone;
        on_answer();
      });
    }
    if (!is_hurried_ && (env_.clock.steady() < next_read_ || !rule_holds("note-again-when-idle"))) {
      return timer_->set(interval_);
    }
  }
  begin_call();
  key_.read([this](const Status&) { on_answer(); });
}

void EtcdNote::on_answer() {
  is_busy_ = false;
  next_read_ = env_.clock.steady() + kIntervalsBetweenReads * interval_;
  const Nanos rest = knows_this_run_ ? interval_ : 0ns;
  timer_->set(key_.is_known() ? rest : std::max(rest, kRetryDelay));
  if (key_.is_known()) {
    mirror::proto::Note note;
    note.set_epoch(key_.value().epoch());
    *note.mutable_position() = key_.value().position();
    word_ = weigh(note, store_, epoch_);
    if (word_ == Word::kHolds && knows_this_run_ && Lsn{note.position().lsn()} >= run_begin_) {
      wanted_.set_lsn(note.position().lsn());
      receipt_ = wanted_;
    }
  }
  word_ = std::max(word_, Word::kUnreachable);
  on_change_();
}

mirror::proto::StoredNote EtcdNote::note_now() const {
  mirror::proto::StoredNote note;
  note.set_epoch(epoch_);
  note.set_node(writer_.node);
  note.set_host(writer_.host);
  *note.mutable_position() = ship::to_wire(store_.position(reached_()));
  note.set_files_lag(do_files_lag());
  note.set_awaits_receipts(awaits_receipts_);
  return note;
}

// While the shard serves, a write may be answered that etcd never hears of.
bool EtcdNote::do_files_lag() const {
  return !has_stopped_ || store_.tail() < reached_() || store_.staged_bytes() != 0;
}

bool EtcdNote::note_the_stop() {
  has_stopped_ = true;
  if (!knows_this_run_ || is_noted() || word_ == Word::kLacks || !problem().empty()) return false;
  if (!is_busy_) timer_->set(0ns);
  return true;
}

bool EtcdNote::is_noted() const {
  return knows_this_run_ && word_ == Word::kHolds &&
         Lsn{key_.value().position().lsn()} == reached_() &&
         key_.value().awaits_receipts() == awaits_receipts_ &&
         key_.value().files_lag() == do_files_lag();
}

void EtcdNote::note_the_end() {
  if (!knows_this_run_ || is_noted() || !rule_holds("note-the-end")) return;
  // Leaves the note of any other run alone.
  auto raise = [last = note_now()](const mirror::proto::StoredNote& stored) {
    const bool is_earlier = stored.position().incarnation() == last.position().incarnation() &&
                            stored.position().lsn() < last.position().lsn();
    return is_earlier ? std::optional(last) : std::nullopt;
  };
  wire::change_key<mirror::proto::StoredNote>(env_.etcd, note_key_of(shard_), kStoredNoteFormat,
                                              raise, [](const Status&) {});
}

}  // namespace tidemark::notes
