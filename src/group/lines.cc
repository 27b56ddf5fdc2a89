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
  round_.renew();
  // Requests would pile up behind one that is still open.
  std::erase_if(callers_, [&](const auto& entry) {
    return entry.second.is_closed() || awaited_.contains(entry.first) ||
           std::ranges::count(nodes, entry.first) == 0;
  });
  awaited_ = {nodes.begin(), nodes.end()};
  replies_.clear();
  done_ = std::move(done);
  grace_ = patience.after_an_edition;
  deadline_ = env_.clock.steady() + patience.in_all;
  stall_deadline_ = env_.clock.steady() + patience.stall_grace;
  timer_->set(nodes.empty() ? 0ns : patience.in_all);
  for (const std::string& node : awaited_) {
    const Caller::Callee callee{kService, node, kService, kProtocolVersion};
    callers_.try_emplace(node, env_, callee)
        .first->second.ask(request, {}, round_.guard([this, node](Result<Caller::Answer> answer) {
          on_answer(node, std::move(answer));
        }));
  }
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
  round_.renew();
  std::exchange(done_, {})(std::exchange(replies_, {}));
}

}  // namespace tidemark::group
