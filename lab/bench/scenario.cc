#include "bench/scenario.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include "bench/contest.h"
#include "bench/placement.h"
#include "lab/commands.h"
#include "workload/choices.h"

namespace tidemark::bench {
namespace {

using workload::kContents;
using workload::kDurabilities;

constexpr double kFullCores = 32;
constexpr int kLeastHosts = 3;

double load_average() {
  double average = 0;
  getloadavg(&average, 1);
  return average;
}

void scale_down(lab::Options& options) {
  const double scale = machine_scale();
  const auto scaled = [&](int count, int least) {
    return std::max(least, static_cast<int>(count * scale));
  };
  options.hosts = scaled(options.hosts, std::min(options.hosts, kLeastHosts));
  options.standby_nodes = scaled(options.standby_nodes, std::min(options.standby_nodes, 2));
  options.link.bytes_per_second =
      std::llround(static_cast<double>(options.link.bytes_per_second) * scale);
}

std::string placement_text(const Setup& setup) {
  const Cores all = allowed_cores();
  if (setup.placement != Placement::kOneHost) return fmt::format("all on {} cores", all.size());
  const CorePlan plan(all, setup.lab);
  if (plan.is_shared) {
    return fmt::format("ALL SHARE {} cores, as their own would take {}", all.size(), plan.needed);
  }
  return fmt::format("the host on {} cores and each other node on {}", plan.nodes.front().size(),
                     plan.nodes.back().size());
}

Figures method_of(const std::string& summary, const Setup& setup) {
  struct statfs disk{};
  const bool is_memory = setup.placement == Placement::kInMemory ||
                         (statfs(std::filesystem::temp_directory_path().c_str(), &disk) == 0 &&
                          disk.f_type == TMPFS_MAGIC);
  const lab::Options& lab = setup.lab;
  Figures method{{"what", summary},
                 {"cores", allowed_cores().size()},
                 {"placement", placement_text(setup)},
                 {"node_program", lab::sibling_program("tidemark")},
                 {"load_average_before", load_average()},
                 {"files_on", is_memory ? "tmpfs" : "disk"},
                 {"hosts", lab.hosts},
                 {"databases", lab.databases.value_or(0)},
                 {"standby_nodes", lab.standby_nodes},
                 {"journal", lab.journal_size},
                 {"replication", lab.replicate},
                 {"link_bytes_per_second", lab.link.bytes_per_second},
                 {"round_trip_seconds", to_seconds(lab.link.passage.round_trip)},
                 {"packet_loss_share", lab.link.passage.loss_percent / 100},
                 {"mix", name_in(workload::kMixes, setup.load.mix)},
                 {"content", name_in(kContents, setup.load.content)},
                 {"durability", name_in(kDurabilities, setup.load.durability)},
                 {"overwrites", setup.load.overwrite},
                 {"page_reads", setup.load.page_reads},
                 {"skew", setup.load.skew}};
  if (lab.file_system) method["node_disks"] = *lab.file_system;
  method["cold_volumes"] = setup.volumes.is_cold;
  if (setup.volumes.is_cold) {
    method["disk_read_seconds"] = to_seconds(setup.volumes.read_time);
    method["fragmented_of_each_volume"] = setup.volumes.fragmented;
  }
  if (setup.duration > 0ns) method["duration_seconds"] = to_seconds(setup.duration);
  if (machine_scale() < 1 && setup.is_scaled()) {
    method["scaled_down"] = fmt::format("default hosts and rates are {:.0f}% of those for 32 cores",
                                        machine_scale() * 100);
  }
  return method;
}

}  // namespace

double machine_scale() {
  return std::min(1.0, static_cast<double>(allowed_cores().size()) / kFullCores);
}

Setup full_size(Nanos duration) {
  return {.lab = {.hosts = 60, .standby_nodes = 12, .split = true},
          .load = {.mix = workload::kPeakMix},
          .duration = duration,
          .databases_per_host = 400.0 / 60};
}

CLI::App& add_scenario(CLI::App& bench, const std::string& name, const std::string& summary,
                       Setup defaults, const std::function<Result<Figures>(const Setup&)>& run,
                       std::string (*in_words)(const Figures&)) {
  const auto setup = std::make_shared<Setup>(std::move(defaults));
  const auto as_json = std::make_shared<bool>();
  if (setup->is_scaled()) scale_down(setup->lab);
  CLI::App& command = *lab::add_command(bench, name, summary, [=]() -> Status {
    setup->lab.databases =
        setup->lab.databases.value_or(std::lround(setup->lab.hosts * setup->databases_per_host));
    if (setup->lab.hosts == 1) setup->lab.split = false;
    if (setup->volumes.is_cold && !setup->lab.file_system) setup->lab.file_system = "ext4";
    Figures report{{"scenario", name}, {"method", method_of(summary, *setup)}};
    const auto figures = run(*setup);
    TRY(figures);
    report["method"]["load_average_after"] = load_average();
    report.update(*figures, /*merge_objects=*/true);
    fmt::print("{}", *as_json ? report.dump() + "\n" : in_words(report));
    return {};
  });
  command.add_flag("--json", *as_json, "One JSON object, with a timeline");
  command
      .add_option_function<std::string>(
          "--node-program",
          [](const std::string& path) {
            workload::use_tidemark_at(std::filesystem::absolute(path));
          },
          "The `tidemark` of another build, to measure it under this load")
      ->check(CLI::ExistingFile);
  if (!setup->servers.empty()) {
    command.add_option("--servers", setup->servers, "Those to measure, in turn")
        ->delimiter(',')
        ->check(CLI::IsMember(kServers))
        ->capture_default_str();
  }
  if (setup->duration > 0ns) {
    lab::add_duration_option(command, "--duration", setup->duration, "How long to measure");
  }
  add_choice(command, "--mix", workload::kMixes, setup->load.mix, "As for `load`");
  add_choice(command, "--content", kContents, setup->load.content, "As for `load`");
  add_choice(command, "--durability", kDurabilities, setup->load.durability, "As for `load`");
  command.add_flag("--overwrite,!--no-overwrite", setup->load.overwrite,
                   "Whether some pages are hot");
  command.add_option("--skew", setup->load.skew, "As for `load`")->check(CLI::Range(0.0, 4.0));
  command.add_option("--page-reads", setup->load.page_reads, "As for `load`")
      ->check(CLI::Range(0.0, 100.0));
  command.add_option("--threads", setup->load.threads, "As for `load`");
  command.add_flag("--cold,!--warm", setup->volumes.is_cold,
                   "Whether volumes are uncached, slow to read and fragmented");
  lab::add_duration_option(command, "--read-time", setup->volumes.read_time, "Of a cold disk");
  command.add_option("--fragmented", setup->volumes.fragmented, "Of each cold source volume")
      ->capture_default_str();
  lab::add_lab_options(command, setup->lab);
  command.get_option("--databases")
      ->description(fmt::format("Default: {:.3g} for each host", setup->databases_per_host));
  return command;
}

}  // namespace tidemark::bench
