// Channels to the notebooks of some nodes, in either site. It keeps asking each what it knows of
// one shard, until it has a complete answer. The shard's own disk also tells them how far it is.
//
// Invariant: a notebook's note is replaced only by a disk that has it in its history.
#pragma once

#include <list>

#include "env/dialer.h"
#include "notes/judge.h"
#include "notes/notes.pb.h"
#include "store/store.h"

namespace tidemark::notes {

// What a note says of a disk that is to serve in `epoch`.
Word weigh(const mirror::proto::Note& note, const store::Store& store, std::uint64_t epoch);

class NoteClient {
 public:
  struct Question {
    std::string shard;
    std::uint64_t epoch = 0;
    std::function<Word(const mirror::proto::Note&)> weigh;
    bool will_tell = false;
    wire::Owner owner;            // The teller. An epoch with a later one counts as higher.
    bool is_of_the_disk = false;  // As in notes.proto.
  };
  // None may destroy this object.
  struct Events {
    Callback<> on_change;
    Callback<wire::Epoch> on_higher_epoch;  // If unset, such an answer counts like any other.
    Callback<const mirror::proto::Receipt&> on_receipt;
  };

  NoteClient(env::Env env, Question question, const std::vector<std::string>& nodes, Events events);

  // Keeps the lines to those of `nodes` that it has.
  void aim_at(const std::vector<std::string>& nodes);
  void ask_again();
  void redial_the_silent();
  void hang_up();      // Keeps the answers that it has.
  void weigh_again();  // Those answers.
  Statements statements() const;
  std::optional<mirror::proto::Note> furthest_lacked() const;
  std::vector<mirror::proto::Tail> fenced_tails() const;
  std::optional<mirror::proto::Readiness> readiness_of(const std::string& node) const;

  // `note` is durable at the disk. Each who takes it sends `wanted` back.
  void tell(mirror::proto::Note note, std::optional<mirror::proto::Receipt> wanted = {});
  bool is_anyone_listening() const;
  // All who have answered have saved a note of this run.
  bool has_all_receipts() const;
  bool has_a_receipt() const;

 private:
  struct Line {
    std::unique_ptr<env::Dialer> dialer;
    Statement statement;
    std::optional<mirror::proto::Testimony> testimony;  // The last.
    bool is_listening = false;  // The present channel has answered, and not against the disk.
    bool has_receipt = false;
  };

  void on_answer(Line& line, const env::Message& message);
  void weigh_answer(Line& line) const;
  void send(Line& line, const std::optional<mirror::proto::Note>& note);

  env::Env env_;
  Question question_;
  Events events_;
  std::list<Line> lines_;
  std::optional<mirror::proto::Note> told_;
  std::optional<mirror::proto::Receipt> wanted_;
};

}  // namespace tidemark::notes
