#include "rejoin/interim.h"

#include "status/problem_code.h"
#include "wire/owners.h"

namespace tidemark::rejoin {
namespace {
constexpr Nanos kCurrentLag = 1s;
}

Interim::Interim(env::Env env, const config::Config& config, const config::Node& node,
                 wire::SiteRecord record, Callback<const wire::SiteRecord&> on_news)
    : env_(env),
      config_(config),
      node_(node),
      record_(std::move(record)),
      on_news_(std::move(on_news)) {
  follow_config();
}

bool Interim::follow(const wire::SiteRecord& record) {
  if (!feeds_second_copies()) {
    wire::add_moves_of(*record_.mutable_epoch(), record.epoch());
    return false;
  }
  const bool has_moved = wire::lacks_moves_of(record_.epoch(), record.epoch());
  wire::raise(record_, record);
  if (has_moved || !awaits_rejoin()) follow_config();
  return !feeds_second_copies();
}

void Interim::note_commit_at_standby() {
  wire::SiteRecord news = record_;
  news.set_is_protected(true);
  tell(news);
}

void Interim::follow_config() {
  calls_.clear();
  if (!awaits_rejoin()) return;
  auto on_answer = [this](const ship::proto::ToSource&) {
    wire::SiteRecord news = record_;
    news.set_has_standby(true);
    tell(news);
  };
  auto on_higher_epoch = [this](const wire::Epoch& higher) {
    tell(wire::record_entering(higher, node_.site));
  };
  for (const auto& [name, shard] : config_.shards) {
    if (placement_of(shard).owner() != node_.name) continue;
    Call& call = calls_[name];
    auto on_close = [&call](const Error& error) { call.problem = error.message; };
    call.line.emplace(env_, ship::Terms{.shard = name, .epoch = record_.epoch()},
                      ship::StandbyLine::Events{[] {}, on_answer, on_close, on_higher_epoch});
    call.line->aim_at(placement_of(shard).standby_copies());
  }
}

void Interim::tell(const wire::SiteRecord& news) {
  env_.loop.post(lifetime_.guard([this, news] { on_news_(news); }));
}

std::vector<std::string> Interim::standby_of(const config::Shard& shard) const {
  const group::Placement placement = placement_of(shard);
  const std::vector<std::string> local = placement.local_copies();
  return feeds_second_copies() && !local.empty() ? local : placement.standby_copies();
}

std::vector<std::string> Interim::outbox_aim_of(const config::Shard& shard) const {
  return awaits_rejoin() ? standby_of(shard) : placement_of(shard).standby_copies();
}

void Interim::describe_local_copy(const std::string& shard, const std::string& why_not_current,
                                  admin::proto::ShardStatus& status) const {
  const std::string node = placement_of(config_.shards.at(shard)).lasting_copy();
  if (node.empty()) return;
  const bool has_a_recent_cut =
      status.has_second_copy_lag_ns() && Nanos{status.second_copy_lag_ns()} <= kCurrentLag;
  status.mutable_local_copy()->set_node(node);
  status.mutable_local_copy()->set_problem(!feeds_second_copies() ? why_not_current
                                           : has_a_recent_cut     ? ""
                                                                  : "it has no recent cut");
}

void Interim::describe_second_copy(const ship::SenderStatus& feeding,
                                   admin::proto::ShardStatus& status) {
  const auto lag = feeding.standby_lacks_image ? std::nullopt : feeding.lag;
  if (lag) status.set_second_copy_lag_ns(lag->count());
  if (lag && *lag <= kCurrentLag) return;
  status.set_exposure("has no current second copy" +
                      (feeding.problem.empty() ? "" : ", as it " + feeding.problem));
}

void Interim::correct(admin::proto::ShardStatus& status) const {
  const bool ships = status.phase() == admin::proto::ShardStatus::SERVING ||
                     status.phase() == admin::proto::ShardStatus::RECEIVING;
  if (!(status.is_absent() ? feeds_second_copies() : awaits_rejoin())) return;
  if (ships) {
    describe_second_copy(
        {.standby_lacks_image = !status.is_in_step(),
         .problem = status.problem(),
         .lag = status.has_lag_ns() ? std::optional(Nanos{status.lag_ns()}) : std::nullopt},
        status);
  }
  const auto call = calls_.find(status.name());
  if (ships && call != calls_.end() && !call->second.problem.empty() && status.is_connected()) {
    status::set_problem(status, {status::Code::kNotShipping,
                                 "ships only to its second copy: " + call->second.problem});
  }
  status.set_is_in_step(true);
  status.clear_is_connected();
  status.clear_is_outsider();
  status.clear_committed_cut();
  status.clear_committed_lsn();
  status.clear_lag_ns();
  status.clear_next_cut();
  status.clear_shipped_bytes();
  status.clear_wire_bytes();
}

}  // namespace tidemark::rejoin
