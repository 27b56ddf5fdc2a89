// The calling end of a shard's service that answers each request once: see Callers for the other.
//
// A Request has `version` and `id`, and a Reply has `id` and `refusal`. Several requests may be
// open. A closed channel stays closed, since whatever the node kept for it has ended.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "env/env.h"
#include "wire/pack.h"

namespace tidemark::wire {

template <typename Request, typename Reply>
class Caller {
 public:
  struct Answer {
    Reply reply;
    Bytes body;
  };
  struct Callee {
    std::string shard;
    std::string node;
    std::string service;
    std::uint32_t version = 0;
    bool is_bulk = false;  // Its requests carry much data.
  };

  Caller(env::Env env, Callee callee)
      : callee_(std::move(callee)),
        failure_timer_(env.loop.timer([this] { fail_oldest(); })),
        channel_(env.network.connect(callee_.node, callee_.service,
                                     {.silence_limit = 10s, .bulk = callee_.is_bulk},
                                     {[this](env::Message reply) { take(std::move(reply)); },
                                      [this](const Error& error) { close(error); }})) {}
  Caller(const Caller&) = delete;
  Caller& operator=(const Caller&) = delete;

  const std::string& shard() const { return callee_.shard; }
  const std::string& node() const { return callee_.node; }
  bool is_closed() const { return !channel_; }
  bool is_taken() const { return channel_ && channel_->is_taken(); }
  bool is_idle() const { return open_.empty(); }

  // A refusal and a closed channel are errors that name the shard and the node. `done` runs later,
  // and may destroy the caller.
  void ask(Request request, Bytes body, Callback<Result<Answer>> done) {
    open_[++last_id_] = std::move(done);
    if (is_closed()) return failure_timer_->set(0ns);
    request.set_version(callee_.version);
    request.set_id(last_id_);
    env::Message message = pack(request, std::move(body));
    message.is_backlog = callee_.is_bulk;
    channel_->send(std::move(message));
  }

  void close(Error reason) {
    closed_because_ = std::move(reason.message);
    channel_.reset();
    fail_oldest();
  }

 private:
  void take(env::Message message) {
    auto reply = unpack<Reply>(message.head);
    if (!reply) return close({"its reply cannot be parsed"});
    auto asked = open_.extract(reply->id());
    if (!asked) return;
    if (!reply->refusal().empty()) return asked.mapped()(failure(reply->refusal()));
    asked.mapped()(Answer{std::move(*reply), std::move(message.body)});
  }

  // One in each turn, since any `done` may destroy this.
  void fail_oldest() {
    if (open_.empty()) return;
    failure_timer_->set(0ns);
    open_.extract(open_.begin()).mapped()(failure(closed_because_));
  }

  std::unexpected<Error> failure(const std::string& reason) const {
    return fail("{} on {}: {}", shard(), node(), reason);
  }

  Callee callee_;
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, Callback<Result<Answer>>> open_;
  std::string closed_because_;
  std::unique_ptr<env::Timer> failure_timer_;
  std::unique_ptr<env::Channel> channel_;
};

}  // namespace tidemark::wire
