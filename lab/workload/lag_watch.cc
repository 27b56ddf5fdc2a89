#include "workload/lag_watch.h"

#include <cmath>
#include <nlohmann/json.hpp>
#include <thread>

#include "workload/system.h"

namespace tidemark::workload {

std::optional<LagSample> parse_lag_sample(const std::string& site, std::string_view line) try {
  const auto json = nlohmann::json::parse(line);
  LagSample sample{site, json.at("asked_at_boot_ns"), json.at("answered_at_boot_ns")};
  const auto nanoseconds_of = [](const nlohmann::json& lag) -> std::int64_t {
    if (lag.is_null()) return -1;
    return std::llround(std::ceil(std::clamp(lag.get<double>(), 0.0, 1e9) * 1e9));
  };
  sample.lag_ns = nanoseconds_of(json.at("lag_seconds"));
  sample.newest_lag_ns = nanoseconds_of(json.value("newest_lag_seconds", json.at("lag_seconds")));
  if (const auto backlog = json.find("backlog_bytes");
      backlog != json.end() && backlog->is_number_unsigned()) {
    sample.backlog_bytes = *backlog;
  }
  return sample;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

std::vector<LagSample> watch_lag(const std::string& config_path, const std::string& site,
                                 Nanos interval, const std::atomic<bool>& ended) {
  std::vector<LagSample> samples;
  const auto on_line = [&](std::string_view line) {
    const std::int64_t now = boot_time().count();
    samples.push_back(parse_lag_sample(site, line).value_or(LagSample{site, now, now}));
  };
  for (;;) {
    std::ignore =
        run_tidemark({"status", "--config", config_path, "--site", site, "--json", "--local",
                      "--watch", "--interval", fmt::format("{}us", interval / 1us)},
                     on_line, [&] { return ended.load(); });
    if (ended) return samples;
    on_line("");
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace tidemark::workload
