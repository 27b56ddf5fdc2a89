#include "bench/contest.h"

#include <csignal>

#include "bench/placement.h"
#include "config/quantity.h"
#include "lab/scratch.h"

namespace tidemark::bench {
namespace {

using Measure = std::function<Result<Figures>(const Contender&)>;
using Arguments = std::vector<std::string>;

constexpr Nanos kStartLimit = 10s;
constexpr Nanos kDrainLimit = 5min;

// Each serves the files of `disk` on dir/nbd.sock, and writes dir/ready when it does.
Arguments nbdkit_command(const lab::Path& dir, const lab::Path& disk,
                         const workload::Exports& /*volumes*/) {
  return {"nbdkit",    "--foreground", "--unix", dir / "nbd.sock",
          "--pidfile", dir / "ready",  "file",   "dir=" + disk.string()};
}

// Without iothreads: with them, Debian's 7.2.22 aborts when a client disconnects.
Arguments qemu_command(const lab::Path& dir, const lab::Path& disk,
                       const workload::Exports& volumes) {
  Arguments argv{"qemu-storage-daemon", "--pidfile", dir / "ready", "--nbd-server",
                 fmt::format("addr.type=unix,addr.path={}/nbd.sock", dir.string())};
  for (const workload::Export& one : volumes) {
    argv.push_back(fmt::format("--blockdev=file,aio=io_uring,node-name={0},filename={1}/{0}",
                               one.volume, disk.string()));
    argv.push_back(fmt::format("--export=nbd,id={0},node-name={0},writable=on", one.volume));
  }
  return argv;
}

// Those of the lab's first host.
Result<workload::Exports> make_volumes(const lab::Path& dir, const lab::Path& disk,
                                       const lab::Options& options) {
  const auto size = config::parse_size(options.volume_size);
  TRY(size);
  workload::Exports volumes;
  for (int database = 0; database < options.databases.value_or(0); database += options.hosts) {
    for (const char* kind : {"log", "data"}) {
      const std::string name = fmt::format("db{:03}.{}", database, kind);
      TRY(lab::write_file(disk / name, ""));
      std::filesystem::resize_file(disk / name, *size);
      volumes.push_back(
          {name, fmt::format("nbd+unix:///{}?socket={}/nbd.sock", name, dir.string()), "peer"});
    }
  }
  return volumes;
}

Result<Figures> with_peer(const Setup& setup, decltype(nbdkit_command) command,
                          const Measure& measure) {
  const CorePlan plan(allowed_cores(), setup.lab);
  Figures figures;
  const auto serve = [&](const lab::Path& dir, const lab::Path& disk) -> Status {
    const auto volumes = make_volumes(dir, disk, setup.lab);
    TRY(volumes);
    const OnCores host(plan.nodes.front());
    const auto server =
        lab::Process::start({command(dir, disk, *volumes)}, dir / "log", dir / "pid");
    TRY(server);
    const OnCores load(plan.load);
    const Status measured = lab::without_exceptions([&]() -> Status {
      if (lab::poll_until(kStartLimit, 10ms, [&] { return exists(dir / "ready"); }) != true) {
        return fail("a peer did not start: {}", lab::last_lines(dir / "log", 5));
      }
      const auto found = measure({*volumes, {.sources = {server->pid()}, .disk = disk}, dir});
      TRY(found);
      figures = *found;
      return {};
    });
    TRY(lab::end_processes({&*server, 1}, SIGKILL));
    return measured;
  };
  TRY(lab::in_scratch_folder("peer", [&](const lab::Path& disk) {
    return lab::in_scratch_folder(
        "bench", [&](const lab::Path& dir) { return serve(dir, disk); }, kMemory);
  }));
  return figures;
}

Result<Figures> with_tidemark(const Setup& setup, const Measure& measure) {
  return Rig::with(setup, [&](Rig& rig) -> Result<Figures> {
    const lab::Layout& layout = rig.lab().layout();
    const auto volumes = rig.exports();
    TRY(volumes);
    Metered metered{.disk = layout.data_of(layout.nodes_of(setup.disk_site).front())};
    for (const lab::Member& member : layout.active()) {
      if (!member.is_node()) continue;
      const auto node = rig.lab().process_of(member);
      if (!node) return fail("{} has ended", member.name);
      const bool is_loaded = std::ranges::count(*volumes, member.name, &workload::Export::host) > 0;
      (is_loaded ? metered.sources : metered.others).push_back(node->pid());
    }
    return measure({*volumes, metered, layout.dir, &rig});
  });
}

Result<Figures> with_server(const std::string& name, Setup setup, const Measure& measure) {
  if (name == "replicated" || name == "unreplicated") {
    setup.lab.replicate = name == "replicated";
    return with_tidemark(setup, measure);
  }
  if (setup.placement != Placement::kOneHost) return fail("it stands in for one host only");
  return with_peer(setup, name == "nbdkit" ? nbdkit_command : qemu_command, measure);
}

}  // namespace

Status Contender::settle() const {
  if (is_replicating()) TRY(rig->wait_for_standby(kDrainLimit));
  return {};
}

Result<workload::Exports> Contender::final_exports() const {
  if (!is_replicating()) return exports;
  TRY(settle());
  TRY(rig->promote());
  return rig->exports();
}

Setup one_host(Nanos duration, std::vector<std::string> servers) {
  return {.lab = {.hosts = 3, .standby_nodes = 2},
          .duration = duration,
          .databases_per_host = 7,
          .placement = Placement::kOneHost,
          .servers = std::move(servers)};
}

Result<Figures> run_contest(const Setup& setup, const Measure& measure) {
  Figures figures;
  for (const std::string& name : setup.servers) {
    const auto found = with_server(name, setup, measure);
    if (!found) return fail("{}: {}", name, found.error().message);
    figures[name] = *found;
  }
  return figures;
}

}  // namespace tidemark::bench
