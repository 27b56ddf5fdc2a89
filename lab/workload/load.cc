#include "workload/load.h"

#include <algorithm>
#include <filesystem>
#include <future>

#include "workload/check.h"
#include "workload/driver.h"
#include "workload/lag_watch.h"

namespace tidemark::workload {
namespace {

namespace fs = std::filesystem;
using Drivers = std::deque<Driver>;

constexpr double kWritesPerThread = 10'000;
constexpr std::size_t kForeignPerThread = 4;

Status validate(const LoadOptions& options) {
  if (options.exports.empty() || options.exports.size() > kMaxVolumes) {
    return fail("a load needs 1 to {} volumes", kMaxVolumes);
  }
  if (options.part.index >= options.part.count || options.part.count > kMaxParts) {
    return fail("a part is I/N, with I from 0 to N-1 and N at most {}", kMaxParts);
  }
  if (options.part.count > 1 && options.seed == 0 && options.after.empty()) {
    return fail("all parts of a load need the same seed; give one with --seed");
  }
  if (options.threads > kMaxStreams) return fail("a load has at most {} threads", kMaxStreams);
  if (!options.watch_lag.empty() && options.config_path.empty()) {
    return fail("--watch-lag needs --config");
  }
  if (options.page_reads > 0 && options.zeroing_share + options.mix.bulk_share > 0) {
    return fail("--page-reads cannot go with --zeroing or the bulk mix");
  }
  const auto sound = [](const Phase& phase) {
    return phase.writes_per_second >= 0 && phase.writes_per_second < 1e8 && phase.duration > 0ns;
  };
  if (options.phases.empty() || !std::ranges::all_of(options.phases, sound)) {
    return fail("a load needs a rate under 100 million writes a second, and a duration");
  }
  return {};
}

// Takes over the seed, the files and the cursors of the runs before this one.
Status continue_record(const LoadOptions& options, Manifest& manifest,
                       std::vector<Database>& databases) {
  const auto earlier = read_manifests(options.after);
  TRY(earlier);
  const Manifest& last = earlier->back();
  if (last.volumes != manifest.volumes) return fail("{} is of other volumes", options.after);
  if (last.run == kMaxRuns) return fail("a record holds at most {} runs", kMaxRuns);
  manifest.seed = last.seed;
  manifest.run = last.run + 1;
  for (const Manifest& part : *earlier) {
    for (Database& database : databases) {
      const auto found = part.cursors.find(database.name);
      if (found != part.cursors.end()) database.cursors = found->second;
    }
  }
  if (options.part.count == 1) {  // Other parts might be writing already.
    const auto check = run_check({.exports = options.exports, .record = options.after});
    TRY(check);
    if (!check->passed()) return fail("the volumes fail {}: {}", options.after, check->violation);
    manifest.lost_before =
        static_cast<std::int64_t>(check->lost_in_earlier_runs + check->loss.writes);
  }
  std::error_code error;
  if (!fs::equivalent(options.after, options.record, error)) {
    fs::copy(options.after, options.record,
             fs::copy_options::overwrite_existing | fs::copy_options::recursive, error);
  }
  if (error) return fail("cannot copy {}: {}", options.after, error.message());
  return {};
}

Result<Manifest> begin_record(const LoadState& shared, std::vector<Database>& databases) {
  const LoadOptions& options = shared.options;
  Manifest manifest{.seed = options.seed, .part = options.part.index, .parts = options.part.count};
  if (manifest.seed == 0) manifest.seed = std::random_device()();
  for (const Export& volume : shared.exports) manifest.volumes.push_back(volume.volume);
  std::error_code error;
  fs::create_directories(options.record, error);
  if (error) return fail("cannot make {}: {}", options.record, error.message());
  const bool in_place = fs::equivalent(options.after, options.record, error);
  if (!in_place && fs::exists(manifest.path(options.record), error)) {
    return fail("{} holds a record already; to continue it, give --after {}", options.record,
                options.record);
  }
  if (!options.after.empty()) TRY(continue_record(options, manifest, databases));
  return manifest;
}

// Deals this part's databases, busiest first, to whichever thread has least to do.
Status make_drivers(LoadState& shared, Manifest& manifest, const std::vector<Database>& databases,
                    Drivers& drivers) {
  const LoadOptions& options = shared.options;
  std::vector<Database> own, foreign;
  double share = 0;
  for (const Database& database : databases) {
    (database.part == manifest.part ? own : foreign).push_back(database);
    if (database.part == manifest.part) share += database.weight;
  }
  if (own.empty()) return fail("there are too few databases for {} parts", manifest.parts);
  foreign.resize(std::min(foreign.size(), kForeignPerThread));

  const double peak =
      std::ranges::max(options.phases, {}, &Phase::writes_per_second).writes_per_second * share *
      (1 + options.page_reads);
  const std::size_t wanted =
      options.threads != 0 ? options.threads : 1 + static_cast<unsigned>(peak / kWritesPerThread);
  const std::size_t threads = std::min({wanted, own.size(), std::size_t{kMaxStreams}});
  std::vector<std::vector<Database>> hands(threads);
  std::vector<double> weights(threads);
  for (const Database& database : own) {
    const auto lightest = std::ranges::min_element(weights);
    *lightest += database.weight;
    hands[lightest - weights.begin()].push_back(database);
  }
  manifest.streams.resize(threads);
  for (unsigned i = 0; i < threads; ++i)
    drivers.emplace_back(shared, manifest, i, hands[i], foreign);
  return {};
}

// Runs `work` for each driver on a thread of its own, and passes on a request to stop.
Status on_each(LoadState& shared, Drivers& drivers, const std::function<Status(Driver&)>& work,
               const std::function<void()>& meanwhile) {
  std::vector<std::future<Status>> results;
  for (Driver& driver : drivers) {
    results.push_back(std::async(std::launch::async, work, std::ref(driver)));
  }
  Status status;
  for (auto& result : results) {
    while (result.wait_for(10ms) != std::future_status::ready) {
      if (shared.options.stop != nullptr && *shared.options.stop) shared.ended = true;
      if (meanwhile && !shared.ended) meanwhile();
    }
    if (Status ended = result.get(); !ended) status = ended;
  }
  return status;
}

void relocate(LoadState& shared) {
  const Exports found = shared.options.relocate().value_or(Exports{});
  const std::lock_guard lock(shared.mutex);
  for (const Export& moved : found) {
    const auto known = std::ranges::lower_bound(shared.exports, moved.volume, {}, &Export::volume);
    if (known != shared.exports.end() && known->volume == moved.volume) known->uri = moved.uri;
  }
}

LoadReport summarize(const LoadOptions& options, const Drivers& drivers, const Manifest& manifest,
                     Nanos elapsed) {
  LoadReport report;
  Tally all;
  Histogram latency;
  for (const Driver& driver : drivers) {
    const Tally& tally = driver.tally();
    for (const auto& [name, count] : kLoadCounts) report.*count += tally.counts.*count;
    if (report.first_error.empty()) report.first_error = tally.first_error;
    all.service.add(tally.service);
    all.page_reads.add(tally.page_reads);
    for (const auto& [host, histogram] : tally.by_host) all.by_host[host].add(histogram);
    for (const auto& [host, outage] : tally.outages) {
      Outage& sum = report.outages[host];
      sum = {sum.failed_writes + outage.failed_writes, std::max(sum.longest, outage.longest)};
    }
    all.by_second.resize(std::max(all.by_second.size(), tally.by_second.size()));
    for (std::size_t i = 0; i < tally.by_second.size(); ++i) {
      all.by_second[i].add(tally.by_second[i]);
      latency.add(tally.by_second[i]);
    }
  }
  report.seconds = to_seconds(elapsed);
  report.writes_per_second = static_cast<double>(report.acknowledged) / report.seconds;
  report.bytes_per_second = static_cast<double>(report.bytes) / report.seconds;
  report.latency = latency.summary();
  report.read_latency = all.page_reads.summary();
  report.service = all.service.summary();
  for (const auto& [host, histogram] : all.by_host) report.by_host[host] = histogram.summary();
  for (const Histogram& second : all.by_second) report.by_second.push_back(second.summary());

  std::map<std::string, Histogram> lags, newest_lags;
  for (const LagSample& sample : manifest.lag_samples) {
    if (!options.is_measured(Nanos(sample.asked_at_boot_ns))) continue;
    if (sample.newest_lag_ns >= 0) newest_lags[sample.site].record(Nanos(sample.newest_lag_ns));
    if (sample.lag_ns < 0) {
      ++report.lag[sample.site].unknown;
    } else {
      lags[sample.site].record(Nanos(sample.lag_ns));
    }
  }
  for (const auto& [site, histogram] : lags) report.lag[site].lag = histogram.summary();
  for (const auto& [site, histogram] : newest_lags)
    report.lag[site].newest_lag = histogram.summary();
  return report;
}

}  // namespace

Result<LoadReport> run_load(const LoadOptions& options) {
  TRY(validate(options));
  LoadState shared{options, options.exports};
  std::ranges::sort(shared.exports, {}, &Export::volume);
  auto databases = plan_databases(shared.exports, options);
  auto manifest = begin_record(shared, databases);
  TRY(manifest);
  Drivers drivers;
  TRY(make_drivers(shared, *manifest, databases, drivers));
  if (const Status connected = on_each(shared, drivers, &Driver::connect, {}); !connected) {
    for (std::size_t i = 0; i < drivers.size(); ++i) {  // Or the record would look cut short.
      unlink(manifest->stream_path(options.record, i).c_str());
    }
    return std::unexpected(connected.error());
  }

  std::vector<std::future<std::vector<LagSample>>> watchers;
  watchers.reserve(options.watch_lag.size());
  for (const std::string& site : options.watch_lag) {
    watchers.push_back(std::async(std::launch::async, watch_lag, options.config_path, site,
                                  options.lag_interval, std::cref(shared.ended)));
  }
  if (options.on_started) options.on_started();
  const Nanos start = boot_time() + 10ms;  // Time for the threads to start.
  Nanos end = start;
  for (const Phase& phase : options.phases) end += phase.duration;
  Nanos next_relocation{};
  const auto run = [&](Driver& driver) {
    driver.run(start, end);
    return Status();
  };
  std::ignore = on_each(shared, drivers, run, [&] {
    if (!options.relocate || boot_time() < next_relocation) return;
    if (!shared.troubled.exchange(false)) return;
    relocate(shared);
    next_relocation = boot_time() + options.relocate_interval;
  });
  const Nanos elapsed = std::max(boot_time() - start, Nanos(1ms));
  shared.ended = true;

  for (auto& watcher : watchers) {
    std::ranges::move(watcher.get(), std::back_inserter(manifest->lag_samples));
  }
  for (Driver& driver : drivers) TRY(driver.finish(*manifest));
  TRY(write_manifest(options.record, *manifest));
  return summarize(options, drivers, *manifest, elapsed);
}

}  // namespace tidemark::workload
