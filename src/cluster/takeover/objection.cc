#include "takeover/objection.h"

#include "base/rules.h"
#include "notes/notebook.h"
#include "ship/protocol.h"
#include "takeover/key_evidence.h"

namespace tidemark::takeover {
namespace {
constexpr Nanos kRetryDelay = 200ms;
}

Objection::Objection(env::Env env, const store::Store& store, std::string shard, wire::Epoch epoch,
                     Events events)
    : env_(env),
      store_(store),
      shard_(std::move(shard)),
      epoch_(std::move(epoch)),
      events_(std::move(events)),
      note_(notes::note_key(env, shard_)),
      key_(env.etcd, mirror::key_of(shard_), mirror::kVersion),
      heir_(env, notes::kNotebookService, {},
            {[this] { ask_heir(); }, [this](const env::Message& reply) { on_answer(reply); }}),
      timer_(env.loop.timer([this] { read_note(); })) {
  read_note();
}

void Objection::read_note() {
  note_.read([this](const Status& read) {
    if (!is_overruled_) read ? read_key() : timer_->set(kRetryDelay);
  });
}

bool Objection::has_served_since() const {
  const mirror::proto::StoredNote& note = note_.value();
  return note.epoch() == epoch_.number() &&
         note.position().lsn() > wire::last_move(epoch_, shard_).began().lsn() &&
         store_.has_in_history(ship::from_wire(note.position())) &&
         rule_holds("etcds-note-outweighs-a-handover");
}

void Objection::read_key() {
  read_key_as_evidence(env_.etcd, key_, lifetime_, [this](const Result<bool>& is_doubted) {
    if (is_overruled_) return;
    timer_->set(kRetryDelay);
    if (!is_doubted) return;
    const wire::Owner& heir = wire::last_move(epoch_, shard_);
    const bool is_forgotten = wire::is_later(heir, mirror::owner_in(key_.value(), epoch_.number()));
    if (!is_forgotten && !*is_doubted && !has_served_since()) return give_up();
    if (!heir_.node().empty()) return;
    env_.log.warn("{}: waits for {}, as it has gone past a handover to it that etcd forgot", shard_,
                  heir.node());
    heir_.aim_at(heir.node());
  });
}

void Objection::ask_heir() {
  mirror::proto::ToNotebook request;
  request.set_version(notes::kNotebookVersion);
  request.set_shard(shard_);
  request.set_epoch(epoch_.number());
  request.set_owner_number(wire::owner_number(epoch_, shard_) + 1);
  *request.mutable_sample() = wire::last_move(epoch_, shard_).began();
  request.set_has_served_since(has_served_since());
  heir_.send(wire::pack(request));
}

void Objection::on_answer(const env::Message& message) {
  const auto word =
      wire::unpack<mirror::proto::Testimony>(message.head).value_or(mirror::proto::Testimony{});
  heir_.redial(kRetryDelay);
  if (wire::supersedes(word.epoch(), epoch_, shard_)) return events_.on_superseded(word.epoch());
  if (!word.is_incomplete() && !wire::supersedes(epoch_, word.epoch(), shard_)) give_up();
}

void Objection::give_up() {
  is_overruled_ = true;
  timer_->cancel();
  heir_.aim_at("");
  events_.on_overruled();
}

}  // namespace tidemark::takeover
