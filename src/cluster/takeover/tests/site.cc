#include "takeover/tests/site.h"

#include <fmt/format.h>

namespace tidemark::takeover {
namespace {

config::Config config_with(config::Mirrors mode) {
  config::Config config = simulator::config_of({.east_nodes = kHosts, .shards = kHosts});
  config.mirrors = mode;
  config.failover.start_unconfirmed =
      true;  // So that a node can start and answer out of all reach.
  return config;
}

}  // namespace

Site::Site(std::uint64_t seed, config::Mirrors mode) : Cluster(seed, config_with(mode)) {}

Status Site::start_mirrored(simulator::Load load) {
  TRY(start(load));
  return await_mirrored();
}

Status Site::await_mirrored() {
  return await("every shard to be mirrored", [this] {
    for (int index = 0; index < kHosts; ++index) {
      const mirror::ShardKey shard_key = key(index);
      if (shard_key.state() != mirror::ShardKey::MIRRORED || !exposure(index).empty() ||
          shard_key.tails_size() < 2 || shard_key.tails(0).node() != host(index + 1) ||
          shard_key.tails(1).node() != host(index + 2)) {
        return false;
      }
    }
    return true;
  });
}

Status Site::await_state(int index, mirror::ShardKey::State state) {
  return await(fmt::format("{} to be {}", shard(index), mirror::ShardKey::State_Name(state)),
               [&] { return key(index).state() == state; });
}

Status Site::await_commits() {
  return await("commits", [this, before = oracle().cuts_checked()] {
    return oracle().cuts_checked() >= before + 20;
  });
}

Status Site::expect_stall(int index, std::string_view reason) {
  run_for(5s);
  const std::uint64_t committed = oracle().whole_cut();
  run_for(3s);
  TRY(oracle().verdict());
  if (oracle().whole_cut() != committed) return fail("cuts of every shard are still committed");
  const status::Problems& problems = fresh_status("east").problems;
  for (const auto& [code, problem] : problems) {
    if (problem.contains(shard(index)) && problem.contains(reason) && problem.contains("restore")) {
      return {};
    }
  }
  return fail("the status does not explain the stall: {}", fmt::join(problems, "; "));
}

void Site::end_faults() {
  network().heal_all();
  world().etcd("east").faults() = {};
  for (int index = 0; index < kHosts; ++index) {
    if (machine(host(index)).is_paused()) machine(host(index)).resume();
  }
}

Status Site::recover() {
  end_faults();
  hosts().start_the_dead();
  TRY(await_mirrored());
  return catch_up();
}

Status Site::catch_up() {
  is_measuring_ = false;
  return Cluster::catch_up();
}

mirror::ShardKey Site::key(int index) {
  return mirror::parse_key(shard(index), world().etcd("east").get(mirror::key_of(shard(index))))
      ->shard_key;
}

int Site::leader() { return world().etcd("east").get("leader").value.back() - '0'; }

std::string Site::exposure(int index) {
  const node::Node* node = hosts().node(host(index));
  if (node == nullptr) return "it is down";
  const admin::proto::NodeStatus status = node->status({});
  for (const auto& one : status.shards()) {
    if (!one.is_absent() && one.phase() == admin::proto::ShardStatus::SERVING) {
      return one.exposure();
    }
  }
  return "it does not serve";
}

void Site::cut_off(int index) {
  network().isolate(host(index));
  world().etcd("east").faults().unreachable_from.insert(host(index));
}

Status Site::cut_power_in_mid_sync(int index) {
  cut_power_in_mid_sync_unseen(index);
  return await_state(index, mirror::ShardKey::SEALED);
}

void Site::cut_power_in_mid_sync_unseen(int index) {
  fake::Machine& victim = machine(host(index));
  const fake::Timing usual = victim.timing();
  victim.timing().urgent_job = {1s, 1s};
  run_for(1ms);
  for (std::uint64_t block = 0; block < 16; ++block) {
    client(index).write({1, block * 8192, 8192}, false);
  }
  run_for(20ms);
  victim.disk().faults().keep_chance = 0;
  victim.power_cut();
  victim.disk().faults() = {};
  victim.timing() = usual;
}

void Site::measure(std::optional<int> spared) {
  // A write may wait for its own disk, so those are quick from now on.
  for (int index = 0; index < kHosts; ++index)
    machine(host(index)).timing().spares_urgent_jobs = true;
  run_for(fake::Timing{}.slow_job.most);
  is_measuring_ = true;
  keep_measuring(spared);
}

void Site::keep_measuring(std::optional<int> spared) {
  if (!is_measuring_) return;
  peak_lag_ = std::max(peak_lag_, console("west").status().lag.value_or(Nanos::max()));
  for (int index = 0; index < kHosts; ++index) {
    if (spared && index == *spared % kHosts) continue;
    client(index).write({0, 0, 512}, false, [this, sent = world().now()] {
      longest_write_ = std::max(longest_write_, world().now() - sent);
      ++timed_writes_;
    });
  }
  world().after(20ms, [this, spared] { keep_measuring(spared); });
}

}  // namespace tidemark::takeover
