#include "simulation/hosts.h"

#include <cstdlib>

#include "config/change.h"
#include "ship/protocol.h"
#include "simulation/shape.h"
#include "wire/pack.h"

namespace tidemark::simulation {
namespace {

constexpr Nanos kWatchInterval = 10ms;

template <typename Proto>
std::string text_of(const env::Message& message) {
  return wire::unpack<Proto>(message.head).value_or(Proto{}).ShortDebugString();
}

}  // namespace

Hosts::Hosts(sim::World& world, config::Config config) : world_(world) {
  edit(std::move(config));
  for (auto& [name, host] : hosts_) host.is_installed = true;
  if (const char* shard = std::getenv("TIDEMARK_SIM_SHIPPING")) {
    world.network().tap([this, service = ship::service_of(shard)](const sim::Network::Route& route,
                                                                  const env::Message& message) {
      if (route.service != service) return;
      machine(route.from)
          .env()
          .log.trace("to {}: {}", route.to,
                     route.is_reply ? text_of<ship::proto::ToSource>(message)
                                    : text_of<ship::proto::ToTarget>(message));
    });
  }
  watch();
}

Hosts::~Hosts() {
  for (const auto& [name, host] : hosts_) machine(name).kill();
}

void Hosts::edit(config::Config file) {
  for (const auto& [name, node] : file.nodes) {
    if (hosts_.contains(name)) continue;
    sim::Machine& machine = world_.add_machine(name, node.site);
    machine.on_death([&host = hosts_[name]] { host.process.reset(); });
    machine.kill();
  }
  Parts parts = parts_of(file);
  files_.push_back({std::move(file), std::move(parts)});
}

bool Hosts::is_behind_the_file(const std::string& name) const {
  const config::Config& running = hosts_.at(name).config;
  return machine(name).is_running() &&
         (settings_of(running) != settings_of(config()) ||
          config::shape_digest(running) != config::shape_digest(config()));
}

std::set<std::string> Hosts::holders_of(const std::string& shard, const std::string& site) const {
  std::set<std::string> holders;
  for (const auto& [config, parts] : files_) {
    if (!config.shards.contains(shard)) continue;
    for (auto& node : config.copies_of(config.shards.at(shard), site)) holders.insert(node);
  }
  return holders;
}

node::Host* Hosts::host(const std::string& name) const {
  const sim::Machine& its = machine(name);
  return its.is_running() && !its.is_paused() ? hosts_.at(name).process.get() : nullptr;
}

node::Node* Hosts::node(const std::string& name) const {
  const node::Host* running = host(name);
  return running == nullptr ? nullptr : &running->node();
}

void Hosts::start(const std::string& name, const config::Config& config) {
  Host& host = hosts_.at(name);
  if (!host.is_installed) return;
  machine(name).restart();
  ++host.starts;
  host.is_stopping = false;
  host.may_fail = has_disk_fault(name);
  host.config = config;
  host.process = std::make_unique<node::Host>(
      machine(name).env(), host.config, settings_of(config), name,
      [this] { return node::Host::File{this->config(), settings_of(this->config())}; });
}

void Hosts::start_the_dead() {
  for (const auto& [name, host] : hosts_) {
    if (!machine(name).is_running()) start(name);
  }
}

void Hosts::stop(const std::string& name) {
  node::Host* running = this->host(name);
  Host& host = hosts_.at(name);
  if (running == nullptr || host.is_stopping) return;
  machine(name).env().log.info("is told to stop");
  host.is_stopping = true;
  running->shut_down([this, name] { machine(name).kill(); });
}

void Hosts::wipe(const std::string& name) {
  machine(name).kill();
  machine(name).disk().wipe();
  hosts_.at(name).is_damaged = false;
  hosts_.at(name).swapped_at = world_.now();
}

void Hosts::restore(const std::string& name, const sim::Disk::Snapshot& snapshot) {
  machine(name).kill();
  machine(name).disk().restore(snapshot);
  hosts_.at(name).swapped_at = world_.now();
}

void Hosts::flip_bit(const std::string& name, std::string_view path_part) {
  if (machine(name).disk().flip_random_bit(path_part)) note_damage(name);
}

void Hosts::note_damage(const std::string& name) {
  ++hosts_.at(name).flips;
  hosts_.at(name).is_damaged = true;
}

bool Hosts::has_disk_fault(const std::string& name) const {
  return machine(name).disk().faults() != sim::DiskFaults{};
}

bool Hosts::may_fail(const std::string& name) const {
  const Host& host = hosts_.at(name);
  return host.may_fail || host.is_stopping || is_harmed(name) || has_disk_fault(name);
}

std::uint64_t Hosts::loss_mark(const std::string& name) const {
  // A flipped bit in records that were never synced looks like a torn tail.
  return hosts_.at(name).flips + machine(name).clock().boot_id() +
         machine(name).disk().counters().failed_syncs;
}

bool Hosts::is_troubled(const std::string& site) const {
  const sim::EtcdFaults& etcd = world_.etcd(site).faults();
  if (etcd.down || etcd.error_chance > 0 || !etcd.unreachable_from.empty() ||
      etcd.latency.most > sim::EtcdFaults{}.latency.most) {
    return true;
  }
  const auto names = config().nodes_of(site);
  return std::ranges::any_of(names, [&](const std::string& name) {
    auto is_cut_off = [&](const std::string& peer) {
      return world_.network().is_blocked({name, site}, {peer, site});
    };
    return node(name) == nullptr || has_disk_fault(name) || std::ranges::any_of(names, is_cut_off);
  });
}

void Hosts::watch() {
  for (auto& [name, host] : hosts_) host.may_fail |= has_disk_fault(name);
  for (const auto& [name, site] : config().sites) {
    if (is_troubled(name)) troubled_at_[name] = world_.now();
  }
  world_.after(kWatchInterval, [this] { watch(); });
}

}  // namespace tidemark::simulation
