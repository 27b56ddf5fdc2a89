#include "history/offering.h"

namespace tidemark::history {
namespace {

constexpr Nanos kPatience = 5s;
constexpr Nanos kRest = 250ms;

}  // namespace

void Offering::ask(const std::vector<std::string>& takers, bool has_left,
                   Callback<std::string> done) {
  const bool are_same = std::ranges::equal(lines_, takers, {}, &Line::node);
  if (!are_same || next_question_at_ == Nanos::max()) {
    lines_.clear();
    for (const std::string& node : takers) lines_.emplace_back(env_, shard_, node);
  }
  Lines lines;
  for (Line& line : lines_) lines.push_back(&line);
  proto::Request request;
  *request.mutable_offer()->mutable_past() = past_();
  *request.mutable_offer()->mutable_endings() = shelf_.endings().all();
  request.mutable_offer()->set_has_left(has_left);
  request.set_endings_hash(shelf_.endings().hash());
  next_question_at_ = Nanos::max();
  ask_all(lines, request, kPatience,
          [this, takers, done = std::move(done)](const Answers& answers) mutable {
            next_question_at_ = env_.clock.steady() + kRest;
            std::string why;
            for (std::size_t i = answers.size(); i-- > 0;) {
              if (!answers[i]) {
                why = answers[i].error().message;
                continue;
              }
              const proto::Reply& reply = answers[i]->reply;
              shelf_.learn(reply.endings());
              if (!reply.has_why_needed()) {
                why = takers[i] + " runs an earlier release, which cannot vouch for the past";
              } else if (!reply.why_needed().empty()) {
                why = takers[i] + " " + reply.why_needed();
              }
            }
            done(why);
          });
}

std::string Offering::last_word_of(const std::string& joiner, std::uint64_t roster_version) {
  const bool is_new = std::exchange(roster_version_, roster_version) != roster_version;
  if (is_new) last_word_ = joiner + " has yet to vouch for the snapshots and points";
  if (!is_new && env_.clock.steady() < next_question_at_) return last_word_;
  if (const proto::State past = past_(); past.snapshots().empty() && past.points().empty()) {
    return "";
  }
  ask({joiner}, false, [this](std::string why) { last_word_ = std::move(why); });
  return last_word_;
}

}  // namespace tidemark::history
