#include <malloc.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "access/etcd_desk.h"
#include "access/keeper.h"
#include "access/lock_guard.h"
#include "access/tls_port.h"
#include "bandwidth/cap_keeper.h"
#include "cli/client_log.h"
#include "cli/command.h"
#include "cli/folder_claim.h"
#include "cli/heap_trimmer.h"
#include "cli/twin.h"
#include "cli/write_rates.h"
#include "config/load.h"
#include "devices/desk.h"
#include "env/copied_folder.h"
#include "monitor/watch.h"
#include "nbd/server.h"
#include "node/export_names.h"
#include "os/cores.h"
#include "os/folder_lock.h"
#include "os/held_disk.h"
#include "pki/named_key.h"
#include "setup/devices.h"
#include "setup/own_journals.h"
#include "setup/reserve.h"
#include "setup/sentry.h"
#include "setup/service.h"
#include "setup/stamp.h"
#include "setup/xfs_room.h"
#include "undo/protocol.h"

namespace tidemark::cli {
namespace {

constexpr Nanos kRoundInterval = 500ms;
constexpr Nanos kStartingRoundInterval = 20ms;

struct NodeOptions {
  std::string config_path;
  std::string name;
};

Result<group::Seat> read_seat(const NodeOptions& options) {
  const std::string& path = options.config_path;
  const auto text = config::read_config_text(path);
  TRY(text);
  auto file = config::parse_document(*text, path);
  auto own = file ? file->config : config::parse_own_part(*text, path, options.name);
  TRY(own);
  if (!own->nodes.contains(options.name)) return fail("{} has no node \"{}\"", path, options.name);
  std::string machine_id;
  std::ifstream("/etc/machine-id") >> machine_id;
  return group::Seat{options.name, std::move(*own), std::move(file),
                     [path](const std::string& held) { return config::parse_document(held, path); },
                     std::move(machine_id)};
}

// A shard that has stopped will not serve by waiting, and must not hold up the others' clients.
bool has_started(const node::Node& node) {
  return std::ranges::none_of(node.status({}).shards(), [](const auto& shard) {
    return shard.phase() == admin::proto::ShardStatus::STARTING && !shard.is_absent();
  });
}

bool is_standby(const node::Node& node, const std::string& site) {
  return wire::role_of(node.record(), site) == wire::Role::kStandby;
}

// Until it runs on a config, it offers no service that `status` could ask.
std::string why_idle(const node::Host& host) {
  if (host.has_node()) return "";
  const std::string& problem = host.keeper().problem();
  return problem.empty() ? "waits for the group's config: see its log" : problem;
}

// It would still reach etcd, and so could go on to take writes that no other node gets.
Status check_own_key(const os::Gate& gate, const config::Config& config, const std::string& node) {
  const auto key = pki::subject_in(config.tls_dir, node);
  if (!key || gate.check(*key)) return {};
  return fail(
      "the key of {0} is revoked: run `tidemark certs issue {0} --role node`, and copy its "
      "bundle's tls here",
      node);
}

Status run_node(const NodeOptions& options) {
  // Batches and large requests come and go many times a second; mapping each anew costs more.
  mallopt(M_MMAP_THRESHOLD, 4 * kMiB);
  mallopt(M_TRIM_THRESHOLD, 16 * kMiB);

  setup::join_the_block_path();
  TRY(setup::become_service_user(options.config_path));
  auto seat = read_seat(options);
  TRY(seat);
  const config::Node self = seat->self();
  const auto lock = os::lock_folder(self.data_dir);
  TRY(lock);
  const auto stamps = setup::check_stamp(seat->config, self);
  TRY(stamps);
  TRY(check_no_twin(*seat));
  TRY(os::close_to_others(*lock, self.data_dir));
  const auto listing = look_up_folder(*seat, *stamps);
  TRY(listing);
  const auto opened = Session::open(seat->config, self.site, self.name);
  TRY(opened);
  Session& session = **opened;
  os::Runtime& runtime = session.runtime();
  spdlog::logger& log = session.env().log;
  os::HeldDisk disk(runtime.disk(), *lock, self.data_dir);
  node::FolderRoll roll(session.env(), self.name);
  const env::Env world{runtime.clock(), runtime.loop(), disk, runtime.network(), roll, log};
  setup::XfsRoom room(runtime.loop(), disk, self.data_dir);
  TRY(claim_folder(session, *seat, *stamps, *listing, roll));
  const auto bundled =
      setup::KeyRing::read_bundle(seat->config.tls_dir, self.name, seat->config.nodes.size());
  TRY(bundled);
  TRY(session.key_ring().keep_in(disk, self.data_dir, *bundled));
  TRY(env::sync_if_copied(disk, self.data_dir));

  access::Keeper keeper(world, session.config(), self, runtime.gate());
  TRY(check_own_key(runtime.gate(), session.config(), self.name));
  access::EtcdDesk etcd_desk(world.network, session.etcd_of(self.site));

  Status outcome;
  auto end_on_failure = [&](const Status& step) {
    if (!step) runtime.stop();
    return outcome = outcome ? step : outcome;
  };
  setup::DeviceClaims devices(self.name);
  setup::Sentry sentry(session.config(), self.name);
  setup::Reserve reserve(world, self.data_dir);
  bandwidth::CapKeeper etcd(world, self.site, self.data_dir);
  std::optional<node::Host> host;
  ClientLog clients(log);
  WriteRates rates;
  auto check_config = [&](const config::Config& next) { return devices.check(next); };
  // A removal that another node has taken came before any lock, though this one hears of it after.
  auto check_locks = [&](const config::Config& next) -> Status {
    if (wire::role_of(host->node().record(), self.site) != wire::Role::kSource) return {};
    return access::check_keeps_what_is_locked(keeper.decrees(), session.config(), next,
                                              next.other_site(self.site), world.clock.wall());
  };
  std::unique_ptr<monitor::Watch> watch;
  auto before_change = [&] {
    if (watch) watch->pause();
  };
  auto after_change = [&] {
    if (const Status claimed = devices.claim(session.config()); !claimed) {
      log.error("{}", claimed.error().message);
    }
    if (watch) return watch->resume();
    auto describe = [&](monitor::View& view) {
      view.own = host->node().status({});
      view.usage = clients.by_volume();
    };
    auto check_clock = [&](auto done) { host->node().check_clock(std::move(done)); };
    auto started =
        monitor::Watch::start(world, session.config(), self.name, {describe, check_clock});
    if (started) watch = std::move(*started);
    if (!started) std::ignore = end_on_failure(std::unexpected(started.error()));
  };
  host.emplace(
      env::Env{world.clock, world.loop, disk, world.network, etcd, log}, session.changing_config(),
      std::move(*seat),
      node::Host::Events{
          check_config,
          [&](const config::Config& first) {
            setup::wait_for_devices(first, self.name);
            return end_on_failure(devices.claim(first));
          },
          before_change, after_change,
          [&](admin::proto::NodeStatus& status) {
            reserve.add_to_space_wanted(status);
            admin::proto::Fitness& fitness = *status.mutable_fitness();
            sentry.describe(fitness);
            rates.describe(fitness);
            fitness.set_version(TIDEMARK_VERSION);
            fitness.set_has_no_room_to_promote(reserve.is_missing());
            if (host->has_node() && is_standby(host->node(), self.site)) {
              fitness.set_lacks_to_go_back_bytes(reserve.lacks_to_go_back());
            }
            fitness.set_has_drill(std::ranges::any_of(host->names(), undo::is_drill_export));
          },
          [&](Callback<> done) { reserve.lend(std::move(done)); },
          [&](const auto&... order) { keeper.note_own_order(self, order...); }, check_locks});
  nbd::Endpoints endpoints{.unix_path = self.nbd_socket, .volume_behind = devices::device_of};
  if (self.nbd_address) endpoints.tcp = {self.nbd_address->host, self.nbd_address->port};
  node::ExportNames exports(*host);
  devices::Desk desk(world, session.config(), self.name, *host, exports);
  std::error_code ignored;
  const bool was_cut_short = std::filesystem::is_socket(self.nbd_socket, ignored);
  log.info("Tidemark {} starts{}", TIDEMARK_VERSION,
           was_cut_short ? ", after a crash, a kill or a power cut" : "");
  const auto server = nbd::Server::listen(runtime.loop(), desk, endpoints, log);
  TRY(server);
  const auto tls_port = access::TlsPort::open(
      {world.clock, runtime.loop(), runtime.gate(), **server, desk, log}, session.config(), self);
  TRY(tls_port);
  setup::own_journals(disk, self.data_dir);
  TRY(host->start());
  TRY(outcome);

  HeapTrimmer heap(world.loop, world.clock);
  bool is_ready = false;
  std::unique_ptr<env::Timer> rounds = world.loop.timer([&] {
    if (!end_on_failure(disk.check_in_place())) return;
    clients.follow(**server);
    rates.follow(session.config(), keeper.decrees(), clients.by_volume(), **server,
                 world.clock.steady());
    heap.tend(clients);
    runtime.set_excuse(why_idle(*host));
    if (host->has_node()) {
      const site::Membership* membership = host->node().membership();
      // In a site of two, no other node could lead in place of this one's partner.
      const bool is_needed = session.config().nodes_of(self.site).size() == 2;
      sentry.watch_etcd(membership != nullptr && (is_needed || membership->leader() == self.name ||
                                                  !membership->problem().empty()));
      if (is_standby(host->node(), self.site)) reserve.keep(host->node().status({}));
      os::set_cores_apart(!is_standby(host->node(), self.site));
      if (!is_ready && has_started(host->node())) {
        is_ready = true;
        room.look();
        setup::announce_ready();
      }
    }
    rounds->set(is_ready ? kRoundInterval : kStartingRoundInterval);
  });
  rounds->set(0ns);

  bool is_stopping = false;
  for (const int signal : {SIGTERM, SIGINT}) {
    runtime.on_signal(signal, [&] {
      if (std::exchange(is_stopping, true)) return runtime.stop();
      log.info("stopping");
      // Clients that reconnect then resend what was not answered, and see no error.
      (*server)->disconnect_all();
      host->shut_down([&] { runtime.stop(); });
    });
  }
  // As in a crash, so that its shards are handed over.
  keeper.on_stored([&] {
    if (!keeper.decrees().all().contains({access::proto::Decree::REVOCATION, self.name})) return;
    std::ignore = end_on_failure(check_own_key(runtime.gate(), session.config(), self.name));
  });
  runtime.on_signal(SIGHUP, [&] { log.warn("SIGHUP changes nothing: run `tidemark reload`"); });
  runtime.run();
  log.info("stopped");
  return outcome;
}

}  // namespace

void add_node_command(CLI::App& app) {
  auto options = std::make_shared<NodeOptions>();
  CLI::App& command = add_service(app, "node", "Run one node until SIGTERM or SIGINT",
                                  [options] { return run_node(*options); });
  add_config_option(command, options->config_path);
  command.add_option("--name", options->name, "The node to be")->required();
}

}  // namespace tidemark::cli
