#include "simulator/chores.h"

namespace tidemark::simulator {
namespace {
constexpr fake::Delay kBetweenAttempts{10ms, 700ms};
constexpr Nanos kPollInterval = 20ms;
}  // namespace

Chore::Chore(Cluster& cluster, const bool& is_calm, const std::function<void(Chore&)>& job)
    : cluster_(cluster),
      is_calm_(is_calm),
      errand_(cluster.world(), [this, job](Errand&) { job(*this); }) {}

Status Chore::attempt(std::string_view name, const Command& command) {
  fake::Random& random = cluster_.world().random();
  const env::Env env = cluster_.console(random.pick(cluster_.config().sites).first).env();
  auto run = [&] {
    admin::Desk desk(env, cluster_.config(), awaiter(),
                     [&](const std::string& line) { env.log.info("{}", line); });
    return command(desk);
  };
  env.log.info("runs {}", name);
  const Nanos patience = random.between(0ns, random.one_of<Nanos>({150ms, 500ms, 2s}));
  Status outcome = is_calm_ || random.chance(0.5) ? run() : errand_.interrupt_after(patience, run);
  if (!outcome) last_failure_ = fmt::format("{}: {}", name, outcome.error().message);
  env.log.info("{}", outcome ? fmt::format("{}: done", name) : last_failure_);
  return outcome;
}

Status Chore::attempt_for(Nanos patience, const std::function<Status()>& command) {
  Status outcome = errand_.interrupt_after(patience, command);
  cluster_.console(cluster_.source())
      .env()
      .log.info("{}", outcome ? "done" : outcome.error().message);
  return outcome;
}

void Chore::insist(std::string_view name, const Command& command) {
  while (!attempt(name, command)) sleep(cluster_.world().random().draw(kBetweenAttempts));
}

void Chore::wait_until(const std::function<bool()>& is_so) {
  while (!is_so()) sleep(kPollInterval);
}

void Chore::stop_clients(const std::string& part) {
  for (const auto& [site, unused] : cluster_.config().sites) {
    Client& client = cluster_.traffic().client(site, part);
    client.stay_away();
    wait_until([&] { return client.is_away(); });
  }
}

void Chore::start_clients(const std::string& part) {
  for (const auto& [site, unused] : cluster_.config().sites) {
    cluster_.traffic().client(site, part).come_back();
  }
}

void Chores::begin(const std::function<void(Chore&)>& job) {
  std::erase_if(chores_, [](const Chore& chore) { return chore.is_done(); });
  chores_.emplace_back(cluster_, is_calm_, job);
}

Status Chores::check_all_done() const {
  std::string failures;
  for (const Chore& chore : chores_) {
    if (!chore.is_done()) failures += "\n  " + chore.last_failure();
  }
  return failures.empty() ? Status{} : fail("the operator is stuck:{}", failures);
}

}  // namespace tidemark::simulator
