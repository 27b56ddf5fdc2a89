#include "history/line.h"

#include <algorithm>

#include "history/protocol.h"
#include "wire/pack.h"

namespace tidemark::history {
namespace {
constexpr Nanos kFirstPatience = 1s;
constexpr Nanos kPatiencePerHandshake = 20ms;
}  // namespace

Line::Line(env::Env env, std::string shard, std::string node)
    : env_(env), shard_(std::move(shard)), node_(std::move(node)), timer_(env.loop.timer([this] {
        hang_up();
        fail_with("no answer in time");
      })) {}

void Line::ask(proto::Request request, Bytes body, Nanos patience, Callback<Result<Answer>> done) {
  if (!channel_) {
    auto on_close = [this](const Error& error) {
      const std::string reason = error.message;
      hang_up();
      if (done_) fail_with(reason);
    };
    channel_ = env_.network.connect(
        node_, service_of(shard_), {.silence_limit = 10s},
        {[this](env::Message message) { on_message(std::move(message)); }, on_close});
  }
  request.set_version(kVersion);
  request.set_id(++last_id_);
  done_ = std::move(done);
  timer_->set(patience);
  channel_->send(wire::pack(request, std::move(body)));
}

void Line::on_message(env::Message message) {
  auto reply = wire::unpack<proto::Reply>(message.head);
  if (!reply || reply->id() != last_id_ || !done_) return;
  if (!reply->refusal().empty()) return fail_with(reply->refusal());
  timer_->cancel();
  std::exchange(done_, {})(Answer{std::move(*reply), std::move(message.body)});
}

void Line::fail_with(const std::string& reason) {
  timer_->cancel();
  std::exchange(done_, {})(fail("{} on {}: {}", shard_, node_, reason));
}

void ask_all(const Lines& lines, const proto::Request& request, Nanos patience,
             Callback<Answers> done, const Bytes& body) {
  struct Round {
    Answers answers;
    std::size_t left;
    Callback<Answers> done;
  };
  auto round = std::make_shared<Round>(Round{Answers(lines.size()), lines.size(), std::move(done)});
  for (std::size_t i = 0; i < lines.size(); ++i) {
    lines[i]->ask(request, body, patience, [round, i](Result<Answer> answer) {
      round->answers[i] = std::move(answer);
      if (--round->left == 0) round->done(std::move(round->answers));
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

void SiteLines::describe(Callback<Answers> done) const {
  ask_all(all_, {}, kFirstPatience + kPatiencePerHandshake * std::ssize(all_), std::move(done));
}

}  // namespace tidemark::history
