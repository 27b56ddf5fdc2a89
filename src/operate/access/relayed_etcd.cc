#include "access/relayed_etcd.h"

#include <algorithm>
#include <list>

#include "access/access.pb.h"
#include "access/protocol.h"
#include "wire/pack.h"

namespace tidemark::access {
namespace {

using Call = proto::EtcdCall;
using Values = google::protobuf::RepeatedPtrField<proto::EtcdAnswer::Value>;

constexpr Nanos kPatience = 3s;  // The node's own call ends within two.

env::Entry entry_of(const proto::EtcdAnswer::Value& value) {
  return {value.value(), env::Revision{value.number()}};
}

Call call_of(Call::Kind kind, const std::string& key, std::int64_t number = 0) {
  Call call;
  call.set_version(kVersion);
  call.set_kind(kind);
  call.set_key(key);
  call.set_number(number);
  return call;
}

class RelayedEtcd final : public env::Etcd {
 public:
  RelayedEtcd(env::Loop& loop, env::Network& network, const config::Config& config,
              std::string site)
      : loop_(loop), network_(network), config_(config), site_(std::move(site)) {}

  void get(const std::string& key, Callback<Result<env::Entry>> done) override {
    ask_for_one(call_of(Call::GET, key), std::move(done), entry_of);
  }
  void get_latest(const std::string& key, Callback<Result<env::Entry>> done) override {
    ask_for_one(call_of(Call::GET_LATEST, key), std::move(done), entry_of);
  }
  void get_prefix(const std::string& prefix,
                  Callback<Result<std::map<std::string, env::Entry>>> done) override {
    ask(call_of(Call::GET_PREFIX, prefix), [done = std::move(done)](Result<Values> values) mutable {
      if (!values) return done(std::unexpected(values.error()));
      std::map<std::string, env::Entry> entries;
      for (const auto& value : *values) entries[value.key()] = entry_of(value);
      done(std::move(entries));
    });
  }
  void compare_and_swap(const std::string& key, env::Revision expected, Bytes value,
                        Callback<Result<std::optional<env::Revision>>> done) override {
    Call call = call_of(Call::SWAP, key, std::to_underlying(expected));
    call.set_value(std::move(value));
    ask(std::move(call), [done = std::move(done)](Result<Values> values) mutable {
      if (!values) return done(std::unexpected(values.error()));
      done(values->empty() ? std::nullopt : std::optional(env::Revision{values->Get(0).number()}));
    });
  }
  void read_clock(std::size_t member, Callback<Result<Nanos>> done) override {
    ask_for_one(call_of(Call::READ_CLOCK, "", static_cast<std::int64_t>(member)), std::move(done),
                [](const auto& value) { return Nanos(value.number()); });
  }
  std::size_t count_members() const override { return config_.sites.at(site_).etcd.size(); }
  void read_run(std::size_t member, Callback<Result<Bytes>> done) override {
    ask_for_one(call_of(Call::READ_RUN, "", static_cast<std::int64_t>(member)), std::move(done),
                [](const auto& value) { return value.value(); });
  }

 private:
  struct Open {
    Call call;
    Callback<Result<Values>> done;
    std::string node;  // Empty until it is sent.
    Error error;       // With which its timer ends it.
    std::unique_ptr<env::Timer> timer;
  };

  template <typename T>
  void ask_for_one(Call call, Callback<Result<T>> done, auto convert) {
    ask(std::move(call), [convert, done = std::move(done)](Result<Values> values) mutable {
      if (values && values->empty()) values = fail("a node gave no value from etcd");
      values ? done(convert(values->Get(0))) : done(std::unexpected(values.error()));
    });
  }

  void ask(Call call, Callback<Result<Values>> done) {
    const std::uint64_t id = ++last_id_;
    call.set_id(id);
    Open& open = open_[id] = {std::move(call), std::move(done), "", failure("no answer in time")};
    open.timer = loop_.timer([this, id] { finish(id, std::unexpected(open_.at(id).error)); });
    open.timer->set(kPatience);
    if (ready_.empty() || std::exchange(has_failed_, false)) dial_all();
    send_waiting();
  }

  void dial_all() {
    for (const std::string& node : config_.nodes_of(site_)) {
      if (lines_.contains(node)) continue;
      lines_[node] =
          network_.connect(node, kEtcdService, {},
                           {[this, node](const env::Message& message) { on_answer(node, message); },
                            [this, node](const Error& error) { on_close(node, error); }});
      lines_[node]->send(wire::pack(call_of(Call::NONE, "")));
    }
  }

  void send_waiting() {
    for (auto& [id, open] : open_) {
      if (ready_.empty() || !open.node.empty()) continue;
      open.node = ready_.front();
      lines_.at(open.node)->send(wire::pack(open.call));
    }
  }

  void on_answer(const std::string& node, const env::Message& message) {
    auto answer = wire::unpack<proto::EtcdAnswer>(message.head);
    if (!answer) return;
    if (answer->id() == 0) {
      if (std::ranges::count(ready_, node) == 0) ready_.push_back(node);
      return send_waiting();
    }
    const auto open = open_.find(answer->id());
    if (open == open_.end() || open->second.node != node) return;
    if (answer->has_error()) {
      return finish(answer->id(), std::unexpected(Error{answer->error(), answer->error_code()}));
    }
    if (!answer->refusal().empty()) {
      return finish(answer->id(), std::unexpected(failure(answer->refusal())));
    }
    finish(answer->id(), std::move(*answer->mutable_values()));
  }

  void on_close(const std::string& node, const Error& error) {
    const auto ended = lines_.extract(node);
    ready_.remove(node);
    for (auto& [id, open] : open_) {
      if (open.node != node && !(open.node.empty() && lines_.empty())) continue;
      open.node = node;
      open.error = failure(error.message);
      open.timer->set(0ns);
    }
  }

  // `done` may destroy this.
  void finish(std::uint64_t id, Result<Values> outcome) {
    auto open = open_.extract(id);
    has_failed_ |= !outcome;
    if (!outcome && !ready_.empty() && ready_.front() == open.mapped().node) {
      ready_.splice(ready_.end(), ready_, ready_.begin());
    }
    open.mapped().done(std::move(outcome));
  }

  Error failure(const std::string& why) const {
    return {fmt::format("cannot reach the etcd of {} through its nodes: {}", site_, why)};
  }

  env::Loop& loop_;
  env::Network& network_;
  const config::Config& config_;
  std::string site_;
  std::map<std::string, std::unique_ptr<env::Channel>> lines_;
  std::list<std::string> ready_;  // Those that have answered. Calls go to the first.
  bool has_failed_ = false;
  std::map<std::uint64_t, Open> open_;
  std::uint64_t last_id_ = 0;
};

}  // namespace

std::unique_ptr<env::Etcd> relay_etcd(env::Loop& loop, env::Network& network,
                                      const config::Config& config, const std::string& site) {
  return std::make_unique<RelayedEtcd>(loop, network, config, site);
}

}  // namespace tidemark::access
