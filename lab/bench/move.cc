// move: a database with a full volume gets a new host, and then a new copy at the standby, while
// the other databases are timed.
#include <thread>

#include "bench/full_volume.h"
#include "bench/scenario.h"
#include "config/quantity.h"
#include "lab/examiner.h"
#include "workload/system.h"

namespace tidemark::bench {
namespace {

using enum lab::Site;

constexpr Nanos kPatience = 10min;
constexpr const char* kFullVolume = "db000.data";
constexpr const char* kItsHome = "east-0";

class Moves {
 public:
  Moves(Rig& rig, const Setup& setup, double rate, std::uint64_t full_bytes)
      : rig_(rig),
        setup_(setup),
        rate_(rate),
        examiner_(rig.lab(), setup.load, kPatience),
        full_(full_bytes) {
    examiner_.never_load(kFullVolume);
  }

  Result<Figures> measure() {
    TRY(fill());
    TRY(step("calm", [&] {
      std::this_thread::sleep_for(setup_.duration);
      return Status{};
    }));
    TRY(step("source", [&] { return move_to("east-2", kEast); }));
    TRY(step("standby", [&] { return move_to("west-2", kWest); }));
    TRY(examiner_.wait_until_caught_up(kWest));
    const auto image = rig_.fail_over(true);
    TRY(image);
    figures_["image"] = *image;
    const auto uri = full_uri(kWest);
    TRY(uri);
    TRY(full_.check_all(*uri));
    return figures_;
  }

 private:
  Result<std::string> full_uri(lab::Site site) const {
    const auto exports = examiner_.exports_of(site);
    TRY(exports);
    const auto found = std::ranges::find(*exports, kFullVolume, &workload::Export::volume);
    if (found == exports->end()) return fail("the lab has no volume {}", kFullVolume);
    return found->uri;
  }

  Status fill() {
    const auto uri = full_uri(kEast);
    TRY(uri);
    TRY(full_.overwrite(*uri, full_.bytes() / FullVolume::kPageBytes));
    TRY(examiner_.wait_until_caught_up(kWest));
    TRY(examiner_.wait_for_every_copy(kWest));
    return examiner_.wait_until_movable(kEast);
  }

  Status move_to(const std::string& node, lab::Site site) const {
    TRY(examiner_.order({"move", "db000", "--to", node, "--yes"}, site));
    return examiner_.wait_until_serving(kEast);
  }

  Status step(const std::string& name, const std::function<Status()>& act) {
    const Nanos began = workload::boot_time();
    auto load = examiner_.under_load(kEast, {{rate_, kUntilEnded}}, act);
    TRY(load);
    Figures& figures = figures_[name];
    figures["took_seconds"] = to_seconds(workload::boot_time() - began);
    figures["unwritable_seconds"] = to_seconds(load->outages[kItsHome].longest);
    figures["lag"] = figures_of(load->lag[name_of(kWest)].lag);
    for (const auto& [host, times] : load->by_host) figures["writes"][host] = figures_of(times);
    return {};
  }

  Rig& rig_;
  const Setup& setup_;
  double rate_;
  lab::Examiner examiner_;
  FullVolume full_;
  Figures figures_;
};

}  // namespace

void add_move(CLI::App& bench) {
  const Setup defaults{.lab = {.hosts = 4, .standby_nodes = 3, .volume_size = "8GiB"},
                       .load = {.relocate_interval = 100ms},
                       .duration = 30s,
                       .databases_per_host = 1,
                       .fits_few_cores = true};
  const auto rate = std::make_shared<double>(5'000 * machine_scale());
  CLI::App& command = add_scenario(
      bench, "move", "A full volume is moved in each site, beside other databases", defaults,
      [rate](Setup setup) -> Result<Figures> {
        const auto bytes = config::parse_size(setup.lab.volume_size);
        TRY(bytes);
        setup.lab.settings.insert(setup.lab.settings.begin(), "replication.source_copies=2");
        return Rig::with(setup,
                         [&](Rig& rig) { return Moves(rig, setup, *rate, *bytes).measure(); });
      });
  command.add_option("--rate", *rate, "Writes a second")
      ->check(CLI::Range(10.0, 1e6))
      ->capture_default_str();
}

}  // namespace tidemark::bench
