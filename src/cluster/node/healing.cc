#include "node/healing.h"

#include <algorithm>

#include "group/marks.h"
#include "group/rebuilds.h"
#include "node/stock.h"

namespace tidemark::node {
namespace {

using group::Mark;
using group::proto::Reply;

constexpr int kTicksInTheDelay = 10;
constexpr Nanos kShortestTick = 250ms;
constexpr Nanos kLongestTick = 5s;
constexpr group::Lines::Patience kPatience{.in_all = 1s};
constexpr Nanos kLongestFarewell = 10s;
constexpr std::size_t kMostMeasurements =
    2;  // Beyond that its disk hangs, and it tells of no room.

}  // namespace

Healing::Healing(env::Env env, const config::Config& config, const config::Node& self,
                 const Node& node, group::RosterBook& book,
                 std::function<void(const group::Roster&)> on_order)
    : env_(env),
      config_(config),
      self_(self),
      node_(node),
      book_(book),
      on_order_(std::move(on_order)),
      lookout_(env, config, self, node, book),
      timer_(env.loop.timer([this] { tick(); })) {}

void Healing::follow_config() {
  if (config_.failover.rebuild_after && config_.replicate) timer_->set(0ns);
}

void Healing::tick() {
  const std::optional<Nanos>& delay = config_.failover.rebuild_after;
  if (!delay || node_.is_stopping()) {
    healer_.reset();
    return lookout_.forget();
  }
  timer_->set(std::clamp(*delay / kTicksInTheDelay, kShortestTick, kLongestTick));
  if (group::is_marked(book_.all(), self_.name, Mark::STOPPED)) {
    mark_itself(false);
    if (!lines_) lines_.emplace(env_);
    tell_the_site({}, [] {});
  }
  lookout_.look();
  if (node_.membership()->leader() != self_.name) return healer_.reset();
  if (!healer_) healer_.emplace(env_, config_, self_.site, node_, book_, on_order_);
  healer_->look();
}

void Healing::announce_stop(Callback<> done) {
  if (!config_.failover.rebuild_after || !config_.replicate) return done();
  timer_->cancel();
  healer_.reset();
  mark_itself(true);
  lines_.emplace(env_);  // Only a new channel tells a stalled node from one that is off.
  tell_the_site(env_.clock.steady() + kLongestFarewell, std::move(done));
}

void Healing::mark_itself(bool is_stopped) {
  if (const Mark* known = group::find_mark(book_.all(), self_.name, Mark::STOPPED)) {
    group::raise(own_mark_, *known);
  }
  const auto mark =
      group::next_mark(env_.network, own_mark_, self_.name, Mark::STOPPED, is_stopped);
  if (!mark) return;
  group::raise(own_mark_, *mark);
  book_.learn(own_mark_);
}

// It needs no etcd, which may be stopping too. One node that takes the mark tells the others.
void Healing::tell_the_site(Nanos deadline, Callback<> done) {
  group::proto::Request request = book_.plain_request();
  request.set_rosters(own_mark_.SerializeAsString());
  std::vector<std::string> others = config_.nodes_of(self_.site);
  std::erase(others, self_.name);
  auto on_replies = [=, this, done = std::move(done)](const group::Replies& replies) mutable {
    auto has_taken_it = [](const auto& reply) { return !reply.second.is_searching(); };
    auto may_be_stalled = [&](const std::string& node) {
      return !replies.contains(node) && lines_->is_greeting(node);
    };
    if (std::ranges::any_of(replies, has_taken_it) || env_.clock.steady() >= deadline ||
        std::ranges::none_of(others, may_be_stalled)) {
      return done();
    }
    tell_the_site(deadline, std::move(done));
  };
  lines_->ask(others, request, kPatience, std::move(on_replies));
}

void Healing::consult(const group::proto::Request& request, bool is_operator,
                      Callback<Reply> done) {
  Reply reply;
  const group::Rosters drafts = group::unpack_rosters(request.drafts());
  for (const group::Roster& draft : drafts.all()) {
    if (group::successor_in(draft) != self_.name &&
        std::ranges::count(draft.members(), self_.name) == 0) {
      continue;
    }
    const auto signature = lookout_.sign(draft);
    signature ? (*reply.mutable_signatures())[draft.shard()] = *signature
              : (*reply.mutable_objections())[draft.shard()] = signature.error().message;
  }
  if (!request.wants_stock()) return done(std::move(reply));
  for (const auto& [node, time] : lookout_.missed()) {
    (*reply.mutable_stock()->mutable_missed_for_ns())[node] = time.count();
  }
  if (measurements_ >= kMostMeasurements) return done(std::move(reply));
  measure(is_operator, std::move(reply), std::move(done));
}

// The leader asks again and again, so it gets the sizes only of what is due.
void Healing::measure(bool is_operator, Reply reply, Callback<Reply> done) {
  std::vector<config::Shard> shards;
  for (const auto& [name, shard] : config_.shards) {
    if (config_.has_copy_on(name, self_) &&
        (is_operator || lookout_.has_given_up_on(config_.partner_of(shard, self_)))) {
      shards.push_back(shard);
    }
  }
  if (!worker_) worker_ = env_.loop.worker("stock", env::Priority::kBackground);
  ++measurements_;
  worker_->compute([&disk = env_.disk, self = self_,
                    shards = std::move(shards)] { return take_stock(disk, self, shards); },
                   [this, reply = std::move(reply),
                    done = std::move(done)](const group::proto::Stock& stock) mutable {
                     --measurements_;
                     reply.mutable_stock()->MergeFrom(stock);
                     done(std::move(reply));
                   });
}

void Healing::describe(admin::proto::NodeStatus& status) const {
  for (const std::string& node : group::drained_nodes(book_.all())) {
    if (config_.nodes.contains(node) && config_.nodes.at(node).site == self_.site) {
      status.add_drained_nodes(node);
    }
  }
  if (healer_) healer_->describe(status);
}

}  // namespace tidemark::node
