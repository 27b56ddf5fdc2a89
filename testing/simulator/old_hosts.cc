#include "simulator/old_hosts.h"

namespace tidemark::simulator {
namespace {

constexpr Nanos kInterval = 100ms;
constexpr std::uint32_t kBytes = 512;

// No history has the write, so one that lands unanswered shows in the next read or cut.
void expect_no_answer(Mayhem& m, const std::string& machine, const std::string& part,
                      nbd::Export& volume) {
  auto judge = [&cluster = m.cluster, machine, part](const auto& answer) {
    if (!answer || !cluster.machine(machine).is_running()) return;
    cluster.oracle().report(fmt::format("{} answers for {}, which it has lost", machine, part));
  };
  volume.read(kBytes, kBytes, judge);
  volume.flush(judge);
  if (m.random.chance(0.3)) volume.write(0, fresh_bytes(m.random, kBytes), false, judge);
}

using Connections = std::map<std::string, std::shared_ptr<nbd::Export>>;  // By part.

Connections connect_to(Mayhem& m, const std::string& machine, const Parts& parts) {
  Connections connections;
  node::Host* host = m.cluster.hosts().host(machine);
  if (host == nullptr) return connections;
  for (const auto& [name, part] : parts) {
    const auto opened = host->open(part.volumes.front().name);
    if (opened && !(*opened)->read_only()) connections[name] = *opened;
  }
  return connections;
}

void set_cut_off(Mayhem& m, const std::string& machine, bool is_cut_off) {
  auto& unreachable =
      m.cluster.world().etcd(m.cluster.machine(machine).site()).faults().unreachable_from;
  if (is_cut_off) {
    m.cluster.network().isolate(machine);
    unreachable.insert(machine);
  } else {
    m.cluster.network().rejoin(machine);
    unreachable.erase(machine);
  }
}

// Its clients stay, and ask for each part that is served elsewhere by now.
void live_on(Mayhem& m, Chore& chore, const std::string& old, const Connections& connections) {
  fake::Machine& machine = m.cluster.machine(old);
  auto pester_while = [&](const std::function<bool()>& goes_on) {
    for (; machine.is_running() && goes_on(); chore.sleep(kInterval)) {
      if (machine.is_paused()) continue;
      for (const Connections& all : {connections, connect_to(m, old, m.cluster.hosts().parts())}) {
        for (const auto& [part, volume] : all) {
          if (machine.is_running() && m.cluster.traffic().client(machine.site(), part).is_ready())
            expect_no_answer(m, old, part, *volume);
        }
      }
    }
  };
  auto pester_for = [&](Nanos time) {
    pester_while(
        [&, end = m.cluster.world().now() + time] { return m.cluster.world().now() < end; });
  };
  if (m.random.chance(0.8)) pester_while([&] { return m.is_rebuilding; });
  pester_for(m.random.between(kInterval, 2s));
  m.say(old + " is back");
  machine.resume();
  if (m.random.chance(0.7)) set_cut_off(m, old, false);
  pester_for(m.random.between(kInterval, 2s));
  machine.power_cut();
  set_cut_off(m, old, false);
}

}  // namespace

void replace_living_host(Mayhem& m, const std::string& node) {
  const Connections connections = connect_to(m, node, m.cluster.hosts().parts());
  const std::string old = m.cluster.hosts().replace_living_machine(node);
  m.say(fmt::format("{} gets a new machine, and lives on as {}", node, old));
  const bool hangs = m.random.chance(0.5);
  m.cluster.machine(old).starve({}, {});
  if (hangs) m.cluster.machine(old).pause();
  if (!hangs || m.random.chance(0.3)) set_cut_off(m, old, true);
  m.chores.begin([&m, old, connections](Chore& chore) { live_on(m, chore, old, connections); });
}

void bring_back_removed_host(Mayhem& m, Chore& chore, const std::string& node, const Parts& parts) {
  Hosts& hosts = m.cluster.hosts();
  const std::string site = m.cluster.machine(node).site();
  m.say(node + " boots again");
  hosts.retire(node, false);
  hosts.start(node);
  hosts.retire(node);
  const Nanos started = m.cluster.world().now();
  for (; m.cluster.world().now() < started + 1s; chore.sleep(kInterval)) {
    // It need not give way before it can hear of its removal.
    if (hosts.troubled_at(site) >= started) return;
    for (const auto& [part, volume] : connect_to(m, node, parts))
      expect_no_answer(m, node, part, *volume);
  }
}

}  // namespace tidemark::simulator
