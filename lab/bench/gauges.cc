#include "bench/gauges.h"

#include <algorithm>
#include <numeric>

#include "bench/kernel_counters.h"
#include "workload/system.h"

namespace tidemark::bench {
namespace {

// Protobuf's JSON has 64-bit numbers as strings.
double number(const nlohmann::json& value) {
  return value.is_string() ? std::stod(value.get<std::string>()) : value.get<double>();
}

Usage usage_of(pid_t pid) {
  return {cpu_seconds_of(pid), number_in(fmt::format("/proc/{}/status", pid), "VmHWM:") * kKiB};
}

std::string role_of(const lab::Member& member, lab::Site source) {
  if (!member.is_node()) return "etcd";
  return member.site == source ? "source_nodes" : "standby_nodes";
}

void add_node(Reading& reading, const nlohmann::json& node) {
  for (const auto& shard : node.at("shards")) {
    reading.shards[shard.at("name")] = {number(shard.at("shipped_bytes")),
                                        number(shard.at("wire_bytes"))};
    reading.saved_bytes += number(shard.at("saved_bytes"));
    reading.staged_bytes += number(shard.at("staged_bytes"));
    reading.logged_checksums += number(shard.value("logged_checksums", nlohmann::json(0)));
    if (!shard.value("exposure", "").empty()) ++reading.exposed_shards;
  }
  if (!node.contains("cuts")) return;
  const auto& cuts = node.at("cuts");
  reading.cuts_marked += number(cuts.at("marked"));
  reading.cuts_completed += number(cuts.at("completed"));
  reading.longest_hold_seconds =
      std::max(reading.longest_hold_seconds, number(cuts.at("longest_hold_ns")) / 1e9);
  const auto& holds = cuts.at("holds");
  reading.holds.resize(std::max(reading.holds.size(), holds.size()));
  for (std::size_t i = 0; i < holds.size(); ++i) reading.holds[i] += number(holds[i]);
}

// The upper edge of the bucket in which `share` of the holds is reached.
Figures hold_percentile(const std::vector<double>& holds, double share) {
  double left = share * std::reduce(holds.begin(), holds.end());
  for (std::size_t i = 0; i < holds.size() && left > 0; ++i) {
    left -= holds[i];
    if (left <= 0) return std::ldexp(1e-6, static_cast<int>(i));
  }
  return {};
}

}  // namespace

bool Reading::has_committed(Nanos moment) const {
  return lag_seconds && *lag_seconds < to_seconds(asked_at - moment);
}

double Reading::sum(double ShardReading::* counter) const {
  double total = 0;
  for (const auto& [name, shard] : shards) total += shard.*counter;
  return total;
}

double link_bytes(const lab::Lab& lab) {
  const auto witness = lab.process_of(lab.layout().etcd_of(lab::Site::kWest).front());
  return witness ? number_in(fmt::format("/proc/{}/net/dev", witness->pid()), " wan:") : 0;
}

Result<Reading> take_reading(const lab::Lab& lab, lab::Site site) {
  const Nanos asked_at = workload::boot_time();
  const auto text =
      lab::run(lab.site_command("tidemark", "status", site, {"--json", "--details", "--local"}));
  TRY(text);
  Reading reading{.asked_at = asked_at, .at = workload::boot_time(), .link_bytes = link_bytes(lab)};
  reading.disk_reads = disk_reads(lab.layout(), site);
  const auto status = nlohmann::json::parse(*text);
  reading.state = status.at("state");
  if (const auto& lag = status.at("lag_seconds"); !lag.is_null()) reading.lag_seconds = number(lag);
  if (const auto& left = status.at("backlog_bytes"); !left.is_null()) {
    reading.backlog_bytes = number(left);
  }
  for (const auto& node : status.value("nodes", nlohmann::json())) add_node(reading, node);
  for (const lab::Member& member : lab.layout().active()) {
    if (const auto process = lab.process_of(member)) {
      reading.usage[role_of(member, site)][member.name] = usage_of(process->pid());
    }
  }
  return reading;
}

Figures link_between(const Reading& from, const Reading& to, double link_bytes_per_second) {
  const double seconds = to_seconds(to.at - from.at);
  const double carried = to.link_bytes - from.link_bytes;
  const double data = to.sum(&ShardReading::shipped_bytes) - from.sum(&ShardReading::shipped_bytes);
  return {{"busy_share", ratio(carried, seconds * link_bytes_per_second)},
          {"data_bytes_per_second", ratio(data, seconds)},
          {"carried_per_data_byte", ratio(carried, data)}};
}

Figures disk_reads_between(const Reading& from, const Reading& to) {
  return {{"requests", std::llround(to.disk_reads.requests - from.disk_reads.requests)},
          {"read_bytes", to.disk_reads.bytes - from.disk_reads.bytes}};
}

Figures cuts_between(const Reading& from, const Reading& to) {
  std::vector<double> holds = to.holds;
  for (std::size_t i = 0; i < std::min(holds.size(), from.holds.size()); ++i) {
    holds[i] -= from.holds[i];
  }
  return {{"completed_share",
           ratio(to.cuts_completed - from.cuts_completed, to.cuts_marked - from.cuts_marked)},
          {"replies_held", std::llround(std::reduce(holds.begin(), holds.end()))},
          {"hold_p50_at_most_seconds", hold_percentile(holds, 0.5)},
          {"hold_p99_at_most_seconds", hold_percentile(holds, 0.99)},
          {"longest_hold_seconds", to.longest_hold_seconds}};
}

Figures usage_between(const Reading& from, const Reading& to) {
  const double seconds = to_seconds(to.at - from.at);
  auto earlier = from.usage;
  Figures figures;
  for (const auto& [role, members] : to.usage) {
    double all = 0;
    Usage most;
    for (const auto& [name, usage] : members) {
      const double cpu = usage.cpu_seconds - earlier[role][name].cpu_seconds;
      all += cpu;
      most = {std::max(most.cpu_seconds, cpu),
              std::max(most.peak_memory_bytes, usage.peak_memory_bytes)};
    }
    figures[role] = {{"cores", ratio(all, seconds)},
                     {"cores_of_busiest", ratio(most.cpu_seconds, seconds)},
                     {"memory_of_largest_bytes", most.peak_memory_bytes}};
  }
  return figures;
}

}  // namespace tidemark::bench
