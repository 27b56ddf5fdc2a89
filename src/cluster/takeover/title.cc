#include "takeover/title.h"

#include "notes/notebook.h"
#include "wire/owners.h"
#include "wire/pack.h"

namespace tidemark::takeover {
namespace {
constexpr Nanos kLocalCopysTurn = 20ms;
constexpr Nanos kRetryDelay = 100ms;
constexpr Nanos kQuietWait = 1s;
}  // namespace

Title::Title(env::Env env, Question question, Events events)
    : env_(env),
      question_(std::move(question)),
      events_(std::move(events)),
      began_at_(env.clock.steady()),
      timer_(env.loop.timer([this] { on_tick(); })) {
  ask(question_.local_copy);
  timer_->set(kLocalCopysTurn);
}

void Title::ask(const std::string& node) {
  std::optional<env::Dialer>& line = lines_.emplace_back();
  auto greet = [this, &line] {
    mirror::proto::ToNotebook request;
    request.set_version(notes::kNotebookVersion);
    request.set_shard(question_.shard);
    request.set_epoch(question_.epoch.number());
    line->send(wire::pack(request));
  };
  line.emplace(env_, notes::kNotebookService, env::ChannelOptions{},
               env::Dialer::Events{
                   greet, [this, &line](const env::Message& reply) { on_answer(*line, reply); }});
  line->aim_at(node);
}

void Title::on_answer(env::Dialer& line, const env::Message& message) {
  const auto word =
      wire::unpack<mirror::proto::Testimony>(message.head).value_or(mirror::proto::Testimony{});
  if (wire::supersedes(word.epoch(), question_.epoch, question_.shard)) {
    for (auto& each : lines_) each->redial(kQuietWait);  // The node may not believe that.
    return events_.on_superseded(word.epoch());
  }
  const bool counts = question_.must_know_this_owner
                          ? !wire::supersedes(question_.epoch, word.epoch(), question_.shard) &&
                                !word.is_incomplete()
                          : word.knows_the_owner();
  counts ? clear() : line.redial(kRetryDelay);
}

void Title::on_tick() {
  if (lines_.size() == 1 && !question_.standby_copies.empty()) {
    for (const std::string& node : question_.standby_copies) ask(node);
  } else if (env_.clock.steady() - began_at_ >= kQuietWait && events_.has_operators_word()) {
    return clear();  // Whoever can answer has had the time to.
  }
  timer_->set(kRetryDelay);
}

void Title::clear() {
  is_clear_ = true;
  timer_->cancel();
  for (auto& line : lines_) line->aim_at("");
  events_.on_clear();
}

std::string Title::problem() const {
  if (is_clear_ || env_.clock.steady() - began_at_ < kQuietWait) return "";
  return fmt::format(
      "waits for {0}{1} to say who owns it. If you know that {0} does not serve it, and has not "
      "since this node did, run `tidemark confirm --site {2}{3}`",
      question_.local_copy, question_.standby_copies.empty() ? "" : " or the standby",
      question_.epoch.source_site(), question_.must_know_this_owner ? " --trust-etcd" : "");
}

}  // namespace tidemark::takeover
