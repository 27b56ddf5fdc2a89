// outage: what one host with huge volumes spends on a long outage of scattered writes. They go as
// fast as it takes them, so the journal has no slack, and any stall of the applier shows as a wait.
#include <sys/stat.h>

#include "bench/scatter.h"
#include "bench/scenario.h"
#include "lab/scratch.h"
#include "workload/system.h"

namespace tidemark::bench {
namespace {

using lab::Site;
using workload::boot_time;

constexpr Nanos kDrainLimit = 1h;
constexpr std::uint64_t kBatchesPerLook = 20;
constexpr std::uint64_t kSteps = 10;

struct Plan {
  std::uint64_t writes = 5'000'000;
  bool drain = true;
};

// The most that a node's folder has held.
class DiskPeaks {
 public:
  void look(const lab::Path& folder) {
    std::map<std::string, std::uint64_t> now;
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(folder, error), end; entry != end;
         entry.increment(error)) {
      struct stat file{};
      if (::stat(entry->path().c_str(), &file) != 0 || !S_ISREG(file.st_mode)) continue;
      ++now["files"];
      now[kind_of(entry->path()) + "_bytes"] += static_cast<std::uint64_t>(file.st_blocks) * 512;
    }
    for (const auto& [name, value] : now) peaks_[name] = std::max(peaks_[name], value);
  }
  Figures figures() const { return peaks_; }

 private:
  static std::string kind_of(const lab::Path& file) {
    if (file.parent_path().filename() == "volumes") return "volumes";
    if (file.stem() == "changes") return "change_log";
    return file.stem() == "journal" || file.stem() == "saves" ? file.stem().string() : "other";
  }

  std::map<std::string, std::uint64_t> peaks_;
};

class Outage {
 public:
  Outage(Rig& rig, const Plan& plan) : rig_(rig), plan_(plan) {}

  Result<Figures> measure() {
    auto scatter = connect();
    TRY(scatter);
    TRY(scatter->prepare());
    TRY(wait_until_drained());
    TRY(rig_.set_link_up(false));
    TRY(write(*scatter));
    if (plan_.drain) TRY(drain_and_fail_over());
    const Site site = plan_.drain ? Site::kWest : Site::kEast;
    scatter = connect();
    TRY(scatter);
    const auto blocks = scatter->verify();
    TRY(blocks);
    figures_["image"] = {{"site", name_of(site)}, {"verdict", "passed"}, {"blocks", *blocks}};
    return figures_;
  }

 private:
  Result<Scatter> connect() const {
    const auto exports = rig_.exports();
    TRY(exports);
    return Scatter::connect(*exports, plan_.writes);
  }

  Status write(Scatter& scatter) {
    const lab::Layout& layout = rig_.lab().layout();
    const lab::Path folder = layout.data_of(layout.nodes_of(Site::kEast).front());
    const auto before = rig_.read();
    TRY(before);
    DiskPeaks disk;
    Figures steps;
    Nanos longest{};
    std::uint64_t long_waits = 0;
    for (std::uint64_t done = 0; done < plan_.writes; done += Scatter::kBatchWrites) {
      if (lab::is_interrupted()) return fail("interrupted");
      const Nanos sent_at = boot_time();
      TRY(scatter.write_batch(done));
      const Nanos took = boot_time() - sent_at;
      longest = std::max(longest, took);
      long_waits += took > 1s ? 1 : 0;
      if (done / Scatter::kBatchWrites % kBatchesPerLook == 0) disk.look(folder);
      steps[fmt::format("{}%_seconds", (done * kSteps / plan_.writes + 1) * 100 / kSteps)] =
          to_seconds(sent_at + took - before->at);
    }
    const auto after = rig_.read();
    TRY(after);
    figures_["outage"] = {{"writes", plan_.writes},
                          {"with_data_share", ratio(1, Scatter::kWritesPerData)},
                          {"took_seconds", to_seconds(after->asked_at - before->at)},
                          {"longest_write_seconds", to_seconds(longest)},
                          {"waits_over_a_second", long_waits},
                          {"backlog_bytes", after->backlog_bytes},
                          {"node", usage_between(*before, *after)["source_nodes"]},
                          {"most_on_disk", disk.figures()},
                          {"progress", steps}};
    return {};
  }

  Result<Reading> wait_until_drained() {
    const Nanos ended = boot_time();
    return rig_.wait_until(kDrainLimit,
                           [&](const Reading& reading) { return reading.has_committed(ended); });
  }

  Status drain_and_fail_over() {
    const auto before = rig_.read();
    TRY(before);
    TRY(rig_.set_link_up(true));
    const auto after = wait_until_drained();
    TRY(after);
    figures_["drain"] = {{"took_seconds", to_seconds(after->at - before->at)},
                         {"usage", usage_between(*before, *after)}};
    TRY(rig_.promote());
    return {};
  }

  Rig& rig_;
  const Plan& plan_;
  Figures figures_;
};

}  // namespace

void add_outage(CLI::App& bench) {
  const auto plan = std::make_shared<Plan>();
  // With so little data, this journal holds about as many writes as the default one does of pages.
  const Setup defaults{.lab = {.hosts = 1, .volume_size = "16383GiB", .journal_size = "8MiB"},
                       .load = {.content = workload::Content::kEncrypted,
                                .durability = workload::Durability::kPlain,
                                .overwrite = false},
                       .databases_per_host = 7};
  CLI::App& command = add_scenario(
      bench, "outage", "One host's memory, disk and stalls in a long outage of scattered writes",
      defaults, [plan](const Setup& setup) {
        return Rig::with(setup, [&](Rig& rig) { return Outage(rig, *plan).measure(); });
      });
  command.add_option("--writes", plan->writes, "Of 4 KiB each; 99 in 100 write zeroes")
      ->check(CLI::Range(1.0, 1e10))
      ->capture_default_str();
  command.add_flag("!--no-drain", plan->drain, "Leave the link down, and check the source's image");
}

}  // namespace tidemark::bench
