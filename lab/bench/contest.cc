#include "bench/contest.h"

#include <csignal>

#include "config/quantity.h"
#include "lab/scratch.h"

namespace tidemark::bench {
namespace {

using Measure = std::function<Result<Figures>(const Contender&)>;
using Arguments = std::vector<std::string>;

constexpr Nanos kStartLimit = 10s;
constexpr Nanos kDrainLimit = 5min;

// Each serves the files of dir/volumes on dir/nbd.sock, and writes dir/ready when it does.
Arguments nbdkit_command(const lab::Path& dir, const workload::Exports& /*volumes*/) {
  return {"nbdkit",      "--foreground",   "--threads=1",
          "--unix",      dir / "nbd.sock", "--pidfile",
          dir / "ready", "file",           "dir=" + (dir / "volumes").string()};
}

// Without iothreads: with them, Debian's 7.2.22 aborts when a client disconnects.
Arguments qemu_command(const lab::Path& dir, const workload::Exports& volumes) {
  Arguments argv{"qemu-storage-daemon", "--pidfile", dir / "ready", "--nbd-server",
                 fmt::format("addr.type=unix,addr.path={}/nbd.sock", dir.string())};
  for (const workload::Export& one : volumes) {
    argv.push_back(
        fmt::format("--blockdev=file,aio=io_uring,node-name={0},filename={1}/volumes/{0}",
                    one.volume, dir.string()));
    argv.push_back(fmt::format("--export=nbd,id={0},node-name={0},writable=on", one.volume));
  }
  return argv;
}

Result<workload::Exports> make_volumes(const lab::Path& dir, const lab::Options& options) {
  const auto size = config::parse_size(options.volume_size);
  TRY(size);
  workload::Exports volumes;
  for (int database = 0; database < options.databases.value_or(0); ++database) {
    for (const char* kind : {"log", "data"}) {
      const std::string name = fmt::format("db{:03}.{}", database, kind);
      TRY(lab::write_file(dir / "volumes" / name, ""));
      std::filesystem::resize_file(dir / "volumes" / name, *size);
      volumes.push_back(
          {name, fmt::format("nbd+unix:///{}?socket={}/nbd.sock", name, dir.string()), "peer"});
    }
  }
  return volumes;
}

Result<Figures> with_peer(const Setup& setup, decltype(nbdkit_command) command,
                          const Measure& measure) {
  Figures figures;
  TRY(lab::in_scratch_folder("peer", [&](const lab::Path& dir) -> Status {
    const auto volumes = make_volumes(dir, setup.lab);
    TRY(volumes);
    const auto server = lab::Process::start({command(dir, *volumes)}, dir / "log", dir / "pid");
    TRY(server);
    const Status measured = lab::without_exceptions([&]() -> Status {
      if (lab::poll_until(kStartLimit, 10ms, [&] { return exists(dir / "ready"); }) != true) {
        return fail("a peer did not start: {}", lab::last_lines(dir / "log", 5));
      }
      const auto found =
          measure({*volumes, server->pid(), dir, [] { return Status{}; }, [&] { return volumes; }});
      TRY(found);
      figures = *found;
      return {};
    });
    TRY(lab::end_processes({&*server, 1}, SIGKILL));
    return measured;
  }));
  return figures;
}

Result<Figures> with_tidemark(const Setup& setup, const Measure& measure) {
  return Rig::with(setup, [&](Rig& rig) -> Result<Figures> {
    const lab::Layout& layout = rig.lab().layout();
    const auto volumes = rig.exports();
    TRY(volumes);
    const auto node = rig.lab().process_of(layout.nodes_of(lab::Site::kEast).front());
    if (!node) return fail("the node has ended");
    const auto settle = [&]() -> Status {
      if (rig.is_replicating()) TRY(rig.wait_for_standby(kDrainLimit));
      return {};
    };
    const auto final_exports = [&]() -> Result<workload::Exports> {
      TRY(settle());
      if (rig.is_replicating()) TRY(rig.promote());
      return rig.exports();
    };
    return measure({*volumes, node->pid(), layout.dir, settle, final_exports});
  });
}

}  // namespace

Setup contest_setup(Nanos duration) {
  return {.lab = {.hosts = 1, .standby_nodes = 1}, .duration = duration, .databases_per_host = 7};
}

Result<Figures> run_contest(Setup setup, const Measure& measure) {
  if (setup.lab.hosts != 1) return fail("this scenario compares single hosts: leave out --hosts");
  Figures figures;
  const auto add = [&](const char* name, const Result<Figures>& found) -> Status {
    if (!found) return fail("{}: {}", name, found.error().message);
    figures[name] = *found;
    return {};
  };
  TRY(add("nbdkit", with_peer(setup, nbdkit_command, measure)));
  TRY(add("qemu", with_peer(setup, qemu_command, measure)));
  for (const bool replicate : {false, true}) {
    setup.lab.replicate = replicate;
    TRY(add(replicate ? "replicated" : "unreplicated", with_tidemark(setup, measure)));
  }
  return figures;
}

}  // namespace tidemark::bench
