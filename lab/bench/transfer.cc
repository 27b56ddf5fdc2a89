// transfer: large writes and reads of one volume against other NBD servers, driven by fio.
#include "bench/contest.h"
#include "bench/scenario.h"
#include "config/quantity.h"

namespace tidemark::bench {
namespace {

// `direction` is "read" or "write". Gives bytes a second.
Result<double> run_fio(const workload::Exports& exports, const char* direction,
                       const std::vector<std::string>& options, const lab::Path& folder) {
  const lab::Path report = folder / "fio.json";
  lab::Command command{{"fio", "--name=transfer", "--ioengine=nbd", "--uri=" + exports.front().uri,
                        "--output-format=json", "--output=" + report.string(),
                        "--verify_state_save=0"}};
  command.argv.insert(command.argv.end(), options.begin(), options.end());
  TRY(lab::run(command, {}, 10min));
  return nlohmann::json::parse(lab::read_file(report))
      .at("jobs")
      .at(0)
      .at(direction)
      .at("bw_bytes");
}

Result<Figures> measure(const Contender& server, const Setup& setup) {
  const auto size = config::parse_size(setup.lab.volume_size);
  TRY(size);
  const auto run = [&](const workload::Exports& exports, const char* direction,
                       std::vector<std::string> options) {
    options.push_back(fmt::format("--size={}", *size));
    return run_fio(exports, direction, options, server.folder);
  };
  const auto fill = [&](const workload::Exports& exports, const char* step) {
    return run(exports, "write",
               {"--rw=write", "--bs=1M", "--iodepth=4", "--end_fsync=1", "--verify=crc32c", step});
  };
  const auto read = [&](const char* order, const char* block, const char* depth) {
    const std::string limit = fmt::format("--runtime={}ms", setup.duration / 1ms);
    return run(server.exports, "read", {order, block, depth, "--time_based", limit});
  };
  const auto written = fill(server.exports, "--do_verify=0");
  TRY(written);
  const auto large = read("--rw=read", "--bs=1M", "--iodepth=4");
  TRY(large);
  const auto small = read("--rw=randread", "--bs=4k", "--iodepth=16");
  TRY(small);
  // Those reads ran beside the shipping of what was just written.
  TRY(server.settle());
  const auto at_rest = read("--rw=randread", "--bs=4k", "--iodepth=16");
  TRY(at_rest);
  const auto exports = server.final_exports();
  TRY(exports);
  TRY(fill(*exports, "--verify_only"));
  return Figures{{"1_MiB_writes_bytes_per_second", *written},
                 {"1_MiB_reads_bytes_per_second", *large},
                 {"4_KiB_random_reads_bytes_per_second", *small},
                 {"the_same_once_shipped_bytes_per_second", *at_rest},
                 {"image", "passed"}};
}

}  // namespace

void add_transfer(CLI::App& bench) {
  add_scenario(
      bench, "transfer", "Filling and reading one volume, against nbdkit and qemu-storage-daemon",
      one_host(2s, kServers), [](const Setup& setup) {
        return run_contest(setup, [&](const Contender& server) { return measure(server, setup); });
      });
}

}  // namespace tidemark::bench
