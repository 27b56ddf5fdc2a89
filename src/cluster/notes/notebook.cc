#include "notes/notebook.h"

#include <algorithm>
#include <cerrno>

#include "base/rules.h"
#include "env/whole_file.h"
#include "mirror/checked_file.h"
#include "wire/owners.h"

namespace tidemark::notes {
namespace {

constexpr std::uint32_t kFileFormat = 1;
constexpr Nanos kSaveInterval = 1s;
constexpr std::uint64_t kMaxFileBytes = 16 * kMiB;
constexpr int kMaxNotes = 1 << 16;

bool is_before(const mirror::proto::Note& a, const mirror::proto::Note& b) {
  return std::pair(a.epoch(), a.position().lsn()) < std::pair(b.epoch(), b.position().lsn());
}

bool is_same(const mirror::proto::Note& a, const mirror::proto::Note& b) {
  return !is_before(a, b) && !is_before(b, a) &&
         a.position().incarnation() == b.position().incarnation();
}

}  // namespace

Notebook::Notebook(env::Env env, std::string path, Events events)
    : env_(env),
      path_(std::move(path)),
      events_(std::move(events)),
      rest_timer_(env.loop.timer([this] { save(); })),
      worker_(env.loop.worker("notes", env::Priority::kBackground)),
      callers_(
          env.network, kNotebookService,
          {[this](const env::Peer& peer) {
             return peer.is_operator || events_.is_of_this_site(peer.name).has_value();
           },
           [this](wire::CallerId caller, const mirror::proto::ToNotebook& request, const Bytes&) {
             if (request.version() != kNotebookVersion) return callers_.drop(caller);
             if (request.wants_word()) return give_word(caller);
             if (request.has_revocation()) return revoke(caller, request);
             if (request.note().is_beginning()) return take_beginning(caller, request);
             request.has_note() ? take_note(caller, request) : answer(caller, request);
           }}) {
  load();
  notes_.set_format(kFileFormat);
}

void Notebook::load() {
  const auto file = mirror::read_file(env_.disk, path_, kMaxFileBytes);
  if (!file && file.error().code == ENOENT) {
    std::ignore = env_.disk.make_folders(path_.substr(0, path_.rfind('/')));
    return;
  }
  const auto content = file ? mirror::without_checksum(*file) : std::nullopt;
  const auto stored = content ? wire::unpack<mirror::proto::Notes>(Bytes(*content)) : std::nullopt;
  if (!stored || stored->format() != kFileFormat) {
    return env_.log.warn("cannot use {}, and starts it afresh", path_);
  }
  notes_ = *stored;
}

bool Notebook::is_node(wire::CallerId caller, bool of_this_site) const {
  const env::Peer& peer = callers_.peer(caller);
  return !peer.is_operator && events_.is_of_this_site(peer.name) == of_this_site;
}

void Notebook::answer(wire::CallerId caller, const mirror::proto::ToNotebook& question) {
  mirror::proto::Testimony testimony = events_.testify(question);
  const bool is_superseded =
      testimony.epoch().number() == question.epoch() &&
      wire::owner_number(testimony.epoch(), question.shard()) > question.owner_number();
  if (question.will_tell() && !is_superseded && is_node(caller, true) &&
      std::ssize(tellers_) < kMaxNotes) {
    tellers_[question.shard()] = caller;
  }
  if (question.will_tell() && !is_superseded && is_node(caller, false) &&
      question.epoch() == testimony.epoch().number() && events_.has_shard(question.shard())) {
    far_tellers_[question.shard()] = {caller, question.epoch()};
  }
  // A disk forgets its oldest runs, so the beginning counts only until the copy has received more.
  const auto begun = notes_.beginnings().find(question.shard());
  if (begun != notes_.beginnings().end() && begun->second.epoch() == question.epoch() &&
      is_node(caller, false) &&
      std::ranges::count(testimony.notes(), question.epoch(), &mirror::proto::Note::epoch) == 0) {
    *testimony.add_notes() = begun->second;
  }
  const auto far = notes_.far().find(question.shard());
  if (far != notes_.far().end() && far->second.epoch() == question.epoch() &&
      question.is_of_the_disk() && is_node(caller, false) &&
      std::ranges::all_of(testimony.notes(),
                          [&](const auto& held) { return is_before(held, far->second); })) {
    *testimony.add_notes() = far->second;
  }
  const auto known = notes_.by_shard().find(question.shard());
  if (known != notes_.by_shard().end() && known->second.epoch() >= question.epoch()) {
    *testimony.add_notes() = known->second;
  }
  callers_.send(caller, wire::pack(testimony));
}

void Notebook::give_word(wire::CallerId caller) {
  if (is_node(caller, true)) {
    return events_.give_word(true,
                             lifetime_.guard([this, caller](const mirror::proto::Testimony& word) {
                               if (callers_.has(caller)) callers_.send(caller, wire::pack(word));
                             }));
  }
  if (std::ranges::count(owed_words_, caller) > 0) return;
  owed_words_.push_back(caller);
  if (owed_words_.size() == 1) give_word_to_the_other_site();
}

// A read vouches only to those who asked before it began. That it failed goes for all.
void Notebook::give_word_to_the_other_site() {
  auto on_word = [this, in_time = std::ssize(owed_words_)](const mirror::proto::Testimony& word) {
    const auto end = word.is_unsure() ? owed_words_.end() : owed_words_.begin() + in_time;
    for (const wire::CallerId caller : std::span(owed_words_.begin(), end)) {
      if (callers_.has(caller)) callers_.send(caller, wire::pack(word));
    }
    owed_words_.erase(owed_words_.begin(), end);
    if (!owed_words_.empty()) give_word_to_the_other_site();
  };
  events_.give_word(false, lifetime_.guard(on_word));
}

void Notebook::take_note(wire::CallerId caller, const mirror::proto::ToNotebook& request) {
  if (!is_node(caller, true)) return take_far_note(caller, request);
  const auto teller = tellers_.find(request.shard());
  if (teller == tellers_.end()) return;
  if (teller->second != caller) return callers_.drop(caller);  // It asks again, and is judged.
  send_receipt(caller, request);
  mirror::proto::Note& note = (*notes_.mutable_by_shard())[request.shard()];
  if (note.position().incarnation() != request.note().position().incarnation()) {
    owed_receipts_.push_back(caller);
  }
  const bool is_news = !is_same(note, request.note());
  note = request.note();
  is_changed_ |= is_news && rule_holds("save-the-notes");
  if (!rest_timer_->is_set() || !owed_receipts_.empty()) save();
}

void Notebook::take_far_note(wire::CallerId caller, const mirror::proto::ToNotebook& request) {
  const auto teller = far_tellers_.find(request.shard());
  if (teller == far_tellers_.end() || !is_node(caller, false)) return;
  const auto [last, epoch] = teller->second;
  if (request.note().epoch() != epoch) return;
  if (last != caller) return callers_.drop(caller);
  send_receipt(caller, request);
  mirror::proto::Note& note = (*notes_.mutable_far())[request.shard()];
  is_changed_ |= !is_same(std::exchange(note, request.note()), request.note());
  if (!rest_timer_->is_set()) save();
}

void Notebook::send_receipt(wire::CallerId caller, const mirror::proto::ToNotebook& request) {
  if (!request.has_wants_receipt() || !events_.has_shard(request.shard())) return;
  mirror::proto::Testimony answer;
  *answer.mutable_receipt() = request.wants_receipt();
  callers_.send(caller, wire::pack(answer));
}

// One that comes late finds the restored disk's note, and leaves that alone.
void Notebook::revoke(wire::CallerId caller, const mirror::proto::ToNotebook& request) {
  if (!callers_.peer(caller).is_operator) return callers_.drop(caller);
  const mirror::proto::Revocation& order = request.revocation();
  if (!order.has_note()) {
    mirror::proto::Testimony ready;
    ready.set_is_receipt(true);
    return callers_.send(caller, wire::pack(ready));
  }
  auto& notes = order.is_far() ? *notes_.mutable_far() : *notes_.mutable_by_shard();
  if (mirror::proto::Note& note = notes[request.shard()]; is_before(note, order.note())) {
    note = order.note();
    if (const auto teller = tellers_.extract(request.shard())) callers_.drop(teller.mapped());
    if (const auto teller = far_tellers_.extract(request.shard()))
      callers_.drop(teller.mapped().first);
  }
  owed_receipts_.push_back(caller);
  is_changed_ = true;
  save();
}

void Notebook::take_beginning(wire::CallerId caller, const mirror::proto::ToNotebook& request) {
  if (!is_node(caller, false) || notes_.beginnings_size() >= kMaxNotes) return;
  events_.on_beginning();
  mirror::proto::Note& note = (*notes_.mutable_beginnings())[request.shard()];
  if (note.epoch() <= request.note().epoch()) note = request.note();
  owed_receipts_.push_back(caller);
  is_changed_ = true;
  save();
}

void Notebook::save() {
  if (is_saving_ || !std::exchange(is_changed_, false)) return;
  is_saving_ = true;
  worker_->compute(
      [&disk = env_.disk, path = path_,
       content = mirror::with_checksum(notes_.SerializeAsString())] {
        return env::replace_file(disk, path, content);
      },
      [this, owed = std::exchange(owed_receipts_, {})](const Status& saved) {
        is_saving_ = false;
        is_changed_ |= !saved;
        rest_timer_->set(owed_receipts_.empty() ? kSaveInterval : 0ns);
        if (!saved) {
          std::ranges::copy_if(owed, std::back_inserter(owed_receipts_),
                               [this](wire::CallerId caller) { return callers_.has(caller); });
          return;
        }
        mirror::proto::Testimony receipt;
        receipt.set_is_receipt(true);
        for (const wire::CallerId caller : owed) callers_.send(caller, wire::pack(receipt));
      });
}

}  // namespace tidemark::notes
