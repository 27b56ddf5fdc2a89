#include <fmt/format.h>

#include <set>
#include <thread>

#include "cli/command.h"
#include "cli/reader.h"
#include "config/load.h"
#include "map/kernel_devices.h"
#include "map/mapper.h"
#include "map/protocol.h"
#include "map/systemd_targets.h"
#include "os/folder_lock.h"

namespace tidemark::cli {
namespace {

constexpr Nanos kRoundInterval = 200ms;

struct MapOptions {
  std::string config_path;
  std::string name;
  std::vector<std::string> databases;
  bool yes = false;
};

// What both commands work with.
struct Hold {
  config::Config config;
  config::Node node;
  std::optional<os::FolderLock> lock;
  map::KernelDevices devices;
};

Result<std::string> choose_node(const MapOptions& options) {
  if (!options.name.empty()) return options.name;
  const auto config = config::load_config(options.config_path);
  TRY(config);
  const std::vector<std::string> nodes = nodes_with_keys(*config);
  if (nodes.size() == 1) return nodes.front();
  return fail("{} has the keys of {} nodes: give --name", config->tls_dir, nodes.size());
}

Result<Hold> take_hold(const MapOptions& options) {
  const auto chosen = choose_node(options);
  TRY(chosen);
  const std::string& name = *chosen;
  const std::string& path = options.config_path;
  const auto text = config::read_config_text(path);
  TRY(text);
  auto config = config::parse_own_part(*text, path, name);
  TRY(config);
  if (!config->nodes.contains(name)) return fail("{} has no node \"{}\"", path, name);
  if (geteuid() != 0) return fail("only root can map and unmap devices");
  auto netlink = map::Netlink::open();
  TRY(netlink);
  auto lock = os::lock_folder("/run/tidemark-map/" + name);
  if (!lock && lock.error().code == EWOULDBLOCK) {
    return fail("`tidemark map` is running for {}: stop it first, which leaves its devices", name);
  }
  TRY(lock);
  const config::Node node = config->nodes.at(name);
  return Hold{std::move(*config), node, std::move(*lock), {std::move(*netlink), node}};
}

Status run_map(const MapOptions& options) {
  auto hold = take_hold(options);
  TRY(hold);
  const auto opened = open_beside_node(hold->config, hold->node.site, hold->node.name);
  TRY(opened);
  Session& session = **opened;
  map::SystemdTargets targets;
  map::Mapper mapper(hold->devices, targets, session.env().log);
  std::optional<map::Caller> caller;
  std::string last_problem;
  for (;; session.sleep(kRoundInterval)) {
    if (!caller || caller->is_closed()) caller.emplace(session.env(), hold->node.name);
    const auto answer =
        session.await<Result<map::Caller::Answer>>([&](auto done) { caller->ask({}, {}, done); });
    const Status followed = answer ? mapper.follow(answer->reply) : std::unexpected(answer.error());
    const std::string problem = followed ? "" : followed.error().message;
    if (std::exchange(last_problem, problem) != problem && !followed) {
      session.env().log.warn("{}{}", answer ? "" : "the devices wait: ", problem);
    }
  }
}

Status run_unmap(const MapOptions& options) {
  auto hold = take_hold(options);
  TRY(hold);
  hold->lock
      .reset();  // If this run comes to wait for a dead node, another must be able to free it.
  auto devices = hold->devices.list();
  TRY(devices);
  std::set<std::string> chosen;
  for (const std::string& database : options.databases) {
    const std::string target = map::target_of(database, false);
    if (std::ranges::count(*devices, target, &map::Device::target) == 0) {
      return fail("{} has no mapped database \"{}\"", hold->node.name, database);
    }
    chosen.insert(target);
  }
  if (options.databases.empty()) {
    for (const map::Device& device : *devices) chosen.insert(device.target);
  }
  std::erase_if(*devices, [&](const map::Device& one) { return !chosen.contains(one.target); });

  map::SystemdTargets targets;
  for (const std::string& target : chosen) TRY(targets.begin_stop(target));
  for (const std::string& target : chosen) {
    while (!options.yes && targets.is_stopping(target)) std::this_thread::sleep_for(20ms);
  }
  std::vector<std::string> in_use;
  for (const map::Device& device : *devices) {
    if (!options.yes && map::KernelDevices::is_claimed(device)) {
      in_use.push_back(device.name);
      continue;
    }
    TRY(hold->devices.remove(device));
    fmt::print("Unmapped {}.\n", device.name);
  }
  if (in_use.empty()) return {};
  return fail("still mounted, and left mapped: {}. Unmount, or add --yes", fmt::join(in_use, ", "));
}

}  // namespace

void add_map_commands(CLI::App& app) {
  auto options = std::make_shared<MapOptions>();
  auto add = [&](const std::string& name, const std::string& description, auto run) -> CLI::App& {
    CLI::App& command = add_command(app, name, description, [=] { return run(*options); });
    add_config_option(command, options->config_path);
    command.add_option("--name", options->name, "The node. Default: the one whose key is here");
    return command;
  };
  add("map", "Keep this node's volumes under /dev/tidemark, and their databases started", run_map);
  CLI::App& unmap = add("unmap", "Stop this node's databases, and remove their devices", run_unmap);
  unmap.add_option("databases", options->databases, "Default: all, and those of a drill");
  unmap.add_flag("--yes", options->yes, "At once: whatever still uses a device gets errors");
}

}  // namespace tidemark::cli
