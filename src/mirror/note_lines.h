// A source shard's channels to the notebooks of two other nodes. It asks each what it was last
// told, and from then on tells it how far the disk has come. No write waits for that.
//
// Invariant: a notebook's note is replaced only by a disk that has it in its history.
#pragma once

#include <list>

#include "env/dialer.h"
#include "mirror/mirror.pb.h"
#include "store/store.h"

namespace tidemark::mirror {

// What a note says about a disk that is to serve in some epoch.
enum class Evidence { kNone, kHolds, kLacks };
Evidence weigh(const proto::Note& note, const store::Store& store, std::uint64_t epoch);

class NoteLines {
 public:
  // Neither may destroy this object.
  struct Events {
    Callback<> on_change;
    Callback<std::string> on_lost;  // With the node that knows of more than the disk has.
  };

  NoteLines(env::Env env, const store::Store& store, std::string shard, std::uint64_t epoch,
            const std::vector<std::string>& nodes, Events events);

  // Keeps the lines to those of `nodes` that it has.
  void aim_at(const std::vector<std::string>& nodes);
  bool has_tried_all() const;
  bool has_all_answers() const;
  bool has_any_note() const;  // Of this epoch, and the disk holds it.
  // `reached` is durable. It is sent at once, unless another went less than `gap` ago.
  void tell(Lsn reached, Nanos gap);

 private:
  struct Line {
    std::unique_ptr<env::Dialer> dialer;
    bool is_tried = false;
    std::optional<Evidence> answer;  // The last.
    bool is_telling = false;         // The present channel has answered, and not against the disk.
  };

  void on_answer(Line& line, const env::Message& message);
  void send(Line& line, std::optional<Lsn> reached);

  env::Env env_;
  const store::Store& store_;
  std::string shard_;
  std::uint64_t epoch_;
  Events events_;
  std::list<Line> lines_;
  std::optional<Lsn> reached_;
  std::optional<Lsn> told_;
  Nanos gap_{};
  std::unique_ptr<env::Timer> gap_timer_;
};

}  // namespace tidemark::mirror
