#include "simulator/blunders.h"

#include <array>

#include "admin/confirm.h"
#include "restore/restoration.h"
#include "restore/rollback.h"
#include "simulator/moves.h"
#include "simulator/rollbacks.h"

namespace tidemark::simulator {
namespace {

Status promote(Mayhem& m, Chore& chore, const std::string& site,
               const std::function<bool(const status::SiteStatus&)>& confirm) {
  std::optional<admin::Promotion> promotion;
  TRY(chore.await<Result<wire::Epoch>>([&](const auto& done) {
    promotion.emplace(m.cluster.console(site).env(), m.cluster.config(),
                      admin::PromotionOptions{.site = site, .by = "a second operator"},
                      admin::Promotion::Events{confirm, done});
  }));
  return {};
}

// `stopping` is what comes of stopping the engines.
Status switch_over(Mayhem& m, Chore& chore, const std::string& site, const Status& stopping,
                   bool cancels = false) {
  const config::Config held = m.cluster.hosts().held_config(site);
  std::optional<admin::Switchover> switchover;
  return chore.await<Status>([&](const auto& done) {
    switchover.emplace(
        m.cluster.console(site).env(), held, site, "a second operator",
        admin::Switchover::Events{[&m](const std::string& step) { m.say(step); }, done,
                                  [&](const auto&, Callback<Status> then) { then(stopping); }});
    cancels ? switchover->cancel() : switchover->run();
  });
}

Status promote_without_yes(Mayhem& m, Chore& chore, admin::Desk& /*desk*/) {
  return promote(m, chore, m.cluster.standby(), [](const auto&) { return false; });
}

Status switch_over_busy_engines(Mayhem& m, Chore& chore, admin::Desk& /*desk*/) {
  return switch_over(m, chore, m.cluster.standby(), fail("an engine does not stop"));
}

Status cancel_switchover(Mayhem& m, Chore& chore, admin::Desk& /*desk*/) {
  return switch_over(m, chore, m.any_site(), {}, /*cancels=*/true);
}

Status rejoin_the_source(Mayhem& m, Chore& chore, admin::Desk& desk) {
  const std::string site = m.cluster.source();
  status::Survey survey(desk.env(), desk.config(), site, 0ns);
  TRY(chore.await<Result<status::SiteStatus>>([&](const auto& done) {
    status::order_rejoin(survey, desk.config(), site, m.cluster.oracle().epoch().number(), done);
  }));
  return {};
}

Status confirm_the_standby(Mayhem& m, Chore& /*chore*/, admin::Desk& desk) {
  // A site that has not heard that it is deposed would rightly take the operator's word.
  return admin::confirm(desk, m.cluster.standby(), m.handover.is_done());
}

Status move_busy_engines(Mayhem& m, Chore& /*chore*/, admin::Desk& desk) {
  return run_move(m, desk, {.names = {m.random.pick(desk.config().shards).first}},
                  fail("an engine does not stop"));
}

Status reload_without_yes(Mayhem& m, Chore& chore, admin::Desk& desk) {
  config::Config file = desk.config();
  const Part& part = m.random.pick(m.cluster.hosts().parts()).second;
  if (m.cluster.hosts().was_added(part) || !m.has_served) return {};  // No node need have it yet.
  std::vector<config::Volume>& volumes = file.shards.at(part.shard).volumes;
  if (m.random.chance(0.5)) {
    volumes.erase(volumes.begin() + 1);
  } else {
    volumes.front().size /= 2;
  }
  admin::Desk own(desk.env(), file, chore.awaiter(),
                  [&m](const std::string& line) { m.say(line); });
  TRY(m.cluster.hosts().reload(own, file, {}));
  m.cluster.oracle().report("a reload has taken data of " + part.shard + " away without --yes");
  return {};
}

Status restore_without_yes(Mayhem& m, Chore& chore, admin::Desk& /*desk*/) {
  const std::string site = m.cluster.source();
  const config::Config held = m.cluster.hosts().held_config(site);
  std::optional<restore::Restoration> restoration;
  return chore.await<Status>([&](const auto& done) {
    auto decline = [](const restore::Plan&) -> Status { return fail("add --yes"); };
    restoration.emplace(m.cluster.console(site).env(), held, site, 0,
                        restore::Restoration::Events{decline, done, /*may_agree_to_a_loss=*/false});
  });
}

Status roll_back_busy_engines(Mayhem& m, Chore& chore, admin::Desk& desk) {
  const std::string site = m.cluster.source();
  admin::Desk own(m.cluster.console(site).env(), desk.config(), chore.awaiter(),
                  [&m](const std::string& line) { m.say(line); });
  restore::RollbackOrder order{site, {m.random.pick(m.cluster.hosts().parts()).second.database()}};
  order.to = "1";  // The auditor's first, if there is one.
  if (m.random.chance(0.5)) order.to = inspect::PointName{own.env().clock.wall()};
  restore::Meter meter;
  return restore::roll_back(own, order,
                            {[](const auto&) { return Status{}; },
                             [](const auto&) -> Status { return fail("an engine does not stop"); }},
                            meter);
}

struct Blunder {
  std::string_view name;
  Status (*run)(Mayhem&, Chore&, admin::Desk&);
};

constexpr auto kBlunders = std::to_array<Blunder>({
    {"promote without --yes", promote_without_yes},
    {"switchover with busy engines", switch_over_busy_engines},
    {"a stray switchover --cancel", cancel_switchover},
    {"rejoin at the source", rejoin_the_source},
    {"confirm at the standby", confirm_the_standby},
    {"move with busy engines", move_busy_engines},
    {"reload without --yes", reload_without_yes},
    {"restore without --yes", restore_without_yes},
    {"rollback with busy engines", roll_back_busy_engines},
});

}  // namespace

void blunder(Mayhem& m) {
  m.chores.begin([&m, &chosen = m.random.pick(kBlunders)](Chore& chore) {
    std::ignore =
        chore.attempt(chosen.name, [&](admin::Desk& desk) { return chosen.run(m, chore, desk); });
  });
}

Status survive_refusals(Mayhem& m) {
  Cluster& cluster = m.cluster;
  for (int count = 0; count < 3; ++count) {
    count == 0 && m.random.chance(0.25) ? roll_back_in_a_first_copy(m) : blunder(m);
    TRY(cluster.await("a refusal", [&] { return m.chores.check_all_done().has_value(); }, 90s));
    TRY(cluster.read_back(cluster.source()));
  }
  return {};
}

void hand_over_twice(Mayhem& m) {
  if (m.handover.site() != m.cluster.standby()) return;
  m.chores.begin([&m, site = m.handover.site(), is_planned = m.handover.is_planned(),
                  epoch = m.cluster.oracle().epoch().number()](Chore& chore) {
    auto is_as_meant = [&](const status::SiteStatus& shown) {
      return shown.epoch.number() == epoch;
    };
    chore.sleep(m.random.between(0ms, m.random.one_of({5ms, 200ms})));
    std::ignore = chore.attempt("the handover a second time", [&](admin::Desk&) {
      return is_planned ? switch_over(m, chore, site, {}) : promote(m, chore, site, is_as_meant);
    });
  });
}

}  // namespace tidemark::simulator
