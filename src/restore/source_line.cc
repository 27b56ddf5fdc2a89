#include "restore/source_line.h"

#include "wire/pack.h"

namespace tidemark::restore {

SourceLine::SourceLine(env::Env env, std::string shard, std::string node)
    : shard_(std::move(shard)),
      node_(std::move(node)),
      failure_timer_(env.loop.timer([this] { fail_all(); })) {
  auto on_message = [this](const env::Message& message) {
    const auto reply = wire::unpack<proto::Reply>(message.head);
    if (!reply) return;
    answer(reply->id(),
           reply->refusal().empty() ? Result<proto::Reply>(*reply) : fail("{}", reply->refusal()));
  };
  auto on_close = [this](const Error& error) {
    closed_because_ = error;
    channel_.reset();
    fail_all();
  };
  channel_ = env.network.connect(node_, service_of(shard_), {.silence_limit = 10s},
                                 {on_message, on_close});
}

void SourceLine::ask(proto::Request request, Bytes body, Callback<Result<proto::Reply>> done) {
  open_[++last_id_] = std::move(done);
  if (!channel_) return failure_timer_->set(0ns);
  request.set_version(kVersion);
  request.set_id(last_id_);
  channel_->send(wire::pack(request, std::move(body)));
}

void SourceLine::answer(std::uint64_t id, Result<proto::Reply> reply) {
  auto asked = open_.extract(id);
  if (!asked) return;
  if (!reply) reply = fail("{} on {}: {}", shard_, node_, reply.error().message);
  asked.mapped()(std::move(reply));
}

void SourceLine::fail_all() {
  while (!open_.empty()) answer(open_.begin()->first, std::unexpected(closed_because_));
}

}  // namespace tidemark::restore
