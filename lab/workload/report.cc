#include "workload/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "config/quantity.h"

namespace tidemark::workload {
namespace {

using Json = nlohmann::ordered_json;

struct VerdictName {
  const char* key;
  const char* words;
};
constexpr std::array<VerdictName, 5> kVerdicts{{{"passed", ""},
                                                {"wrong_bytes", "wrong bytes"},
                                                {"order_broken", "write order is broken"},
                                                {"lag_understated", "the lag was understated"},
                                                {"writes_missing", "writes were lost"}}};

Json json_of(const Distribution& times) {
  const auto seconds = [&](Nanos time) {
    return times.count > 0 ? Json(to_seconds(time)) : Json();
  };
  return {{"count", times.count},
          {"p50_seconds", seconds(times.p50)},
          {"p99_seconds", seconds(times.p99)},
          {"p999_seconds", seconds(times.p999)},
          {"max_seconds", seconds(times.max)}};
}

std::string text_of(const std::string& title, const Distribution& times) {
  if (times.count == 0) return title + ": no samples\n";
  const auto ms = [](Nanos time) { return to_seconds(time) * 1e3; };
  return fmt::format("{}: p50 {:.3f} ms, p99 {:.3f} ms, p99.9 {:.3f} ms, max {:.3f} ms\n", title,
                     ms(times.p50), ms(times.p99), ms(times.p999), ms(times.max));
}

std::string dump(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

std::string to_json(const LoadReport& report) {
  Json json{{"seconds", report.seconds},
            {"writes_per_second", report.writes_per_second},
            {"bytes_per_second", report.bytes_per_second}};
  for (const auto& [name, count] : kLoadCounts) json[name] = report.*count;
  json["first_error"] = report.first_error;
  json["latency"] = json_of(report.latency);
  json["service"] = json_of(report.service);
  json["read_latency"] = json_of(report.read_latency);
  json["lag"] = Json::object();
  for (const auto& [site, lag] : report.lag) {
    json["lag"][site] = json_of(lag.lag);
    json["lag"][site]["unknown"] = lag.unknown;
    json["newest_lag"][site] = json_of(lag.newest_lag);
  }
  for (const auto& [host, times] : report.by_host) json["by_host"][host] = json_of(times);
  json["outages"] = Json::object();
  for (const auto& [host, outage] : report.outages) {
    json["outages"][host] = {{"failed_writes", outage.failed_writes},
                             {"longest_seconds", to_seconds(outage.longest)}};
  }
  json["by_second"] = Json::array();
  for (const Distribution& times : report.by_second) json["by_second"].push_back(json_of(times));
  return dump(json);
}

std::string to_json(const CheckReport& report) {
  return dump({{"passed", report.passed()},
               {"verdict", kVerdicts[static_cast<std::size_t>(report.verdict)].key},
               {"violation", report.violation},
               {"volumes", report.volumes},
               {"bytes_verified", report.bytes_verified},
               {"acknowledged", report.acknowledged},
               {"unanswered", report.unanswered},
               {"loss",
                {{"writes", report.loss.writes},
                 {"bytes", report.loss.bytes},
                 {"seconds", report.loss.seconds},
                 {"oldest", report.loss.oldest},
                 {"oldest_acknowledged_boot_ns", report.loss.oldest_acknowledged_boot_ns}}},
               {"lost_in_earlier_runs", report.lost_in_earlier_runs},
               {"withheld_databases", report.withheld_databases},
               {"lag_samples", report.lag_samples}});
}

std::string to_text(const LoadReport& report) {
  std::string text = fmt::format(
      "{} writes acknowledged in {:.1f} s: {:.0f} writes/s, {:.1f} MB/s\n"
      "{} errors, {} unanswered, {} unsent, {} disconnects; {} reads, {} of them wrong\n",
      report.acknowledged, report.seconds, report.writes_per_second, report.bytes_per_second / 1e6,
      report.errors, report.unanswered, report.unsent, report.disconnects, report.reads,
      report.wrong_reads);
  text += text_of("Latency from due", report.latency);
  text += text_of("Latency from submit", report.service);
  const auto slowest = std::ranges::max_element(report.by_host, {},
                                                [](const auto& host) { return host.second.p99; });
  if (report.by_host.size() > 1)
    text += text_of("Slowest host, " + slowest->first, slowest->second);
  for (const auto& [site, lag] : report.lag) {
    text += text_of(
        fmt::format("Lag at {} ({} samples, and {} unknown)", site, lag.lag.count, lag.unknown),
        lag.lag);
  }
  if (report.wraps > 0) {
    text += fmt::format("Full volumes wrapped {} times, and were overwritten.\n", report.wraps);
  }
  if (!report.first_error.empty()) text += "First error: " + report.first_error + "\n";
  return text;
}

std::string to_text(const CheckReport& report) {
  if (!report.passed()) {
    return fmt::format("FAILED, {}: {}\n",
                       kVerdicts[static_cast<std::size_t>(report.verdict)].words, report.violation);
  }
  std::string text = fmt::format(
      "PASSED: every byte of {} volumes ({}) is right, and the image is a prefix of the writes.\n",
      report.volumes, config::format_size(report.bytes_verified));
  if (!report.withheld_databases.empty()) {
    text += fmt::format("That leaves out {}: each is withheld, and a prefix by itself.\n",
                        fmt::join(report.withheld_databases, ", "));
  }
  if (report.loss.writes == 0) {
    text += fmt::format("It holds all {} acknowledged writes.\n", report.acknowledged);
  } else {
    text += fmt::format("Lost: the last {:.3f} s, {} of {} acknowledged writes ({}).\nOldest: {}\n",
                        report.loss.seconds, report.loss.writes, report.acknowledged,
                        config::format_size(report.loss.bytes), report.loss.oldest);
  }
  if (report.lost_in_earlier_runs > 0) {
    text += fmt::format("Earlier runs lost {} writes or more.\n", report.lost_in_earlier_runs);
  }
  if (report.lag_samples > 0) {
    text += fmt::format("None of {} reported lags was understated.\n", report.lag_samples);
  }
  return text;
}

}  // namespace tidemark::workload
