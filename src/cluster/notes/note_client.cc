#include "notes/note_client.h"

#include <algorithm>

#include "base/rules.h"
#include "notes/notebook.h"
#include "ship/protocol.h"
#include "wire/owners.h"

namespace tidemark::notes {
namespace {
constexpr Nanos kRetryDelay = 50ms;
}  // namespace

Word weigh(const mirror::proto::Note& note, const store::Store& store, std::uint64_t epoch) {
  if (note.epoch() < epoch || note.is_from_etcd()) return Word::kNothing;
  const bool holds =
      note.epoch() == epoch && store.has_in_history(ship::from_wire(note.position()));
  // A beginning vouches for nothing since, and may not be saved yet.
  if (holds && note.is_beginning()) return Word::kNothing;
  return holds || !rule_holds("old-disk-does-not-serve") ? Word::kHolds : Word::kLacks;
}

NoteClient::NoteClient(env::Env env, Question question, const std::vector<std::string>& nodes,
                       Events events)
    : env_(env), question_(std::move(question)), events_(std::move(events)) {
  aim_at(nodes);
}

void NoteClient::aim_at(const std::vector<std::string>& nodes) {
  auto node_of = [](const Line& line) { return line.statement.who; };
  lines_.remove_if([&](const Line& line) { return std::ranges::count(nodes, node_of(line)) == 0; });
  for (const std::string& node : nodes) {
    if (std::ranges::count(lines_, node, node_of) > 0) continue;
    Line& line = lines_.emplace_back();
    line.statement.who = node;
    line.dialer = std::make_unique<env::Dialer>(
        env_, kNotebookService, env::ChannelOptions{},
        env::Dialer::Events{[this, &line] { send(line, std::nullopt); },
                            [this, &line](const env::Message& reply) { on_answer(line, reply); },
                            [this, &line](const Error&) {
                              line.statement.word =
                                  std::max(line.statement.word, Word::kUnreachable);
                              line.is_listening = false;
                              events_.on_change();
                            }});
    line.dialer->aim_at(node);
  }
}

void NoteClient::ask_again() {
  for (Line& line : lines_) {
    if (std::exchange(line.is_listening, false)) send(line, std::nullopt);
  }
}

void NoteClient::redial_the_silent() {
  for (Line& line : lines_) {
    if (!line.is_listening) line.dialer->redial(0ns);
  }
}

void NoteClient::hang_up() {
  for (Line& line : lines_) line.dialer->aim_at("");
}

void NoteClient::on_answer(Line& line, const env::Message& message) {
  auto testimony = wire::unpack<mirror::proto::Testimony>(message.head);
  if (testimony && testimony->has_receipt()) {
    if (line.is_listening && events_.on_receipt) events_.on_receipt(testimony->receipt());
    return;
  }
  if (testimony && testimony->is_receipt()) {
    line.has_receipt = true;
    return events_.on_change();
  }
  auto is_higher = [this](const wire::Epoch& epoch) {
    if (epoch.number() != question_.epoch) return epoch.number() > question_.epoch;
    return question_.will_tell &&
           wire::is_later(wire::last_move(epoch, question_.shard), question_.owner);
  };
  if (testimony && is_higher(testimony->epoch()) && events_.on_higher_epoch &&
      rule_holds("ask-peers-for-the-epoch")) {
    return events_.on_higher_epoch(testimony->epoch());
  }
  // What a node of a later epoch has yet to open says nothing of this one, but its notebook does.
  auto is_complete = [this](const mirror::proto::Testimony& given) {
    return !given.is_incomplete() ||
           (given.epoch().number() > question_.epoch && !question_.will_tell);
  };
  if (!testimony || !is_complete(*testimony)) return line.dialer->redial(kRetryDelay);
  line.testimony = std::move(testimony);
  weigh_answer(line);
  line.is_listening = line.statement.word != Word::kLacks;
  if (line.is_listening && told_) send(line, told_);
  events_.on_change();
}

void NoteClient::weigh_answer(Line& line) const {
  if (!line.testimony) return;
  line.statement.word = Word::kNothing;
  line.statement.knows_of_a_cut = line.testimony->knows_of_a_cut();
  for (const mirror::proto::Note& note : line.testimony->notes()) {
    line.statement.word = std::max(line.statement.word, question_.weigh(note));
  }
}

void NoteClient::weigh_again() {
  for (Line& line : lines_) weigh_answer(line);
}

Statements NoteClient::statements() const {
  Statements all;
  for (const Line& line : lines_) all.push_back(line.statement);
  return all;
}

std::optional<mirror::proto::Note> NoteClient::furthest_lacked() const {
  std::optional<mirror::proto::Note> furthest;
  for (const Line& line : lines_) {
    if (!line.testimony) continue;
    for (const mirror::proto::Note& note : line.testimony->notes()) {
      if (question_.weigh(note) != Word::kLacks) continue;
      if (!furthest || note.position().lsn() > furthest->position().lsn()) furthest = note;
    }
  }
  return furthest;
}

void NoteClient::tell(mirror::proto::Note note, std::optional<mirror::proto::Receipt> wanted) {
  if (!note.is_beginning() && !rule_holds("tell-other-nodes")) return;
  told_ = std::move(note);
  wanted_ = std::move(wanted);
  for (Line& line : lines_) {
    if (line.is_listening) send(line, told_);
  }
}

std::vector<mirror::proto::Tail> NoteClient::fenced_tails() const {
  std::vector<mirror::proto::Tail> all;
  for (const Line& line : lines_) {
    if (line.testimony) std::ranges::copy(line.testimony->fenced(), std::back_inserter(all));
  }
  return all;
}

std::optional<mirror::proto::Readiness> NoteClient::readiness_of(const std::string& node) const {
  for (const Line& line : lines_) {
    if (line.statement.who == node && line.testimony && line.testimony->has_as_heir()) {
      return line.testimony->as_heir();
    }
  }
  return std::nullopt;
}

bool NoteClient::is_anyone_listening() const {
  return std::ranges::any_of(lines_, &Line::is_listening);
}

bool NoteClient::has_a_receipt() const { return std::ranges::any_of(lines_, &Line::has_receipt); }

bool NoteClient::has_all_receipts() const {
  return std::ranges::all_of(lines_,
                             [](const Line& one) { return one.has_receipt || !one.is_listening; });
}

void NoteClient::send(Line& line, const std::optional<mirror::proto::Note>& note) {
  mirror::proto::ToNotebook request;
  request.set_version(kNotebookVersion);
  request.set_shard(question_.shard);
  if (note) {
    *request.mutable_note() = *note;
    if (wanted_) *request.mutable_wants_receipt() = *wanted_;
  } else {
    request.set_epoch(question_.epoch);
    request.set_will_tell(question_.will_tell);
    request.set_owner_number(question_.owner.number());
    request.set_is_of_the_disk(question_.is_of_the_disk);
  }
  line.dialer->send(wire::pack(request));
}

}  // namespace tidemark::notes
