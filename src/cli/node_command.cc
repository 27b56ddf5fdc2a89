#include <malloc.h>

#include <csignal>

#include "cli/command.h"
#include "config/load.h"
#include "nbd/server.h"
#include "node/host.h"
#include "os/folder_lock.h"
#include "setup/devices.h"
#include "setup/service.h"
#include "watch/watch.h"

namespace tidemark::cli {
namespace {

struct NodeOptions {
  std::string config_path;
  std::string name;
};

Result<node::Host::File> read_file(const std::string& path) {
  auto text = config::read_config_text(path);
  TRY(text);
  auto config = config::parse_config(*text, path);
  TRY(config);
  return node::Host::File{std::move(*config), config::settings_of(*text)};
}

Status run_node(const NodeOptions& options) {
  // Batches and large requests come and go many times a second; mapping each anew costs more.
  mallopt(M_MMAP_THRESHOLD, 4 * kMiB);
  mallopt(M_TRIM_THRESHOLD, 16 * kMiB);

  TRY(setup::become_service_user(options.config_path));
  auto file = read_file(options.config_path);
  TRY(file);
  config::Config* config = &file->config;
  if (!config->nodes.contains(options.name)) {
    return fail("{} has no node \"{}\"", options.config_path, options.name);
  }
  const config::Node self = config->nodes.at(options.name);
  const auto lock = os::lock_folder(self.data_dir);
  TRY(lock);
  setup::wait_for_devices(*config, self.name);
  setup::DeviceClaims devices(self.name);
  TRY(devices.claim(*config));
  const auto opened = Session::open(std::move(*config), self.site, self.name);
  TRY(opened);
  Session& session = **opened;
  os::Runtime& runtime = session.runtime();

  node::Host node(session.env(), session.changing_config(), std::move(file->settings), self.name,
                  [&]() -> Result<node::Host::File> {
                    auto edited = read_file(options.config_path);
                    if (edited) TRY(devices.check(edited->config));
                    return edited;
                  });
  nbd::Endpoints endpoints{.unix_path = self.nbd_socket};
  if (self.nbd_address) endpoints.tcp = {self.nbd_address->host, self.nbd_address->port};
  const auto server = nbd::Server::listen(runtime.context(), node, endpoints, session.env().log);
  TRY(server);
  auto start_watch = [&] {
    return watch::Watch::start(session.env(), session.config(), self.name,
                               [&](const auto& known) { return node.node().status(known); });
  };
  auto watch = start_watch();
  TRY(watch);
  node.around_change([&] { watch = nullptr; },
                     [&] {
                       const Status claimed = devices.claim(session.config());
                       if (!claimed) session.env().log.error("{}", claimed.error().message);
                       watch = start_watch();
                       if (!watch) session.env().log.error("{}", watch.error().message);
                     });

  bool is_stopping = false;
  for (const int signal : {SIGTERM, SIGINT}) {
    runtime.on_signal(signal, [&] {
      if (std::exchange(is_stopping, true)) return runtime.stop();
      // Clients that reconnect then resend what was not answered, and see no error.
      (*server)->disconnect_all();
      node.shut_down([&] { runtime.stop(); });
    });
  }
  runtime.on_signal(SIGHUP, [&] { node.reload(); });
  setup::announce_ready();
  runtime.run();
  return {};
}

}  // namespace

void add_node_command(CLI::App& app) {
  auto options = std::make_shared<NodeOptions>();
  CLI::App& command = add_command(app, "node", "Run one node until SIGTERM or SIGINT",
                                  [options] { return run_node(*options); });
  add_config_option(command, options->config_path);
  command.add_option("--name", options->name, "The node to be")->required();
}

}  // namespace tidemark::cli
