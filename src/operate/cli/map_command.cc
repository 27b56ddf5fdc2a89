#include <fmt/format.h>

#include <set>

#include "cli/command.h"
#include "cli/reader.h"
#include "config/change.h"
#include "config/load.h"
#include "devices/elsewhere.h"
#include "devices/mapper.h"
#include "devices/protocol.h"
#include "devices/systemd_targets.h"
#include "devices/unmapping.h"
#include "os/folder_lock.h"

namespace tidemark::cli {
namespace {

constexpr Nanos kRoundInterval = 200ms;
constexpr Nanos kFileInterval = 1s;
constexpr Nanos kSiteInterval = 5s;

struct MapOptions {
  std::string config_path;
  std::string name;
  std::vector<std::string> databases;
  bool yes = false;
  bool is_shutdown = false;
};

// What both commands work with.
struct Hold {
  config::Config config;
  config::Node node;
  std::optional<os::FolderLock> lock;
  devices::Netlink netlink;
  devices::SystemdTargets targets;
};

Result<std::string> choose_node(const MapOptions& options) {
  if (!options.name.empty()) return options.name;
  const auto config = config::load_config(options.config_path);
  TRY(config);
  const std::vector<std::string> nodes = nodes_with_keys(*config);
  if (nodes.size() == 1) return nodes.front();
  return fail("{} has the keys of {} nodes: give --name", config->tls_dir, nodes.size());
}

Result<config::Config> read_own_part(const std::string& path, const std::string& name) {
  const auto text = config::read_config_text(path);
  TRY(text);
  auto config = config::parse_own_part(*text, path, name);
  if (config && !config->nodes.contains(name)) return fail("{} has no node \"{}\"", path, name);
  return config;
}

Result<Hold> take_hold(const MapOptions& options) {
  const auto chosen = choose_node(options);
  TRY(chosen);
  const std::string& name = *chosen;
  auto config = read_own_part(options.config_path, name);
  TRY(config);
  if (geteuid() != 0) return fail("only root can map and unmap devices");
  auto netlink = devices::Netlink::open();
  TRY(netlink);
  const std::string folder = "/run/tidemark-map/" + name;
  auto lock = os::lock_folder(folder);
  if (!lock && lock.error().code == EWOULDBLOCK) {
    return fail("`tidemark map` is running for {}: stop it first, which leaves its devices", name);
  }
  TRY(lock);
  const config::Node node = config->nodes.at(name);
  return Hold{std::move(*config), node, std::move(*lock), std::move(*netlink),
              devices::SystemdTargets(folder)};
}

// A node that is away cannot say that its shards were handed over. `site` is opened if need be.
Status follow_site(const Invocation& as_node, std::unique_ptr<Session>& site,
                   devices::Mapper& mapper) {
  if (!site) {
    auto opened = open_to_read(as_node);
    TRY(opened);
    site = std::move(*opened);
  }
  const status::Answers answers = site->desk().ask(as_node.site);
  return mapper.give_up(
      devices::volumes_served_elsewhere(site->config(), answers, as_node.identity));
}

// Until the node cannot be followed, and the file gives it other addresses or folders.
Result<config::Config> follow_node(const std::string& path, Hold& hold) {
  const auto opened = open_beside_node(hold.config, hold.node.site, hold.node.name);
  TRY(opened);
  Session& session = **opened;
  std::optional<devices::Caller> caller;
  auto ask = [&](const std::vector<std::string>& in_use) {
    if (!caller || caller->is_closed()) caller.emplace(session.env(), hold.node.name);
    devices::proto::Request request;
    request.set_looks_for_users(true);
    request.mutable_in_use()->Assign(in_use.begin(), in_use.end());
    return session.await<Result<devices::Caller::Answer>>(
        [&](auto done) { caller->ask(request, {}, done); });
  };
  auto is_connected = [&](const devices::Device& device) {
    const auto answer = ask({});
    return answer && std::ranges::any_of(answer->reply.volumes(), [&](const auto& volume) {
             return volume.name() == device.name &&
                    volume.connection() == devices::proto::Volume::LIVE;
           });
  };
  devices::KernelDevices devices(hold.netlink, hold.node, is_connected);
  devices::Mapper mapper(devices, hold.targets, session.env().log);
  std::string last_problem;
  devices::Time read_file_at;
  devices::Time ask_site_at = devices::now() + kSiteInterval;
  std::unique_ptr<Session> site;
  for (;; session.sleep(kRoundInterval)) {
    const auto answer = ask(mapper.in_use());
    const Status followed = answer ? mapper.follow(answer->reply) : std::unexpected(answer.error());
    const std::string problem = followed ? "" : followed.error().message;
    if (std::exchange(last_problem, problem) != problem && !followed) {
      session.env().log.warn("{}{}", answer ? "" : "the devices wait: ", problem);
    }
    if (answer) {
      site.reset();
      ask_site_at = devices::now() + kSiteInterval;
    } else if (devices::now() >= ask_site_at) {
      const Status asked = follow_site({path, hold.node.site, hold.node.name}, site, mapper);
      if (!asked) session.env().log.warn("{}", asked.error().message);
      ask_site_at = devices::now() + kSiteInterval;
    }
    if (followed || devices::now() < read_file_at) continue;
    read_file_at = devices::now() + kFileInterval;
    auto file = read_own_part(path, hold.node.name);
    if (file && !config::has_same_own_part(*file, hold.config, hold.node.name)) return file;
  }
}

Status run_map(const MapOptions& options) {
  auto hold = take_hold(options);
  TRY(hold);
  for (;;) {
    auto changed = follow_node(options.config_path, *hold);
    TRY(changed);
    hold->config = std::move(*changed);
    hold->node = hold->config.nodes.at(hold->node.name);
  }
}

Status unmap_for_shutdown() {
  const auto netlink = devices::Netlink::open();
  TRY(netlink);
  devices::KernelDevices kernel(*netlink);
  return devices::unmap_for_shutdown(kernel);
}

Status run_unmap(const MapOptions& options) {
  if (options.is_shutdown) return unmap_for_shutdown();
  auto hold = take_hold(options);
  TRY(hold);
  hold->lock.reset();  // A mapper or a forced run may have to end this one's wait.
  devices::KernelDevices kernel(hold->netlink, hold->node);
  auto devices = kernel.list();
  TRY(devices);
  std::set<std::string> chosen;
  for (const std::string& database : options.databases) {
    const std::string target = devices::target_of(database, false);
    if (std::ranges::count(*devices, target, &devices::Device::target) == 0) {
      return fail("{} has no mapped database \"{}\"", hold->node.name, database);
    }
    chosen.insert(target);
  }
  std::erase_if(*devices, [&](const devices::Device& one) {
    return !chosen.empty() && !chosen.contains(one.target);
  });
  return devices::unmap(kernel, hold->targets, *devices, options.yes);
}

}  // namespace

void add_map_commands(CLI::App& app) {
  auto options = std::make_shared<MapOptions>();
  auto add = [&](const std::string& name, const std::string& description, auto run) -> CLI::App& {
    CLI::App& command = add_service(app, name, description, [=] { return run(*options); });
    add_config_option(command, options->config_path);
    command.add_option("--name", options->name, "The node. Default: the one whose key is here");
    return command;
  };
  add("map", "Keep this node's volumes under /dev/tidemark, and their databases started", run_map);
  CLI::App& unmap = add("unmap", "Stop this node's databases, and remove their devices", run_unmap);
  auto* databases =
      unmap.add_option("databases", options->databases, "Default: all, and those of a drill");
  auto* yes =
      unmap.add_flag("--yes", options->yes, "At once: whatever still uses a device gets errors");
  unmap
      .add_flag("--shutdown", options->is_shutdown,
                "For systemd: unmount and remove all of the host's")
      ->excludes(yes, databases, unmap.get_option("--name"));
}

}  // namespace tidemark::cli
