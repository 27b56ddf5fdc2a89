// cold: scattered pages on large volumes that the page cache does not hold, at a source or a
// standby.
#include <condition_variable>

#include "bench/cold_pages.h"
#include "bench/contest.h"
#include "bench/row_text.h"
#include "bench/scenario.h"
#include "lab/commands.h"
#include "lab/scratch.h"
#include "workload/system.h"

namespace tidemark::bench {
namespace {

using lab::Site;

constexpr Nanos kSettleLimit = 15min;

struct Plan {
  bool is_standby = false;
  bool has_history = true;
  std::uint64_t places = 280'000;
  std::vector<double> rates{20'000, 0};
  Nanos squeeze = 3s;

  Site site() const { return is_standby ? Site::kWest : Site::kEast; }
};

// Does `work` now, and then with these pauses until it is destroyed.
std::jthread repeat(Nanos pause, std::function<void()> work) {
  return std::jthread([pause, work = std::move(work)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    for (std::condition_variable_any never; !stop.stop_requested();) {
      work();
      never.wait_for(lock, stop, pause, [] { return false; });
    }
  });
}

// Until the standby has all that was written in its volumes.
Status drain(const Contender& server) {
  if (!server.is_replicating()) return {};
  TRY(server.rig->wait_for_standby(kSettleLimit));
  for (const Nanos end = workload::boot_time() + kSettleLimit; workload::boot_time() < end;) {
    const auto west = take_reading(server.rig->lab(), Site::kWest);
    TRY(west);
    if (west->staged_bytes == 0) return {};
    if (lab::is_interrupted()) return fail("interrupted");
    std::this_thread::sleep_for(100ms);
  }
  return fail("the standby's staging does not drain");
}

// Each row finds the checksums in their trees, as on a volume that has long been full.
Status settle(const Contender& server, const Plan& plan) {
  TRY(drain(server));
  for (const Nanos end = workload::boot_time() + kSettleLimit; server.rig != nullptr;) {
    std::this_thread::sleep_for(3s);
    if (lab::is_interrupted()) return fail("interrupted");
    const auto reading = take_reading(server.rig->lab(), plan.site());
    TRY(reading);
    if (reading->logged_checksums == 0) break;
    if (workload::boot_time() > end) return fail("the log of checksums is not merged");
  }
  return {};
}

Result<Figures> measure_row(const Contender& server, const Plan& plan, ColdPages& pages,
                            double rate, Nanos duration) {
  TRY(settle(server, plan));
  const lab::Path& disk = server.metered.disk;
  TRY(lab::run({{"sync", "--file-system", disk}}));
  const auto evict = [&] { evict_below(disk, server.rig == nullptr ? 0 : 3); };
  evict();
  double most_lag = 0;
  double most_staged = 0;
  const auto watch = [&] {
    if (!server.is_replicating()) return;
    const auto west = take_reading(server.rig->lab(), Site::kWest).value_or(Reading());
    most_lag = std::max(most_lag, west.lag_seconds.value_or(0));
    most_staged = std::max(most_staged, west.staged_bytes);
  };

  const DeviceCounters before = device_counters(disk).value_or(DeviceCounters());
  const Nanos began = workload::boot_time();
  std::jthread squeezer = plan.squeeze > 0ns ? repeat(plan.squeeze, evict) : std::jthread();
  std::jthread watcher = repeat(2s, watch);
  const auto tally = pages.write(rate, duration);
  TRY(tally);
  if (plan.is_standby) TRY(drain(server));
  const Nanos took = workload::boot_time() - began;
  const DeviceCounters after = device_counters(disk).value_or(DeviceCounters());
  squeezer = {};
  watcher = {};

  const auto count = static_cast<double>(tally->requests);
  const double bytes = count * ColdPages::kPageBytes;
  Figures row{{"pages_per_second", std::llround(count / to_seconds(took))},
              {"latency", figures_of(tally->latency)},
              {"disk_for_each_byte",
               {{"written", ratio(after.written_bytes - before.written_bytes, bytes)},
                {"read", ratio(after.read_bytes - before.read_bytes, bytes)}}},
              {"requests_for_each_page",
               {{"writes", ratio(after.writes - before.writes, count)},
                {"reads", ratio(after.reads - before.reads, count)}}}};
  if (server.is_replicating()) {
    row["standby"] = {{"most_lag_seconds", most_lag}, {"most_staged_bytes", most_staged}};
  }
  return row;
}

Result<Figures> measure(const Contender& server, const Plan& plan, Nanos duration) {
  ColdPages pages(plan.places);
  TRY(pages.connect(server.exports));
  TRY(pages.write_each_place());
  Figures figures;
  for (const double rate : plan.rates) {
    const auto row = measure_row(server, plan, pages, rate, duration);
    TRY(row);
    figures[rate > 0 ? fmt::format("at_{}", rate) : "flat_out"] = *row;
  }
  if (server.is_replicating()) {
    const auto nodes = server.rig->read();
    TRY(nodes);
    figures["shards"] = {{"all", nodes->shards.size()}, {"mirrored", nodes->mirrored_shards()}};
  }
  for (const bool is_last : {false, true}) {
    if (is_last) {
      const auto exports = server.final_exports();
      TRY(exports);
      TRY(pages.connect(*exports));
    }
    if (is_last || server.is_replicating()) TRY(pages.check_each_place());
  }
  figures["image"] = "passed";
  return figures;
}

Result<Figures> compare(Setup setup, const Plan& plan) {
  setup.disk_site = plan.site();
  if (plan.is_standby) setup.servers = {"replicated"};
  std::vector<std::string> settings{"replication.target_copies=1"};
  if (plan.is_standby && plan.has_history) {
    // A point comes before the load is back at a place, so each old page is saved.
    settings.insert(settings.end(),
                    {"history.window=1h", "history.interval=8s", "history.size=4GiB"});
  }
  setup.lab.settings.insert(setup.lab.settings.begin(), settings.begin(), settings.end());
  const auto servers = run_contest(
      setup, [&](const Contender& server) { return measure(server, plan, setup.duration); });
  TRY(servers);
  return Figures{{"method",
                  {{"measured", plan.is_standby ? "standby" : "source"},
                   {"volume_size", setup.lab.volume_size},
                   {"places", plan.places},
                   {"squeeze_seconds", to_seconds(plan.squeeze)}}},
                 {"servers", *servers}};
}

std::string in_words(const Figures& report) {
  const Figures& method = report.at("method");
  return fmt::format("A {} with {} places on volumes of {}; {}.\n{}", method.value("measured", ""),
                     method.value("places", 0), method.value("volume_size", ""),
                     conditions_text(method), to_text(report.at("servers")));
}

}  // namespace

void add_cold(CLI::App& bench) {
  Setup defaults = one_host(60s, {"nbdkit", "replicated"});
  defaults.lab.volume_size = "4TiB";
  defaults.lab.journal_size = "2GiB";
  defaults.lab.link.bytes_per_second = 1'000'000'000;
  const auto plan = std::make_shared<Plan>();
  CLI::App& command = add_scenario(
      bench, "cold", "Scattered pages on large volumes that are not cached", defaults,
      [plan](const Setup& setup) { return compare(setup, *plan); }, in_words);
  command.add_flag("--standby", plan->is_standby, "Measure the standby's copy, not the source");
  command.add_flag("--history,!--no-history", plan->has_history, "Whether that copy keeps one");
  command.add_option("--places", plan->places, "That are written, in all")->capture_default_str();
  command.add_option("--rates", plan->rates, "Pages a second, each in turn. 0 is flat out")
      ->delimiter(',')
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  lab::add_duration_option(command, "--squeeze", plan->squeeze,
                           "How often the cache loses the volumes and their checksums. 0s: once");
}

}  // namespace tidemark::bench
