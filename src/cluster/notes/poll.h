// Reads and changes what a shard's three voters hold: who owns it. This is Paxos on one register;
// tests/models/votes.pml checks it, and journal/decisions/votes.md says why it is so.
//
// Invariant: a round sees every vote that an earlier one decided, though one voter has lost its
// disk. For that, a blank or former voter counts only if all three are heard or the caller vouches
// for it. A promise ends with its channel. And such a voter is given a vote only once the others
// have taken that, after it was heard.
#pragma once

#include <list>

#include "env/dialer.h"
#include "notes/votes.pb.h"

namespace tidemark::notes {

class Poll {
 public:
  struct Question {
    std::string shard;
    wire::Epoch epoch;
    std::vector<std::string> voters;
  };
  // None may destroy it.
  struct Events {
    Callback<> on_promise;  // The round may now be ready for propose().
    Callback<const proto::Vote&> on_decided;
    Callback<const wire::Epoch&> on_superseded;  // A voter knows a later epoch or owner.
  };
  // Whose promises a proposal rests on.
  enum class Basis {
    kQuorum,    // Two that have missed nothing, or all three.
    kVouched,   // Any two. The caller has found, since they promised, that nothing was missed.
    kOperator,  // Any one.
  };

  // It begins new rounds until one is decided, and later whenever it meets a blank voter.
  Poll(env::Env env, Question question, Events events);

  bool may_propose(Basis basis) const;
  std::uint64_t promises_heard() const { return promises_heard_; }  // Over all rounds.
  std::uint64_t ballot_number() const { return ballot_.number(); }
  proto::Vote latest() const;  // Among the promises.
  void propose(proto::Vote vote, Basis basis);
  std::vector<std::string> silent() const;
  bool reaches(const std::string& voter) const;

 private:
  enum class Phase { kResting, kPreparing, kAccepting, kDecided };
  struct Line {
    std::unique_ptr<env::Dialer> dialer;
    // These are of the present channel.
    std::optional<proto::Slot> promise;
    bool is_awaited = false;  // The round is for its sake.
    bool decides = false;
    bool is_to_be_enrolled = false;
    bool has_accepted = false;
  };

  void begin();
  void rest();
  void on_close(Line& line);
  void on_answer(Line& line, const env::Message& message);
  void on_late_answer(Line& line, const proto::Slot& slot);
  void on_acceptance(Line& line);
  bool counts(const Line& line, const proto::Vote& last) const;
  bool do_most_count() const;
  bool has_heard_all() const;
  void send(Line& line, bool asks_to_accept);

  env::Env env_;
  Question question_;
  Events events_;
  std::list<Line> lines_;
  Phase phase_ = Phase::kPreparing;
  proto::Ballot ballot_;
  std::uint64_t highest_number_ = 1;
  std::uint64_t promises_heard_ = 0;
  proto::Vote proposal_;
  std::ptrdiff_t needed_ = 0;  // Acceptances.
  Nanos back_off_{};
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::notes
