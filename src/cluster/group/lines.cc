#include "group/lines.h"

#include <algorithm>

namespace tidemark::group {

const Edition* latest_in(const Replies& replies) {
  const Edition* latest = nullptr;
  for (const auto& [node, reply] : replies) {
    if (!is_accepted(reply.edition().version())) continue;
    if (latest == nullptr || is_later(reply.edition(), *latest)) latest = &reply.edition();
  }
  return latest;
}

Lines::Lines(env::Env env) : env_(env), timer_(env.loop.timer([this] { on_timer(); })) {}

void Lines::ask(const std::vector<std::string>& nodes, const proto::Request& request,
                Patience patience, Callback<Replies> done) {
  ++round_;
  request_ = request;
  std::erase_if(callers_, [&](const auto& entry) {
    const auto& [node, caller] = entry;
    return caller.is_closed() || (!caller.is_idle() && !is_greeting(node)) ||
           std::ranges::count(nodes, node) == 0;
  });
  std::erase_if(greeted_, [&](const std::string& node) { return !callers_.contains(node); });
  awaited_ = {nodes.begin(), nodes.end()};
  replies_.clear();
  done_ = std::move(done);
  grace_ = patience.after_an_edition;
  deadline_ = env_.clock.steady() + patience.in_all;
  stall_deadline_ = env_.clock.steady() + patience.stall_grace;
  timer_->set(nodes.empty() ? 0ns : patience.in_all);
  for (const std::string& node : awaited_) {
    const Caller::Callee callee{kService, node, kService, kProtocolVersion};
    if (callers_.try_emplace(node, env_, callee).first->second.is_idle()) send(node);
  }
}

bool Lines::is_greeting(const std::string& node) const {
  const auto caller = callers_.find(node);
  return caller != callers_.end() && caller->second.is_taken() && !greeted_.contains(node);
}

// One at a time, or they would pile up. An answer to an earlier round may be out of date.
void Lines::send(const std::string& node) {
  callers_.at(node).ask(request_, {}, [this, node, round = round_](Result<Caller::Answer> answer) {
    greeted_.insert(node);
    if (!done_) return;
    round == round_ ? on_answer(node, std::move(answer)) : send(node);
  });
}

void Lines::on_answer(const std::string& node, Result<Caller::Answer> answer) {
  awaited_.erase(node);
  const Nanos now = env_.clock.steady();
  if (answer && is_accepted(answer->reply.edition().version()) && grace_ < deadline_ - now) {
    deadline_ = now + grace_;
    timer_->set(grace_);
  }
  if (answer) replies_[node] = std::move(answer->reply);
  if (awaited_.empty()) timer_->set(0ns);
}

void Lines::on_timer() {
  const bool may_be_stalled = std::ranges::any_of(
      awaited_, [this](const std::string& node) { return callers_.at(node).is_taken(); });
  if (may_be_stalled && latest_in(replies_) == nullptr && deadline_ < stall_deadline_) {
    deadline_ = stall_deadline_;
    return timer_->set(std::max(deadline_ - env_.clock.steady(), 0ns));
  }
  std::exchange(done_, {})(std::exchange(replies_, {}));
}

}  // namespace tidemark::group
