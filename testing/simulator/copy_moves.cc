#include "simulator/copy_moves.h"

#include "simulator/moves.h"
#include "status/move_progress.h"

namespace tidemark::simulator {
namespace {

constexpr Nanos kLongestWatch = 15s;

// Each stage of a move is often met by a fault of one of its nodes.
void lie_in_wait(Mayhem& m, const std::string& shard, const std::string& site) {
  m.chores.begin([&m, shard, site, chance = m.random.one_of({0.0, 0.3, 0.6})](Chore& chore) {
    auto seats = [&] {
      const auto& shards = m.cluster.config().shards;
      return shards.contains(shard) ? config::seats_of(shards.at(shard), site) : config::Seats{};
    };
    const Nanos end = m.cluster.world().now() + kLongestWatch;
    auto is_over = [&] { return m.chores.is_calm() || m.cluster.world().now() > end; };
    for (config::Seats last = seats(); !is_over(); last = seats()) {
      chore.wait_until([&] { return is_over() || seats() != last; });
      if (is_over() || seats().members.empty() || !m.random.chance(chance)) continue;
      std::vector<std::string> nodes = seats().members;
      if (!seats().extra.empty()) nodes.push_back(seats().extra);
      m.later(m.random.between(0ns, m.random.one_of<Nanos>({1ms, 30ms, 300ms})),
              [&m, node = m.random.pick(nodes)] { ambush(m, node); });
    }
  });
}

Result<admin::MovePlan> draw_plan(Mayhem& m, admin::Desk& desk, const std::string& shard,
                                  const std::string& site) {
  const config::Config& config = desk.config();
  if (!config.shards.contains(shard)) return fail("the site lacks the shard");
  const std::vector<std::string> members = config.copies_of(config.shards.at(shard), site);
  std::vector<std::string> others = config.nodes_of(site);
  std::erase_if(others, [&](const auto& node) { return std::ranges::count(members, node) > 0; });
  if (others.empty()) return fail("the site has no other node");
  if (m.random.chance(0.2)) return admin::plan_drain(desk, site, {m.random.pick(members)});
  admin::MoveWish wish{.names = {shard}, .to = m.random.pick(others)};
  if (m.random.chance(0.5)) wish.from = m.random.pick(members);
  wish.cancels = is_any_copy_moving(config) && m.random.chance(0.3);
  return admin::plan_move(desk, site, wish);
}

void begin_move(Mayhem& m, const std::string& shard, const std::string& site) {
  ++m.copy_moves;
  m.chores.begin([&m, shard, site](Chore& chore) {
    const config::Config held = m.cluster.hosts().held_config(site);
    const env::Env env = m.cluster.console(site).env();
    admin::Desk desk(env, held, chore.awaiter(),
                     [env](const std::string& line) { env.log.info("{}", line); });
    // An operator who is tired of watching leaves the move to the nodes.
    std::ignore = chore.attempt_for(m.random.one_of<Nanos>({500ms, 2s, kLongestWatch}), [&] {
      auto plan = draw_plan(m, desk, shard, site);
      if (!plan) return Status(std::unexpected(plan.error()));
      for (const admin::CopyMove& move : plan->copies) {
        m.say(fmt::format("{} the copy of {} from {} to {}", plan->cancels ? "keeps" : "moves",
                          move.shard, move.from, move.to));
      }
      return carry_out(m, desk, *plan);
    });
    --m.copy_moves;
  });
}

}  // namespace

void fit_for_copy_moves(Shape& shape, fake::Random& random) {
  shape.standby_copies = 2;
  shape.west_nodes = std::max(shape.west_nodes, random.one_of({3, 3, 4}));
  if (random.chance(0.5)) shape.source_copies = 2;
  if (shape.source_copies == 2)
    shape.east_nodes = std::max(shape.east_nodes, random.one_of({3, 4}));
}

void move_a_copy(Mayhem& m) {
  if (m.is_rebuilding || m.copy_moves > 1) return;
  const config::Config& config = m.cluster.config();
  const std::string site = config.source_copies > 1 ? m.any_site() : m.cluster.standby();
  const std::string shard = m.random.pick(config.shards).first;
  lie_in_wait(m, shard, site);
  begin_move(m, shard, site);
}

void move_a_copy_unharmed(Mayhem& m, const std::string& site) {
  begin_move(m, m.random.pick(m.cluster.config().shards).first, site);
}

bool is_any_copy_moving(const config::Config& config) {
  return std::ranges::any_of(config.shards, [](const auto& shard) {
    return std::ranges::any_of(shard.second.seats,
                               [](const auto& site) { return !site.second.extra.empty(); });
  });
}

Status await_copy_moves(Cluster& cluster) {
  const Status ended = cluster.await(
      "the moves of copies to end", [&] { return !is_any_copy_moving(cluster.config()); }, 60s);
  if (ended) return {};
  std::string waits;
  for (const auto& [site, unused] : cluster.config().sites) {
    for (const auto& move : moves_in(cluster.config(), site, cluster.console(site).answers())) {
      waits += "\n  " + move.describe();
    }
  }
  return fail("{}{}", ended.error().message, waits);
}

}  // namespace tidemark::simulator
