#include "status/survey.h"

#include <algorithm>

#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::status {
namespace {

constexpr Nanos kRedialInterval = 250ms;
constexpr int kHandshakesPerPatience = 100;

// The network begins its errors with the service and the node, and whoever reads this knows both.
std::string without_channel(const std::string& error, const std::string& node) {
  const std::string end_of_prefix = " with " + node + ": ";
  const std::size_t at = error.find(end_of_prefix);
  return at == std::string::npos ? error : error.substr(at + end_of_prefix.size());
}

}  // namespace

bool is_in_doubt(const admin::proto::NodeStatus& node, const admin::proto::ShardStatus& copy,
                 const Answers& answers) {
  return !node.problem().empty() && receives(copy) && copy.is_in_step() &&
         copy.committed_cut() < std::min(answers.highest.committed().number(), answers.cut_to_hold);
}

Survey::Survey(env::Env env, const std::vector<std::string>& nodes, wire::SiteRecord first_record)
    : env_(env), highest_(std::move(first_record)), timer_(env.loop.timer([this] { on_timer(); })) {
  for (const std::string& node : nodes) lines_[node];
}

Survey::Survey(env::Env env, const config::Config& config, const std::string& site,
               Nanos stall_grace)
    : Survey(env, config.nodes_of(site), wire::first_record(config.first_source)) {
  site_ = site;
  stall_grace_ = stall_grace;
}

void Survey::learn(const wire::SiteRecord& record) { wire::raise(highest_, record); }

void Survey::ask_afresh(Callback<Answers> done, Nanos patience) {
  for (auto& [node, line] : lines_) {
    line.is_responsive = true;
    if (is_order_) line.owes_answer = false;  // An order that still waits holds up no status.
  }
  const Nanos to_connect = patience + patience / kHandshakesPerPatience * std::ssize(lines_);
  ask({}, to_connect, [this, patience, done = std::move(done)](const Answers&) mutable {
    ask({}, patience, std::move(done));
  });
}

void Survey::ask(admin::proto::Request request, Nanos patience, Callback<Answers> done) {
  is_order_ = request.order_case() != admin::proto::Request::ORDER_NOT_SET;
  done_ = std::move(done);
  may_ask_again_ = !is_order_;
  patience_ = patience;
  answers_ = {.asked_at = env_.clock.boot()};
  request.set_id(++round_);
  *request.mutable_known() = highest_;
  for (auto& [node, line] : lines_) {
    const bool may_dial =
        is_order_ || line.is_responsive || line.dialled_at + kRedialInterval <= answers_.asked_at;
    if (!line.channel && may_dial) dial(node, line);
    if (!line.channel || (line.owes_answer && !is_order_)) continue;
    line.channel->send(wire::pack(request));
    line.owes_answer = true;
    line.is_awaited = line.is_responsive;
    if (line.is_awaited) ++awaited_;
  }
  timer_->set(awaited_ > 0 ? patience : 0ns);
}

void Survey::dial(const std::string& node, Line& line) {
  line.dialled_at = env_.clock.boot();
  auto on_close = [this, &line](const Error& error) {
    line.problem = error.message;
    // It may be back at once, as after a restart, so the next round still waits for one call.
    line.is_responsive &= std::exchange(line.has_answered, false);
    line.owes_answer = false;
    stop_awaiting(line);
    line.channel.reset();
  };
  line.channel = env_.network.connect(
      node, kService, {.silence_limit = 10s},
      {[this, node](const env::Message& message) { on_answer(node, message); }, on_close});
}

void Survey::on_answer(const std::string& node, const env::Message& message) {
  auto status = wire::unpack<admin::proto::NodeStatus>(message.head);
  if (!status) return;
  Line& line = lines_.at(node);
  learn(status->record());
  if (status->id() != round_ && line.is_awaited) return;
  line.is_responsive = line.has_answered = true;
  line.owes_answer = false;
  line.problem.clear();
  line.grace.on_answer();
  if (status->id() == round_ && done_) answers_.nodes[node] = std::move(*status);
  stop_awaiting(line);
}

void Survey::stop_awaiting(Line& line) {
  if (std::exchange(line.is_awaited, false) && --awaited_ == 0) timer_->set(0ns);
}

// No disk keeps a source's members. If its etcd goes back while its nodes restart, they count their
// versions again, so the ones that a long-running observer remembers would stand for ever.
void Survey::forget_old_members() {
  if (wire::role_of(highest_, site_) != wire::Role::kSource) return;
  wire::SiteRecord present;
  for (const auto& [node, status] : answers_.nodes) wire::raise(present, status.record());
  if (present.epoch().number() == highest_.epoch().number()) {
    *highest_.mutable_members() = present.members();
  }
}

bool Survey::has_doubts() const {
  return std::ranges::any_of(answers_.nodes, [this](const auto& entry) {
    return std::ranges::any_of(entry.second.shards(), [&](const admin::proto::ShardStatus& copy) {
      return is_in_doubt(entry.second, copy, answers_);
    });
  });
}

void Survey::on_timer() {
  Nanos wait = Nanos::max();
  for (auto& [node, line] : lines_) {
    if (!line.is_awaited) continue;
    const Nanos left = !is_order_ && line.channel->is_taken()
                           ? line.grace.left(answers_.asked_at, env_.clock.boot(), stall_grace_)
                           : 0ns;
    if (left > 0ns) {
      wait = std::min(wait, left);
    } else {
      line.is_awaited = line.is_responsive = false;
      --awaited_;
    }
  }
  awaited_ > 0 ? timer_->set(wait) : finish();
}

void Survey::finish() {
  for (const auto& [node, line] : lines_) {
    if (answers_.nodes.contains(node)) continue;
    answers_.silent[node] =
        line.problem.empty() ? "no answer in time" : without_channel(line.problem, node);
  }
  forget_old_members();
  answers_.highest = highest_;
  if (may_ask_again_ && has_doubts()) {
    ask({}, patience_, std::exchange(done_, {}));
    may_ask_again_ = false;
    answers_.cut_to_hold = highest_.committed().number();
    return;
  }
  answers_.answered_at = env_.clock.boot();
  std::exchange(done_, {})(std::exchange(answers_, {}));
}

}  // namespace tidemark::status
