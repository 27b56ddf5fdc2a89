// The side of an offer that gives: see offers.h. Loop thread only.
#pragma once

#include <deque>

#include "history/line.h"
#include "history/shelf.h"

namespace tidemark::history {

class Offering {
 public:
  // `past` gives the snapshots and points that the copy can give.
  Offering(env::Env env, std::string shard, Shelf& shelf, std::function<proto::State()> past)
      : env_(env), shard_(std::move(shard)), shelf_(shelf), past_(std::move(past)) {}

  // Gives why any of them still needs this copy, or else nothing. It cancels the call before.
  void ask(const std::vector<std::string>& takers, bool has_left, Callback<std::string> done);
  // The same for a leaver, from the joiner's last answer in that move. It asks again meanwhile.
  std::string last_word_of(const std::string& joiner, std::uint64_t roster_version);

 private:
  env::Env env_;
  std::string shard_;
  Shelf& shelf_;
  std::function<proto::State()> past_;
  std::deque<Line> lines_;
  std::uint64_t roster_version_ = 0;
  std::string last_word_;
  Nanos next_question_at_{};
};

}  // namespace tidemark::history
