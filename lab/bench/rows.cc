// host and peak: what replication adds to a write, and what a write costs, on one host with cores
// and a disk of its own, and on the customer's sixty in memory.
#include <fcntl.h>

#include "bench/backlog_setup.h"
#include "bench/contest.h"
#include "bench/row_text.h"
#include "bench/scenario.h"
#include "config/quantity.h"
#include "lab/scratch.h"
#include "workload/choices.h"

namespace tidemark::bench {
namespace {

constexpr Nanos kWarmUp = 1s;
constexpr Nanos kDuration = 4s;  // With the warm-up, one period of the peak mix's surges.
constexpr Nanos kPatience = 1min;
// Each question for the lag is work for every standby node. This one drifts across the cuts.
constexpr Nanos kLagInterval = 29ms;

enum class Trouble { kCalm, kBurst, kOutage, kResync };
const workload::Names<Trouble> kTroubles{{"calm", Trouble::kCalm},
                                         {"burst", Trouble::kBurst},
                                         {"outage", Trouble::kOutage},
                                         {"resync", Trouble::kResync}};

struct Row {
  double writes_per_second;
  Trouble trouble = Trouble::kCalm;

  double bytes_per_second(const Setup& setup) const {
    return writes_per_second * workload::mean_write_bytes(setup.load.mix);
  }
};

// A durable write into a hole must also commit the file system's journal, which would slow a peer
// far more than a volume in use does. Zeroes go in page by page, as a load's pages would.
Status fill_holes(const Contender& peer, double bytes) {
  const Bytes page(4 * kKiB, '\0');
  for (const workload::Export& volume : peer.exports) {
    const lab::Path path = peer.metered.disk / volume.volume;
    const os::Descriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
    const std::uint64_t end = std::min<std::uint64_t>(file_size(path), std::llround(bytes));
    bool is_sound = true;
    for (std::uint64_t at = 0; is_sound && at + page.size() <= end; at += page.size()) {
      is_sound = ::write(file.get(), page.data(), page.size()) == std::ssize(page);
    }
    if (!is_sound || ::fsync(file.get()) != 0) return os::cannot("fill", path.string());
  }
  return {};
}

Status set_link_rate(const Rig& rig, const Setup& setup, double bytes_per_second) {
  return lab::reshape_link(rig.lab().layout(),
                           {setup.lab.link.passage, static_cast<std::uint64_t>(bytes_per_second)});
}

// The load is running.
Status begin_trouble(Rig& rig, const Setup& setup, const Row& row) {
  if (row.trouble == Trouble::kCalm) return {};
  if (row.trouble == Trouble::kOutage) return rig.set_link_up(false);
  const double of_link = row.trouble == Trouble::kBurst ? kBurstOfLink : kResyncOfLink;
  TRY(set_link_rate(rig, setup, row.bytes_per_second(setup) / of_link));
  if (row.trouble == Trouble::kBurst) return {};
  TRY(rig.set_link_up(false));
  const auto cut_off = rig.wait_for(setup.duration);
  TRY(cut_off);
  TRY(rig.set_link_up(true));
  const auto ships = [&](const Reading& now) {
    return now.link_bytes > cut_off->link_bytes + kMiB;
  };
  TRY(rig.wait_until(kPatience, ships, 200ms));
  return {};
}

Status end_trouble(const Rig& rig, const Setup& setup, const Row& row) {
  if (row.trouble == Trouble::kCalm) return {};
  TRY(set_link_rate(rig, setup, setup.link_bytes_per_second()));
  return rig.set_link_up(true);
}

Status prepare(const Contender& server, const Setup& setup, const Row& row) {
  constexpr double kBusiestVolumeShare = 0.2;
  if (server.rig == nullptr) {
    return fill_holes(server, kBusiestVolumeShare * row.bytes_per_second(setup) *
                                  to_seconds(kWarmUp + setup.duration));
  }
  if (!server.is_replicating()) return {};
  // A group that never gets mirrors is measured too, and its row says so.
  TRY(lab::poll_until(3s, 100ms, [&]() -> Result<bool> {
    const auto now = server.rig->read();
    TRY(now);
    return now->exposed_shards == 0;
  }));
  return {};
}

Result<Figures> measure(const Contender& server, const Setup& setup, const Row& row) {
  TRY(prepare(server, setup, row));
  workload::Window window;
  workload::LoadOptions options = setup.load;
  options.exports = server.exports;
  options.record = server.folder / "record";
  options.phases = {{row.writes_per_second, kUntilEnded}};
  options.window = &window;
  if (server.is_replicating()) {
    options.config_path = server.rig->lab().layout().config_file();
    options.watch_lag = {name_of(lab::Site::kWest)};
    options.lag_interval = kLagInterval;
  }
  RunningLoad running;
  TRY(running.start(options));
  if (server.is_replicating()) TRY(begin_trouble(*server.rig, setup, row));
  std::this_thread::sleep_for(kWarmUp);

  // Asking the nodes is work for them, so that waits until the window has closed.
  const MeterReading first = read_meter(server.metered);
  window.opens = workload::boot_time();
  TRY(lab::poll_until(setup.duration, 20ms, lab::is_interrupted));
  window.closes = workload::boot_time();
  const MeterReading last = read_meter(server.metered);
  if (lab::is_interrupted()) return fail("interrupted");
  const auto nodes = server.is_replicating() ? server.rig->read() : Reading{};
  TRY(nodes);
  auto load = running.end();
  TRY(load);

  const auto writes = static_cast<double>(load->acknowledged_in_window);
  const double seconds = to_seconds(window.closes.load() - window.opens.load());
  const auto& busiest = std::ranges::max_element(load->by_host, {}, [](const auto& host) {
                          return host.second.count;
                        })->second;
  Figures figures{{"writes_per_second", writes / seconds},
                  {"given_up", load->unanswered + load->unsent},
                  {"latency", figures_of(load->latency)},
                  {"each_write", costs_between(first, last, writes)}};
  if (load->by_host.size() > 1) figures["busiest_host"] = figures_of(busiest);
  if (load->read_latency.count > 0) {
    figures["reads_per_second"] = static_cast<double>(load->read_latency.count) / seconds;
    figures["read_latency"] = figures_of(load->read_latency);
  }
  if (server.is_replicating()) {
    figures["longest_hold_seconds"] = nodes->longest_hold_seconds;
    figures["lag"] = figures_of(load->lag[name_of(lab::Site::kWest)].lag);
    figures["shards"] = nodes->shards.size();
    figures["shards_mirrored"] = nodes->mirrored_shards();
    TRY(end_trouble(*server.rig, setup, row));
  }
  const auto exports = server.final_exports();
  TRY(exports);
  const auto image = check_image(*exports, options.record, true);
  TRY(image);
  figures["image"] = *image;
  return figures;
}

Result<Figures> compare(Setup setup, const Row& row) {
  if (row.trouble != Trouble::kCalm) {  // Or the link would not be as full as the row says.
    setup.load.content = workload::Content::kEncrypted;
    setup.load.overwrite = false;
  }
  const auto servers =
      run_contest(setup, [&](const Contender& server) { return measure(server, setup, row); });
  TRY(servers);
  Figures figures{{"method",
                   {{"writes_per_second", row.writes_per_second},
                    {"during", workload::name_in(kTroubles, row.trouble)},
                    {"content", name_in(workload::kContents, setup.load.content)},
                    {"overwrites", setup.load.overwrite}}},
                  {"servers", *servers}};
  const auto p99 = "/latency/p99_seconds"_json_pointer;
  const Figures with = servers->value("replicated", Figures::object());
  const Figures without = servers->value("unreplicated", Figures::object());
  if (with.contains(p99) && without.contains(p99)) {
    figures["added_to_p99_seconds"] = with.at(p99).get<double>() - without.at(p99).get<double>();
  }
  return figures;
}

void add_row(CLI::App& bench, const std::string& name, const std::string& summary,
             const Setup& defaults, double writes_per_second) {
  const auto row = std::make_shared<Row>(Row{writes_per_second});
  const auto run = [row](const Setup& setup) { return compare(setup, *row); };
  CLI::App& command = add_scenario(bench, name, summary, defaults, run, row_text);
  command.add_option("--rate", row->writes_per_second, "Writes a second")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  workload::add_choice(command, "--during", kTroubles, row->trouble, "What the link goes through");
}

}  // namespace

void add_rows(CLI::App& bench) {
  Setup host = one_host(kDuration, {"nbdkit", "unreplicated", "replicated"});
  host.load = {.mix = workload::kPeakMix, .durability = workload::Durability::kFua};
  add_row(bench, "host", "One host with its own cores and disk, against nbdkit with FUA", host,
          13'500);
  Setup peak = full_size(kWarmUp + 2 * kDuration);
  peak.placement = Placement::kInMemory;
  // With 64, the busiest volume could not be sent its writes once each took over 8 ms.
  peak.load.most_in_flight = 1024;
  peak.servers = {"unreplicated", "replicated"};
  add_row(bench, "peak", "The customer's peak in memory, without replication and with it", peak,
          150'000 * machine_scale());
}

}  // namespace tidemark::bench
