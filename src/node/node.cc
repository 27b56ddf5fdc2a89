#include "node/node.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <cerrno>
#include <ranges>

#include "admin/coverage.h"
#include "admin/survey.h"
#include "base/join.h"
#include "history/protocol.h"
#include "wire/members.h"
#include "wire/record.h"

namespace tidemark::node {
namespace {

constexpr Nanos kLongestWaitForEtcd = 700ms;  // Less than a command waits for an answer.
constexpr Nanos kLongestWaitForACopy = 300ms;
constexpr Nanos kStopRetryDelay = 5ms;
constexpr std::size_t kMaxEarlyRequests = 1024;

}  // namespace

Node::Node(env::Env env, const config::Config& config, const std::string& name, Reloader reloader)
    : env_(env),
      config_(config),
      self_(config.nodes.at(name)),
      reloader_(std::move(reloader)),
      stored_record_(wire::first_record(config.first_source)),
      admin_(env.network, admin::kService,
             {[](const env::Peer&) { return true; },
              [this](wire::CallerId caller, const admin::proto::Request& request, const Bytes&) {
                on_request(caller, request);
              }}) {
  make_shards();
  if (config.replicate) {
    voter_.emplace(env, self_.data_dir);
    auto fill_report = [this](site::proto::Report& report) {
      for (const auto& [shard_name, shard] : shards_) {
        if (auto offer = shard->offer()) *report.add_offers() = std::move(*offer);
        if (shard->is_serving()) report.add_serving(shard_name);
      }
    };
    membership_ = std::make_unique<site::Membership>(
        env, name, members(), stored_record_,
        site::Membership::Events{[this] { on_record(); }, [this] { on_leader(); }, fill_report});
    if (wire::role_of(stored_record_, self_.site) == wire::Role::kTarget) {
      early_timer_ = env.loop.timer([this] { take_early_requests(); });
      early_timer_->set(kLongestWaitForEtcd);
      membership_->consult_etcd([this] { take_early_requests(); });
    }
  }
  on_record();
}

Node::~Node() { shards_.clear(); }

void Node::make_shards() {
  shard_of_volume_.clear();
  for (const auto& [name, configured] : config_.shards) {
    if (!config_.has_copy_on(name, self_)) continue;
    if (!shards_.contains(name)) {
      auto shard = std::make_unique<Shard>(
          env_, config_, self_, configured,
          Shard::Events{
              [this](const wire::Epoch& epoch) { learn_epoch(epoch); },
              [this] {
                if (membership_) membership_->offers_changed();
              },
              [this] { env_.loop.post(lifetime_.guard([this] { answer_settled_orders(); })); },
              [this]() -> SourceSite& { return source(); }});
      wire::raise(stored_record_, shard->stored_record());
      shards_[name] = std::move(shard);
    }
    for (const config::Volume& volume : configured.volumes) {
      shard_of_volume_[volume.name] = shards_[name].get();
    }
  }
}

site::Members Node::members() const {
  const auto nodes = config_.nodes_of(self_.site);
  const auto shards = std::views::keys(config_.shards);
  return {self_.site, {nodes.begin(), nodes.end()}, {shards.begin(), shards.end()}};
}

const wire::SiteRecord& Node::record() const {
  return membership_ ? membership_->record() : stored_record_;
}

void Node::learn_epoch(const wire::Epoch& epoch) {
  if (membership_) membership_->learn(wire::record_entering(epoch, self_.site));
}

void Node::on_record() {
  const wire::Epoch& epoch = record().epoch();
  const wire::Role role = wire::role_of(record(), self_.site);
  if (const std::pair id(epoch.number(), epoch.ballot()); std::exchange(epoch_, id) != id) {
    env_.log.info(
        "epoch {}: site {} is {}{}", epoch.number(), self_.site, wire::to_string(role),
        epoch.number() == 1
            ? ""
            : fmt::format(
                  "; {} promoted site {} at cut {}, at {:%FT%TZ}", epoch.promoted_by(),
                  epoch.source_site(), epoch.parent_cut().number(),
                  fmt::gmtime(std::clamp<std::time_t>(epoch.promoted_at_unix_s(), 0, UINT32_MAX))));
    for (auto& [name, shard] : shards_) shard->leave_epoch(record());
    source_.reset();
  }
  for (auto& [name, shard] : shards_) {
    shard->follow(record(), membership_ && membership_->is_informed());
  }
  // A node without shards may still have to lead.
  if (role == wire::Role::kSource && membership_) wait_for_members();
  answer_settled_orders();
}

void Node::wait_for_members() {
  std::vector<std::string> members;
  for (const auto& [name, shard] : config_.shards) {
    if (wire::is_member(record(), name)) members.push_back(name);
  }
  source().cuts().wait_for(std::move(members));
}

SourceSite& Node::source() {
  if (!source_) {
    source_.emplace(env_, config_, self_, record().epoch());
    on_leader();
  }
  return *source_;
}

void Node::on_leader() {
  if (source_) source_->set_leader(membership_->leader());
}

void Node::drop_shards_not_in(const config::Config& next) {
  for (const auto& [name, configured] : config_.shards) {
    if (next.has_copy_on(name, self_) || shards_.erase(name) == 0) continue;
    if (source_) source_->station().set_lost(name, false);
  }
}

void Node::follow_config(const config::Config& before) {
  if (source_) source_->follow_config();
  std::erase_if(shards_, [&](const auto& entry) { return !entry.second->follow_config(before); });
  make_shards();
  if (membership_) {
    membership_->set_members(members());
    membership_->learn(stored_record_);
    membership_->offers_changed();
  }
  on_record();
}

bool Node::is_reloading() const {
  return std::ranges::any_of(std::views::values(shards_), &Shard::is_changing_volumes);
}

void Node::shut_down(Callback<> done) {
  is_stopping_ = true;
  if (std::ranges::any_of(std::views::values(shards_), &Shard::is_paused)) {
    stop_timer_ = env_.loop.timer([this, done = std::move(done)]() mutable {
      env_.loop.post(lifetime_.guard(
          [this, done = std::move(done)]() mutable { shut_down(std::move(done)); }));
    });
    return stop_timer_->set(kStopRetryDelay);
  }
  auto one_done = join(shards_.size() + 1, [this, done = std::move(done)](const Status&) mutable {
    membership_ ? membership_->leave(std::move(done)) : done();
  });
  for (auto& [name, shard] : shards_) shard->shut_down(one_done);
  env_.loop.post(lifetime_.guard(one_done));
}

std::vector<std::string> Node::names() const {
  std::vector<std::string> names;
  for (const auto& [name, shard] : shard_of_volume_) {
    if (!shard->is_exported_here()) continue;
    names.push_back(shard->is_withheld(name) ? name + std::string(admin::kStaleSuffix) : name);
  }
  return names;
}

Result<std::shared_ptr<nbd::Export>> Node::open(const std::string& name) {
  const bool is_stale = name.ends_with(admin::kStaleSuffix);
  const auto shard =
      shard_of_volume_.find(is_stale ? name.substr(0, name.size() - admin::kStaleSuffix.size())
                                     : history::volume_of_export(name));
  if (shard == shard_of_volume_.end()) {
    return std::unexpected(Error{fmt::format("node {} has no such volume", self_.name), ENOENT});
  }
  if (name != shard->first && !is_stale) return shard->second->open_drill(name);
  return shard->second->open(shard->first, is_stale);
}

admin::proto::NodeStatus Node::status(const wire::SiteRecord& known) const {
  admin::proto::NodeStatus status;
  *status.mutable_record() = record();
  status.set_is_reloading(is_reloading());
  for (const auto& [name, shard] : shards_) {
    if (auto part = shard->status(known)) *status.add_shards() = std::move(*part);
  }
  if (membership_) {
    status.set_leader(membership_->leader());
    status.set_problem(membership_->problem());
    status.set_has_only_its_disk(membership_->has_only_its_disk());
  }
  if (source_) source_->describe(status);
  return status;
}

admin::proto::NodeStatus Node::answer_to(const admin::proto::Request& request) const {
  admin::proto::NodeStatus answer = status(request.known());
  answer.set_id(request.id());
  return answer;
}

void Node::take_early_requests() {
  early_timer_.reset();
  for (const auto& [caller, request] : std::exchange(early_requests_, {})) {
    if (admin_.has(caller)) on_request(caller, request);
  }
}

// A copy that is being opened again still holds its image, but cannot say so yet.
bool Node::holds_back(const admin::proto::Request& request) {
  if (request.order_case() != admin::proto::Request::ORDER_NOT_SET) return false;
  if (is_settled() || wire::role_of(record(), self_.site) != wire::Role::kTarget) return false;
  if (held_questions_.empty()) question_timer_->set(kLongestWaitForACopy);
  return held_questions_.size() < kMaxEarlyRequests;
}

void Node::answer_held_questions() {
  question_timer_->cancel();
  for (const auto& [caller, request] : std::exchange(held_questions_, {})) {
    admin_.send(caller, wire::pack(answer_to(request)));
  }
}

void Node::on_request(wire::CallerId caller, const admin::proto::Request& request) {
  if (early_timer_) {
    if (early_requests_.size() < kMaxEarlyRequests) early_requests_.emplace_back(caller, request);
    return;
  }
  if (holds_back(request)) return held_questions_.push_back({caller, request});
  std::string refusal;
  Result<admin::proto::Changes> changes;
  if (request.order_case() != admin::proto::Request::ORDER_NOT_SET) {
    if (!admin_.peer(caller).is_operator) {
      refusal = "only an operator's certificate may give orders";
    } else if (request.has_reload()) {
      changes = reloader_(request.reload());
      if (!changes) refusal = changes.error().message;
    } else if (!membership_) {
      refusal = "replication is off in its config";
    } else if (request.has_freeze()) {
      membership_->freeze_commits();
    } else if (request.has_propose()) {
      return vote(caller, request);
    } else {
      obey(request, admin_.peer(caller).name);
      waiting_orders_.push_back({caller, request.id()});
      return answer_settled_orders();
    }
  }
  admin::proto::NodeStatus answer = answer_to(request);
  answer.set_refusal(refusal);
  if (request.has_reload() && changes) *answer.mutable_changes() = *changes;
  admin_.send(caller, wire::pack(answer));
}

void Node::vote(wire::CallerId caller, const admin::proto::Request& request) {
  voter_->consider(request.propose(), [this, caller, request](admin::proto::Vote vote) {
    admin::proto::NodeStatus answer = answer_to(request);
    *answer.mutable_vote() = std::move(vote);
    admin_.send(caller, wire::pack(answer));
  });
}

void Node::obey(const admin::proto::Request& order, const std::string& from) {
  if (order.has_enter()) return learn_epoch(order.enter());
  if (order.has_detach()) {
    for (const std::uint64_t id : order.detach().ids()) membership_->dismiss(wire::ShardId{id});
    return;
  }
  if (order.has_attach()) {
    env_.log.info("{} orders withheld volumes to be served", from);
    const auto& names = order.attach().names();
    for (auto& [name, shard] : shards_) shard->attach({names.begin(), names.end()});
    return;
  }
  if (order.has_quiesce()) {
    env_.log.info("{} orders writes to {}", from, order.quiesce() ? "stop" : "go on");
    for (auto& [name, shard] : shards_) shard->quiesce(order.quiesce());
    return;
  }
  if (is_stopping_) return;  // Its shards would not store the rejoin that its answer confirmed.
  wire::SiteRecord rejoined = record();
  wire::raise(rejoined, order.known());
  if (!rejoined.deposed() || rejoined.epoch().number() != order.rejoin()) return;
  env_.log.info("{} orders site {} to rejoin", from, self_.site);
  rejoined.set_deposed(false);
  membership_->learn(rejoined);
}

bool Node::is_settled() const {
  return std::ranges::all_of(std::views::values(shards_), &Shard::is_settled);
}

void Node::answer_settled_orders() {
  if ((waiting_orders_.empty() && held_questions_.empty()) || !is_settled()) return;
  answer_held_questions();
  if (waiting_orders_.empty()) return;
  admin::proto::NodeStatus answer = status(record());
  for (const WaitingOrder& order : std::exchange(waiting_orders_, {})) {
    answer.set_id(order.id);
    admin_.send(order.caller, wire::pack(answer));
  }
}

}  // namespace tidemark::node
