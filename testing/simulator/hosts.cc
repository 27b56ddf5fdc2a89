#include "simulator/hosts.h"

#include <cstdlib>

#include "base/check.h"
#include "ship/protocol.h"
#include "simulator/seating.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

constexpr Nanos kWatchInterval = 10ms;

template <typename Proto>
std::string text_of(const env::Message& message) {
  return wire::unpack<Proto>(message.head).value_or(Proto{}).ShortDebugString();
}

}  // namespace

Hosts::Hosts(fake::World& world, config::Config config)
    : world_(world), seating_(std::make_shared<Seating>()) {
  edit(std::move(config));
  for (auto& [name, host] : hosts_) host.is_installed = true;
  // Logs what that shard ships; the gain was not measured. Off, since it floods the log. Set it to
  // trace a seed that fails in shipping. See journal/decisions/simulator.md.
  if (const char* shard = std::getenv("TIDEMARK_SIM_SHIPPING")) {
    world.network().tap([this, service = ship::service_of(shard)](const fake::Network::Route& route,
                                                                  const env::Message& message) {
      if (route.service != service) return;
      machine(route.from)
          .env()
          .log.trace("to {}: {}", route.to,
                     route.is_reply ? text_of<ship::proto::ToSource>(message)
                                    : text_of<ship::proto::ToStandby>(message));
    });
  }
  watch();
}

Hosts::~Hosts() {
  for (const auto& [name, host] : hosts_) machine(name).kill();
}

Hosts::Host& Hosts::add_host(fake::Machine& machine) {
  Host& host = hosts_[machine.name()];
  machine.on_death([&host] { host.process.reset(); });
  machine.kill();
  return host;
}

std::vector<std::string> Hosts::machines_of(const std::string& site) const {
  std::vector<std::string> names;
  for (const auto& [name, host] : hosts_) {
    if (machine(name).site() == site) names.push_back(name);
  }
  return names;
}

std::string Hosts::replace_living_machine(const std::string& name) {
  std::string alias = fmt::format("old-{}-{}", name, hosts_.size());
  auto entry = hosts_.extract(name);
  entry.key() = alias;
  Host& old = hosts_.insert(std::move(entry)).position->second;
  Host& fresh = add_host(world_.replace_machine(name, alias));
  fresh.machine_id = old.machine_id + "new";
  fresh.is_installed = old.is_installed;
  fresh.starts = old.starts;
  fresh.swapped_at = world_.now();
  old.is_retired = old.is_replaced = true;
  return alias;
}

void Hosts::switch_off_replaced_machines() {
  for (const auto& [name, host] : hosts_) {
    if (host.is_replaced && machine(name).is_running()) machine(name).power_cut();
  }
}

void Hosts::edit(config::Config file) {
  for (const auto& [name, node] : file.nodes) {
    if (!hosts_.contains(name)) add_host(world_.add_machine(name, node.site));
  }
  Parts parts = parts_of(file);
  if (!files_.empty()) follow_rosters();
  files_.push_back({texts_.add(std::move(file)), std::move(parts)});
  if (files_.size() == 1) return;
  wire::SiteRecord highest;
  for (const auto& [name, host] : hosts_) {
    if (host.process && host.process->has_node())
      wire::raise(highest, host.process->node().record());
  }
  seating_->expect(files_.at(files_.size() - 2).seated, highest.epoch(), files_.back().seated);
}

void Hosts::follow_rosters() {
  File& file = files_.back();
  for (const auto& [name, host] : hosts_) {
    if (!host.process || !host.process->has_node()) continue;
    const group::ConfigKeeper& keeper = host.process->keeper();
    const std::string& text = keeper.edition().text();
    seating_->hear(keeper, text.substr(0, text.find(' ')) == file.document.text, file.seated);
  }
  moved_copies_ = seating_->moved_copies();
}

void Hosts::give_own_file(const std::string& name, config::Config file) {
  hosts_.at(name).own_file = &texts_.add(std::move(file));
}

Status Hosts::reload(admin::Desk& desk, admin::ReloadOptions options) {
  return texts_.reload(desk, files_.back().document, std::move(options));
}

Status Hosts::reload(admin::Desk& desk, config::Config file, admin::ReloadOptions options) {
  return texts_.reload(desk, texts_.add(std::move(file)), std::move(options));
}

Status Hosts::hand(const std::string& name) {
  return texts_.hand(name, host(name), files_.back().document);
}

Status Hosts::hand(const std::string& name, config::Config file) {
  return texts_.hand(name, host(name), texts_.add(std::move(file)));
}

bool Hosts::is_behind_the_file(const std::string& name) const {
  const node::Host* process = hosts_.at(name).process.get();
  return process != nullptr &&
         process->keeper().fingerprint() != config::fingerprint(files_.back().document);
}

config::Config Hosts::held_config(const std::string& site) const {
  const group::ConfigKeeper* latest = nullptr;
  for (const std::string& name : config().nodes_of(site)) {
    const node::Host* running = host(name);
    if (running == nullptr) continue;
    if (latest == nullptr || group::is_later(running->keeper().edition(), latest->edition())) {
      latest = &running->keeper();
    }
  }
  if (latest == nullptr) return config();
  config::Config held = latest->seat().read(latest->edition().text())->config;
  group::reseat(held, latest->edition().rosters(), seating_->rosters());
  return held;
}

std::set<std::string> Hosts::holders_of(const std::string& shard, const std::string& site) const {
  std::set<std::string> holders = seating_->holders_of(shard, site);
  for (const File& file : files_) {
    const config::Config& config = file.document.config;
    if (!config.shards.contains(shard)) continue;
    for (auto& node : config.copies_of(config.shards.at(shard), site)) holders.insert(node);
  }
  return holders;
}

node::Host* Hosts::host(const std::string& name) const {
  const fake::Machine& its = machine(name);
  node::Host* process = hosts_.at(name).process.get();
  const bool runs = its.is_running() && !its.is_paused() && process != nullptr;
  return runs && process->has_node() ? process : nullptr;
}

node::Node* Hosts::node(const std::string& name) const {
  const node::Host* running = host(name);
  return running == nullptr ? nullptr : &running->node();
}

// Until the group has accepted a config, a node refuses to start on a file with other volumes. So
// it does if only a site that is gone for good has that config.
const config::Document& Hosts::file_on(const std::string& name) const {
  if (const config::Document* own = hosts_.at(name).own_file) return *own;
  const bool has_accepted = std::ranges::any_of(config().sites, [&](const auto& site) {
    auto is_retired = [this](const std::string& one) { return hosts_.at(one).is_retired; };
    return !world_.etcd(site.first).get(group::kKey).value.empty() &&
           !std::ranges::all_of(machines_of(site.first), is_retired);
  });
  auto is_there = [&](const File& file) { return file.document.config.nodes.contains(name); };
  return has_accepted && is_there(files_.back()) ? files_.back().document
                                                 : std::ranges::find_if(files_, is_there)->document;
}

void Hosts::start(const std::string& name) {
  Host& host = hosts_.at(name);
  if (!host.is_installed || host.is_retired) return;
  const std::string& site = machine(name).site();
  auto runs_there = [&](const auto& other) {
    return other.first != name && other.second.process && machine(other.first).site() == site;
  };
  if (std::ranges::none_of(hosts_, runs_there)) dark_until_[site] = world_.now();
  machine(name).restart();
  ++host.starts;
  host.is_stopping = false;
  host.may_fail = has_disk_fault(name);
  host.process = texts_.make_host(name, file_on(name), host.config, host.machine_id);
  CHECK(host.process->start());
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

void Hosts::restore(const std::string& name, const fake::Disk::Snapshot& snapshot) {
  machine(name).kill();
  machine(name).disk().restore(snapshot);
  hosts_.at(name).swapped_at = world_.now();
}

void Hosts::flip_bit(const std::string& name, std::string_view path_part) {
  if (machine(name).disk().flip_random_bit(path_part)) note_damage(name);
}

void Hosts::note_damage(const std::string& name) { hosts_.at(name).is_damaged = true; }

bool Hosts::has_disk_fault(const std::string& name) const {
  // A disk that is halted has met its crash, which the machine is about to.
  return machine(name).disk().faults() != fake::DiskFaults{} ||
         (machine(name).is_running() && machine(name).disk().is_halted());
}

bool Hosts::may_fail(const std::string& name) const {
  const Host& host = hosts_.at(name);
  return host.may_fail || host.is_stopping || is_harmed(name) || has_disk_fault(name);
}

bool Hosts::is_troubled(const std::string& site) const {
  const fake::EtcdFaults& etcd = world_.etcd(site).faults();
  if (etcd.down || etcd.error_chance > 0 || !etcd.unreachable_from.empty() ||
      etcd.latency.most > fake::EtcdFaults{}.latency.most) {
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
  follow_rosters();
  for (auto& [name, host] : hosts_) {
    host.may_fail |= has_disk_fault(name);
    const fake::DiskFaults& faults = machine(name).disk().faults();
    if (faults.capacity != fake::DiskFaults{}.capacity) host.disk_filled_at = world_.now();
    if (faults != fake::DiskFaults{.capacity = faults.capacity}) host.disk_failed_at = world_.now();
    if (host.is_replaced && this->host(name) != nullptr)
      troubled_at_[machine(name).site()] = world_.now();
  }
  for (const auto& [name, site] : config().sites) {
    if (is_troubled(name)) troubled_at_[name] = world_.now();
  }
  world_.after(kWatchInterval, [this] { watch(); });
}

}  // namespace tidemark::simulator
