#include "notes/revocation.h"

#include "notes/etcd_note.h"
#include "notes/notebook.h"

namespace tidemark::notes {
namespace {
constexpr Nanos kPatience = 3s;
}

Revocation::Revocation(env::Env env, const std::string& shard, const Witnesses& witnesses,
                       const std::optional<mirror::proto::Note>& note, Callback<Silent> done)
    : timer_(env.loop.timer([this, done = std::move(done)]() mutable {
        channels_.clear();
        std::exchange(done, {})(std::move(silent_));
      })) {
  mirror::proto::ToNotebook order;
  order.set_version(kNotebookVersion);
  order.set_shard(shard);
  if (note) *order.mutable_revocation()->mutable_note() = *note;
  for (const auto* nodes : {&witnesses.near, &witnesses.far}) {
    order.mutable_revocation()->set_is_far(nodes == &witnesses.far);
    for (const std::string& node : *nodes) {
      // An earlier release takes it for a question.
      auto on_answer = [this, node](const env::Message& message) {
        const auto answer = wire::unpack<mirror::proto::Testimony>(message.head);
        conclude(std::string(node), answer && answer->is_receipt());
      };
      auto on_close = [this, node](const Error&) { conclude(std::string(node), false); };
      silent_.insert(node);
      channels_[node] = env.network.connect(node, kNotebookService, {}, {on_answer, on_close});
      channels_[node]->send(wire::pack(order));
    }
  }
  timer_->set(channels_.empty() ? 0ns : kPatience);
}

void Revocation::conclude(const std::string& node, bool has_obeyed) {
  if (has_obeyed) silent_.erase(node);
  channels_.erase(node);
  if (channels_.empty()) timer_->set(0ns);
}

void revoke_in_etcd(env::Etcd& etcd, const std::string& shard, const mirror::proto::Note& note,
                    Callback<Status> done) {
  using mirror::proto::StoredNote;
  auto edit = [note](StoredNote stored) -> std::optional<StoredNote> {
    if (std::pair(stored.epoch(), stored.position().lsn()) >=
        std::pair(note.epoch(), note.position().lsn())) {
      return std::nullopt;
    }
    if (stored.epoch() != note.epoch()) stored.Clear();
    stored.set_epoch(note.epoch());
    *stored.mutable_position() = note.position();
    return stored;
  };
  // A run that is alive writes the key too.
  constexpr int kTries = 20;
  auto key =
      std::make_shared<wire::Register<StoredNote>>(etcd, note_key_of(shard), kStoredNoteFormat);
  key->change(
      edit, [key, done = std::move(done)](Status changed) mutable { done(std::move(changed)); },
      kTries);
}

}  // namespace tidemark::notes
