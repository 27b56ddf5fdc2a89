// The command line's channel to one copy of a shard. It has one request open at a time.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "config/config.h"
#include "undo/history.pb.h"
#include "wire/caller.h"
#include "wire/stall_grace.h"

namespace tidemark::history {

using Caller = wire::Caller<proto::Request, proto::Reply>;
using Answer = Caller::Answer;

class Line {
 public:
  Line(env::Env env, std::string shard, std::string node);

  const std::string& shard() const { return shard_; }
  const std::string& node() const { return node_; }
  // A refusal, a closed channel and the end of `patience` are errors that name the copy. After the
  // last two, the next request dials again. `done` may destroy the line. A node whose machine has
  // taken the call gets the stall grace, if that is longer than `patience`.
  void ask(proto::Request request, Bytes body, Nanos patience, Callback<Result<Answer>> done);
  void hang_up() { caller_.reset(); }  // The copy ends this line's view.
  // An open request gets at most `grace` more, or next to none if the copy last said that its disk
  // hangs.
  void hurry(Nanos grace);

 private:
  void on_overdue();

  env::Env env_;
  std::string shard_;
  std::string node_;
  std::optional<Caller> caller_;
  Nanos asked_at_{};
  bool disk_hangs_ = false;
  wire::StallGrace grace_;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Timer> hurry_timer_;
};

using Lines = std::vector<Line*>;
using Answers = std::vector<Result<Answer>>;  // In the order of the lines.

// Puts one request to each of at least one line.
void ask_all(const Lines& lines, const proto::Request& request, Nanos patience,
             Callback<Answers> done, const Bytes& body = {});
// The same for an order that one copy of each shard is enough for. Once one has obeyed, the others
// are hurried.
void ask_enough(const Lines& lines, const proto::Request& request, Nanos patience, Nanos grace,
                Callback<Answers> done);
// Fails with the first error, and says how many more there are.
Status check_all(const Answers& answers);
// Of `known` and what the copies that answered take to be committed.
wire::CutName highest_commit(const Answers& answers, wire::CutName known);

// A line to every copy of every shard in some sites.
class SiteLines {
 public:
  SiteLines(env::Env env, const config::Config& config, const std::vector<std::string>& sites);
  const Lines& all() const { return all_; }  // By site and shard, and then home first.
  // Asks each for its state, which also connects.
  void describe(Callback<Answers> done, const proto::Request& request = {}) const;

 private:
  std::vector<std::unique_ptr<Line>> owned_;
  Lines all_;
};

}  // namespace tidemark::history
