#include "access/canvass.h"

#include "access/protocol.h"
#include "wire/pack.h"

namespace tidemark::access {

Canvass::Canvass(env::Loop& loop, env::Network& network, const std::vector<std::string>& nodes,
                 proto::Request request, Terms terms, Callback<Answers> done)
    : terms_(terms), timer_(loop.timer([this, done = std::move(done)]() mutable {
        for (const auto& [node, channel] : std::exchange(awaited_, {})) {
          answers_.problems[node] = "no answer in time";
        }
        std::exchange(done, {})(std::move(answers_));
      })) {
  request.set_version(kVersion);
  for (const std::string& node : nodes) {
    auto on_message = [this, node](const env::Message& message) {
      auto reply = wire::unpack<proto::Reply>(message.head);
      if (!reply) return note(node, fail("its reply cannot be parsed"));
      if (!reply->refusal().empty()) return note(node, fail("{}", reply->refusal()));
      note(node, std::move(*reply));
    };
    auto on_close = [this, node](const Error& error) { note(node, std::unexpected(error)); };
    awaited_[node] =
        network.connect(node, kService, {.silence_limit = 10s}, {on_message, on_close});
    awaited_[node]->send(wire::pack(request));
  }
  timer_->set(nodes.empty() ? 0ns : terms.patience);
}

void Canvass::note(const std::string& node, Result<proto::Reply> reply) {
  if (reply && answers_.replies.empty()) timer_->set(terms_.after_the_first);
  if (reply) {
    answers_.replies[node] = std::move(*reply);
  } else {
    answers_.problems[node] = reply.error().message;
  }
  const auto ended = awaited_.extract(node);
  if (awaited_.empty()) timer_->set(0ns);
}

}  // namespace tidemark::access
