#include "cut/tests/site.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cstdlib>

#include "base/rules.h"

namespace tidemark::cut {

Site::Site(std::size_t size, std::uint64_t seed) : world(seed) {
#ifdef TIDEMARK_RULE_SWITCHES
  if (const char* rule = std::getenv("TIDEMARK_REMOVE_RULE")) removed_rule = rule;
#endif
  Options options{.epoch = 1, .site_nodes = {"spare"}, .passes_laggards = true};
  for (std::size_t i = 0; i < size; ++i) {
    options.site_nodes.push_back(fmt::format("n{}", i));
    options.shards.push_back(fmt::format("s{}", i));
  }
  for (std::size_t i = 0; i < size; ++i)
    add_node(fmt::format("n{}", i), options.shards[i], options);
  set_leader("n0");
}

Site::~Site() {
  is_loaded_ = false;
  for (Node& node : nodes) node.gate.reset();
}

Site::Node& Site::add_node(const std::string& name, const std::string& shard, Options options) {
  options.node = name;
  Node& node = nodes.emplace_back(world.add_machine(name, "east"), std::move(options), shard);
  node.machine.clock().set_drift_ppm(static_cast<double>(world.random().below(201)) - 100);
  node.machine.on_death([&node] {
    node.life.renew();
    node.gate.reset();
    node.cuts.reset();
  });
  node.cuts = Cuts::start(node.machine.env(), node.options);
  join(node);
  return node;
}

void Site::await_every_vouch() {
  for (Node& node : nodes) {
    node.options.passes_laggards = false;
    node.cuts->retune(node.options);
  }
}

void Site::restart(Node& node) {
  node.machine.restart();
  const env::Env env = node.machine.env();
  env::Network& network = node.tunnel ? *node.tunnel : env.network;
  node.cuts =
      Cuts::start({env.clock, env.loop, env.disk, network, env.etcd, env.log}, node.options);
  join(node);
  if (const auto known = history.numbers(node.shard); !known.empty()) {
    node.gate->raise_number(known.back());
  }
}

void Site::restart_behind_tunnel(Node& node, Tunnel::Costs costs) {
  node.tunnel = std::make_unique<Tunnel>(world, node.machine, costs);
  restart(node);
}

void Site::slow_down(double leader_slowness) {
  world.network().inside_sites().delay = {150us, 300us};
  for (Node& node : nodes) {
    const double drawn = 1 + static_cast<double>(world.random().below(1000)) / 1000;
    restart_behind_tunnel(node, {.slowness = &node == &nodes[0] ? leader_slowness : drawn});
  }
  nodes[0].tunnel->set_chatter(2000);
  set_leader("n0");
}

void Site::join(Node& node) {
  auto on_complete = [this, &node](const CompleteCut& complete) {
    const Nanos age = node.machine.clock().boot() - complete.not_before;
    history.reports.push_back({node.shard, complete.cut, std::to_underlying(complete.lsn),
                               world.now() - age, world.now()});
  };
  auto head = [&journal = history.journals[node.shard]] { return Lsn{journal.size()}; };
  auto answerable = [this, &node] { return Lsn{ready_[node.shard]}; };
  node.gate =
      node.cuts->join(node.shard, {head, answerable, on_complete, [&node] { ++node.decisions; }});
}

void Site::set_leader(const std::string& leader) {
  for (Node& node : nodes) {
    if (node.cuts) node.cuts->set_leader(leader);
  }
}

void Site::start_load(Load load) {
  load_ = load;
  if (!std::exchange(is_loaded_, true)) arrive();
}

void Site::arrive() {
  if (!is_loaded_) return;
  submit(world.random().pick(nodes), world.random().chance(load_.reads));
  world.after(world.random().between(0ns, 2 * load_.mean_gap), [this] { arrive(); });
}

void Site::submit(Node& node, bool is_read) {
  node.machine.env().loop.post([this, &node, is_read, submitted = world.now()] {
    if (node.gate) serve(node, is_read, submitted);
  });
}

void Site::serve(Node& node, bool is_read, Nanos submitted) {
  auto& journal = history.journals[node.shard];
  if (is_read && journal.empty()) return;
  const Ticket ticket = node.gate->sequence();
  if (is_read) return reply(node, ticket, journal.size() - 1);
  journal.push_back({submitted});
  auto on_written = node.life.guard(
      [this, &node, ticket, write = journal.size() - 1] { reply(node, ticket, write); });
  world.after(world.random().draw(load_.disk),
              [&node, on_written] { node.machine.env().loop.post(on_written); });
}

void Site::reply(Node& node, Ticket ticket, std::size_t shown_write) {
  ready_[node.shard] = std::max(ready_[node.shard], shown_write + 1);
  auto answer = node.life.guard([this, &node, shown_write, ready = world.now()] {
    Nanos& shown = history.journals[node.shard][shown_write].shown;
    shown = std::min(shown, world.now());
    longest_hold = std::max(longest_hold, world.now() - ready);
    ++replies;
    if (world.now() - ready > 1ms) ++replies_held_over_1ms;
    if (is_loaded_ && world.random().chance(load_.dependents))
      submit(world.random().pick(nodes), false);
  });
  if (!node.gate) return;
  if (node.gate->may_reply(ticket)) return answer();
  node.gate->hold(ticket, answer);
}

void Site::run_until_marked(Node& node) {
  const auto marked = node.cuts->stats().marked;
  // Only a request marks a cut as soon as that is due.
  for (const Nanos end = world.now() + 5s; node.cuts->stats().marked == marked;) {
    ASSERT_LT(world.now(), end);
    world.run_for(10us);
    node.gate->sequence();
  }
}

std::size_t Site::whole_cuts_during(Nanos duration) {
  const std::size_t before = history.whole_cuts();
  world.run_for(duration);
  return history.whole_cuts() - before;
}

void Site::expect_right() const {
  EXPECT_THAT(history.violations(), testing::IsEmpty());
  for (const auto& [shard, journal] : history.journals) {
    const auto numbers = history.numbers(shard);
    EXPECT_EQ(std::ranges::adjacent_find(numbers, std::greater_equal{}), numbers.end()) << shard;
  }
}

}  // namespace tidemark::cut
