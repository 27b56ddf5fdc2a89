#include "bench/meter.h"

namespace tidemark::bench {
namespace {

void add_threads(MeterReading& reading, pid_t pid) {
  std::error_code gone;
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), gone)) {
    const std::string name = lab::read_file(task.path() / "comm");
    reading.source_threads[task.path().filename()] = {
        name.substr(0, name.find('\n')), number_in(task.path() / "schedstat", "") / 1e9,
        number_in(task.path() / "status", "\nvoluntary_ctxt_switches:")};
  }
}

}  // namespace

MeterReading read_meter(const Metered& what) {
  MeterReading reading{.disk = device_counters(what.disk)};
  for (const pid_t pid : what.sources) {
    reading.source_cpu_seconds += cpu_seconds_of(pid);
    add_threads(reading, pid);
  }
  for (const pid_t pid : what.others) reading.other_cpu_seconds += cpu_seconds_of(pid);
  return reading;
}

Figures costs_between(const MeterReading& from, const MeterReading& to, double writes) {
  auto earlier = from.source_threads;
  std::map<std::string, MeterReading::Thread> by_name;
  double wakeups = 0;
  for (const auto& [id, thread] : to.source_threads) {
    by_name[thread.name].cpu_seconds += thread.cpu_seconds - earlier[id].cpu_seconds;
    by_name[thread.name].wakeups += thread.wakeups - earlier[id].wakeups;
    wakeups += thread.wakeups - earlier[id].wakeups;
  }
  const double source = to.source_cpu_seconds - from.source_cpu_seconds;
  const double others = to.other_cpu_seconds - from.other_cpu_seconds;
  Figures costs{{"source_cpu_seconds", ratio(source, writes)},
                {"all_cpu_seconds", ratio(source + others, writes)},
                {"wakeups", ratio(wakeups, writes)}};
  if (from.disk && to.disk) {
    costs["flushes"] = ratio(to.disk->flushes - from.disk->flushes, writes);
    costs["disk_bytes"] = ratio(to.disk->written_bytes - from.disk->written_bytes, writes);
  }
  for (const auto& [name, thread] : by_name) {
    costs["threads"][name] = {{"cpu_seconds", ratio(thread.cpu_seconds, writes)},
                              {"wakeups", ratio(thread.wakeups, writes)}};
  }
  return costs;
}

}  // namespace tidemark::bench
