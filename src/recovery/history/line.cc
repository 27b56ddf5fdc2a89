#include "history/line.h"

#include <algorithm>

#include "base/join.h"
#include "history/endings.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {
constexpr Nanos kFirstPatience = 1s;
constexpr Nanos kPatiencePerHandshake = 20ms;
constexpr Nanos kGraceIfHung = 250ms;

// Gives a function that takes each line's answer.
auto gather(const Lines& lines, Callback<Answers> done) {
  auto answers = std::make_shared<Answers>(lines.size());
  const auto one_done =
      join(lines.size(),
           [answers, done = std::move(done)](const Status&) mutable { done(std::move(*answers)); });
  return [answers, one_done](std::size_t line, Result<Answer> answer) {
    (*answers)[line] = std::move(answer);
    one_done();
  };
}

// A copy that has just returned has yet to hear from the other which of its points were discarded.
void drop_undone_points(const Lines& lines, Answers& answers) {
  std::multimap<std::string, proto::Undone> undone;  // By shard.
  for (std::size_t i = 0; i < lines.size(); ++i) {
    if (!answers[i]) continue;
    for (const auto& one : answers[i]->reply.state().undone())
      undone.emplace(lines[i]->shard(), one);
  }
  for (std::size_t i = 0; i < lines.size(); ++i) {
    const auto [first, last] = undone.equal_range(lines[i]->shard());
    if (!answers[i] || first == last) continue;
    proto::State& state = *answers[i]->reply.mutable_state();
    wire::Members members;
    for (proto::Point& point : std::exchange(*state.mutable_points(), {})) {
      if (point.has_members()) members = point.members();
      *point.mutable_members() = members;
      if (std::none_of(first, last, [&](const auto& one) { return undoes(one.second, point); })) {
        *state.add_points() = std::move(point);
      }
    }
  }
}

}  // namespace

Line::Line(env::Env env, std::string shard, std::string node)
    : env_(env),
      shard_(std::move(shard)),
      node_(std::move(node)),
      timer_(env.loop.timer([this] { on_overdue(); })),
      hurry_timer_(env.loop.timer([this] {
        if (caller_) caller_->close({disk_hangs_ ? "its disk hangs" : "no answer in time"});
      })) {}

void Line::on_overdue() {
  if (!caller_) return;
  const Nanos left = caller_->is_taken() ? grace_.left(asked_at_, env_.clock.steady()) : 0ns;
  left > 0ns ? timer_->set(left) : caller_->close({"no answer in time"});
}

void Line::ask(proto::Request request, Bytes body, Nanos patience, Callback<Result<Answer>> done) {
  if (!caller_ || caller_->is_closed()) {
    caller_.emplace(env_, Caller::Callee{shard_, node_, undo::service_of(shard_), undo::kVersion});
  }
  asked_at_ = env_.clock.steady();
  timer_->set(patience);
  hurry_timer_->cancel();
  caller_->ask(std::move(request), std::move(body),
               [this, done = std::move(done)](Result<Answer> answer) mutable {
                 timer_->cancel();
                 hurry_timer_->cancel();
                 if (answer) {
                   grace_.on_answer();
                   disk_hangs_ = answer->reply.state().disk_hangs();
                 }
                 done(std::move(answer));
               });
}

void Line::hurry(Nanos grace) {
  if (timer_->is_set()) hurry_timer_->set(disk_hangs_ ? kGraceIfHung : grace);
}

void ask_all(const Lines& lines, const proto::Request& request, Nanos patience,
             Callback<Answers> done, const Bytes& body) {
  const auto take = gather(lines, std::move(done));
  for (std::size_t i = 0; i < lines.size(); ++i) {
    lines[i]->ask(request, body, patience, std::bind_front(take, i));
  }
}

void ask_enough(const Lines& lines, const proto::Request& request, Nanos patience, Nanos grace,
                Callback<Answers> done) {
  const auto take = gather(lines, std::move(done));
  for (std::size_t i = 0; i < lines.size(); ++i) {
    lines[i]->ask(request, {}, patience, [=](Result<Answer> answer) {
      for (Line* other : lines) {
        if (answer && other->shard() == lines[i]->shard()) other->hurry(grace);
      }
      take(i, std::move(answer));
    });
  }
}

Status check_all(const Answers& answers) {
  auto has_failed = [](const Result<Answer>& answer) { return !answer; };
  const auto first = std::ranges::find_if(answers, has_failed);
  if (first == answers.end()) return {};
  const auto more = std::ranges::count_if(answers, has_failed) - 1;
  return fail("{}{}", first->error().message, more == 0 ? "" : fmt::format(" (and {} more)", more));
}

wire::CutName highest_commit(const Answers& answers, wire::CutName known) {
  for (const auto& answer : answers) {
    if (answer && answer->reply.state().newest().number() > known.number()) {
      known = answer->reply.state().newest();
    }
  }
  return known;
}

SiteLines::SiteLines(env::Env env, const config::Config& config,
                     const std::vector<std::string>& sites) {
  for (const std::string& site : sites) {
    for (const auto& [name, shard] : config.shards) {
      for (const std::string& node : config.copies_of(shard, site)) {
        all_.push_back(owned_.emplace_back(std::make_unique<Line>(env, name, node)).get());
      }
    }
  }
}

void SiteLines::describe(Callback<Answers> done, const proto::Request& request) const {
  ask_all(all_, request, kFirstPatience + kPatiencePerHandshake * std::ssize(all_),
          [lines = all_, done = std::move(done)](Answers answers) mutable {
            drop_undone_points(lines, answers);
            done(std::move(answers));
          });
}

}  // namespace tidemark::history
