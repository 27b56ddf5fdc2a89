#include "bench/row_text.h"

#include <fmt/format.h>

namespace tidemark::bench {
namespace {

constexpr double kMilli = 1e3;
constexpr double kMicro = 1e6;

Figures found(const Figures& figures, const std::string& path) {
  const Figures::json_pointer pointer(path);
  return figures.contains(pointer) ? figures.at(pointer) : Figures();
}

std::string number(const Figures& figures, const std::string& path, double scale, int decimals) {
  const Figures value = found(figures, path);
  return value.is_null() ? "-" : fmt::format("{:.{}f}", value.get<double>() * scale, decimals);
}

struct Column {
  const char* title;
  const char* path;
  double scale;
  int decimals;
};
constexpr std::array kColumns{Column{"writes/s", "/writes_per_second", 1, 0},
                              Column{"p50 ms", "/latency/p50_seconds", kMilli, 2},
                              Column{"p99 ms", "/latency/p99_seconds", kMilli, 2},
                              Column{"busiest p99", "/busiest_host/p99_seconds", kMilli, 2},
                              Column{"reads/s", "/reads_per_second", 1, 0},
                              Column{"read p99", "/read_latency/p99_seconds", kMilli, 2},
                              Column{"source us", "/each_write/source_cpu_seconds", kMicro, 0},
                              Column{"all us", "/each_write/all_cpu_seconds", kMicro, 0},
                              Column{"wake-ups", "/each_write/wakeups", 1, 2},
                              Column{"flushes", "/each_write/flushes", 1, 2},
                              Column{"disk KB", "/each_write/disk_bytes", 1e-3, 1}};

std::string table(const Figures& servers) {
  std::vector<Column> columns;
  std::ranges::copy_if(kColumns, std::back_inserter(columns), [&](const Column& column) {
    return std::ranges::any_of(
        servers, [&](const Figures& server) { return !found(server, column.path).is_null(); });
  });
  std::string text(12, ' ');
  for (const Column& column : columns) text += fmt::format("  {}", column.title);
  text += "  image\n";
  for (const auto& [name, server] : servers.items()) {
    text += fmt::format("{:12}", name);
    for (const auto& [title, path, scale, decimals] : columns) {
      text += fmt::format("  {:>{}}", number(server, path, scale, decimals), std::strlen(title));
    }
    text += "  " + server.at("image").at("verdict").get<std::string>();
    if (const std::uint64_t given_up = server.at("given_up"); given_up > 0) {
      text += fmt::format(", but {} writes were never sent or answered", given_up);
    }
    text += '\n';
  }
  return text;
}

std::string replication_text(const Figures& report) {
  const Figures& server = report.at("servers").at("replicated");
  std::string text = fmt::format(
      "added to p99 {} ms; longest hold {} ms; lag p99 {} ms; {} of {} shards mirrored\n",
      number(report, "/added_to_p99_seconds", kMilli, 2),
      number(server, "/longest_hold_seconds", kMilli, 2),
      number(server, "/lag/p99_seconds", kMilli, 0), number(server, "/shards_mirrored", 1, 0),
      number(server, "/shards", 1, 0));
  text += "source threads, us/wake-ups:";
  for (const auto& [name, thread] : server.at("each_write").at("threads").items()) {
    const std::string time = number(thread, "/cpu_seconds", kMicro, 0);
    if (time != "0") text += fmt::format(" {} {}/{}", name, time, number(thread, "/wakeups", 1, 2));
  }
  return text + '\n';
}

}  // namespace

std::string conditions_text(const Figures& method) {
  return fmt::format("{}+{} nodes, files on {}, {}", method.at("hosts").get<int>(),
                     method.at("standby_nodes").get<int>(),
                     method.value("node_disks", method.value("files_on", "")),
                     method.value("placement", ""));
}

std::string row_text(const Figures& report) {
  const Figures& method = report.at("method");
  const Figures& servers = report.at("servers");
  return fmt::format("{} writes/s, {} mix, {}, {} s; {}. Costs are for each write.\n{}{}",
                     number(method, "/writes_per_second", 1, 0), method.value("mix", ""),
                     method.value("during", ""), number(method, "/duration_seconds", 1, 1),
                     conditions_text(method), table(servers),
                     servers.contains("replicated") ? replication_text(report) : "");
}

}  // namespace tidemark::bench
