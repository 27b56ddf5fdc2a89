// handover: a host is drained, gets its shards back, and is then lost with its disks. The clients
// find their volumes again by `tidemark exports`, and each pause includes that.
#include <ranges>
#include <thread>

#include "bench/scenario.h"
#include "lab/examiner.h"

namespace tidemark::bench {
namespace {

using enum lab::Site;

constexpr Nanos kPatience = 2min;

class Handovers {
 public:
  Handovers(Rig& rig, const Setup& setup, double rate)
      : rig_(rig),
        setup_(setup),
        rate_(rate),
        examiner_(rig.lab(), setup.load, kPatience),
        hosts_(rig.lab().layout().nodes_of(kEast)) {
    hosts_.resize(setup.lab.racks ? std::max(1, setup.lab.hosts / *setup.lab.racks) : 1);
  }

  Result<Figures> measure() {
    TRY(step("calm", [] { return Status{}; }));
    TRY(step("move", [&] { return move({"move", "--yes"}); }));
    TRY(step("move_home", [&] { return move({"move", "--yes", "--home"}); }));
    TRY(step("loss", [&] { return rig_.lab().wipe(hosts_); }));
    TRY(examiner_.wait_until_caught_up(kWest));
    const auto image = rig_.fail_over(true);
    TRY(image);
    figures_["standby"] = *image;
    return figures_;
  }

 private:
  Status move(std::vector<std::string> verb) const {
    for (const lab::Member& host : hosts_) verb.push_back(host.name);
    TRY(examiner_.order(verb, kEast));
    return {};
  }

  Status step(const std::string& name, const std::function<Status()>& act) {
    auto load = examiner_.under_load(kEast, {{rate_, kUntilEnded}}, [&]() -> Status {
      std::this_thread::sleep_for(setup_.duration);
      TRY(examiner_.wait_until_movable(kEast));
      TRY(act());
      TRY(examiner_.wait_until_serving(kEast));
      std::this_thread::sleep_for(setup_.duration);
      return {};
    });
    TRY(load);
    TRY(examiner_.check(kEast, true));
    Nanos pause{};
    Nanos slowest{};
    std::uint64_t failed = 0;
    for (const auto& [host, times] : load->by_host) {
      if (std::ranges::count(hosts_, host, &lab::Member::name) > 0) {
        pause = std::max(pause, load->outages[host].longest);
      } else {
        slowest = std::max(slowest, times.max);
        failed += load->outages[host].failed_writes;
      }
    }
    figures_[name] = {{"unwritable_seconds", to_seconds(pause)},
                      {"other_hosts_slowest_write_seconds", to_seconds(slowest)},
                      {"other_hosts_failed_writes", failed},
                      {"greatest_lag_seconds", to_seconds(load->lag[name_of(kWest)].lag.max)}};
    return {};
  }

  Rig& rig_;
  const Setup& setup_;
  double rate_;
  lab::Examiner examiner_;
  lab::Members hosts_;  // The first, or its rack.
  Figures figures_;
};

}  // namespace

void add_handover(CLI::App& bench) {
  const Setup defaults{.lab = {.hosts = 6, .standby_nodes = 2, .volume_size = "256MiB"},
                       .load = {.relocate_interval = 100ms},
                       .duration = 2s,
                       .databases_per_host = 400.0 / 60,
                       .fits_few_cores = true};
  const auto rate = std::make_shared<double>(15'000 * machine_scale());
  CLI::App& command = add_scenario(
      bench, "handover", "A host, or with --racks a rack, is drained, refilled and lost", defaults,
      [rate](Setup setup) {
        setup.lab.settings.insert(setup.lab.settings.begin(), "replication.source_copies=2");
        return Rig::with(setup, [&](Rig& rig) { return Handovers(rig, setup, *rate).measure(); });
      });
  command.add_option("--rate", *rate, "Writes a second")
      ->check(CLI::Range(10.0, 1e6))
      ->capture_default_str();
}

}  // namespace tidemark::bench
