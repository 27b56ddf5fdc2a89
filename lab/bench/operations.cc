// operations: the daily work and the return trip, one after the other in one lab. Each command is
// killed once and run again, under load where there is a source, and each image is checked.
#include <fmt/chrono.h>

#include <fstream>

#include "bench/handover_probe.h"
#include "bench/scenario.h"
#include "lab/examiner.h"
#include "lab/fingerprint.h"
#include "lab/group_files.h"
#include "lab/scratch.h"
#include "lab/stamp.h"

namespace tidemark::bench {
namespace {

using lab::Site;
using workload::boot_time;
using enum Site;
using Verb = std::vector<std::string>;

constexpr Nanos kPatience = 5min;
constexpr std::uint64_t kNewVolumeSize = 4 * kMiB;
const std::string kShard = "mbx000";

struct Plan {
  double rate = 5000 * machine_scale();
  std::vector<std::string> skipped;
};

class Operations {
 public:
  Operations(Rig& rig, const Setup& setup, const Plan& plan)
      : rig_(rig),
        lab_(rig.lab()),
        setup_(setup),
        plan_(plan),
        examiner_(lab_, setup.load, kPatience) {}

  using Step = Status (Operations::*)();
  static const std::vector<std::pair<std::string, Step>>& steps() {
    static const std::vector<std::pair<std::string, Step>> kSteps{
        {"calm", &Operations::stay_calm},     {"drill", &Operations::drill},
        {"verify", &Operations::repair},      {"volume", &Operations::change_a_volume},
        {"host", &Operations::change_a_host}, {"switchover", &Operations::switch_over},
        {"failback", &Operations::fail_back}, {"past", &Operations::go_back}};
    return kSteps;
  }

  Result<Figures> measure() {
    Figures all;
    for (const auto& [name, step] : steps()) {
      if (std::ranges::count(plan_.skipped, name) > 0) continue;
      if (lab::is_interrupted()) return fail("interrupted");
      figures_ = {};
      TRY((this->*step)());
      double load_average = 0;
      getloadavg(&load_average, 1);
      figures_["load_average"] = load_average;
      examiner_.note(figures_.dump());
      all[name] = figures_;
    }
    const auto image = check_image(*examiner_.exports_of(source_), rig_.record(), false);
    TRY(image);
    all["image"] = *image;
    return all;
  }

 private:
  Site standby() const { return other(source_); }
  Status linger() const {
    std::this_thread::sleep_for(setup_.duration);
    return {};
  }

  Status timed(const std::string& name, const std::function<Status()>& work) {
    const Nanos began = boot_time();
    TRY(work());
    figures_[name + "_seconds"] = to_seconds(boot_time() - began);
    return {};
  }

  Result<std::string> timed(const std::string& name, const Verb& verb, Site site) {
    Result<std::string> said;
    TRY(timed(name, [&]() -> Status {
      TRY(said = examiner_.order(verb, site));
      return {};
    }));
    return said;
  }

  Nanos half_of(const std::string& timed) const {
    return 1ms * std::llround(figures_.at(timed + "_seconds").get<double>() * 500);
  }

  void interrupt(const Verb& verb, Site site, Nanos time) {
    figures_["interrupted"][verb.front()] = examiner_.interrupt(verb, site, time);
  }

  Result<workload::LoadReport> under_load(const std::function<Status()>& meanwhile) {
    return examiner_.under_load(source_, {{plan_.rate, 24h}}, meanwhile);
  }

  // No write may fail or be lost.
  Status serving(const std::function<Status()>& meanwhile) {
    auto load = under_load(meanwhile);
    TRY(load);
    TRY(check_answers(*load));
    if (load->unanswered + load->disconnects > 0) return fail("a client lost its connection");
    figures_["writes_per_second"] = std::llround(load->writes_per_second);
    figures_["write"] = figures_of(load->service);
    figures_["lag"] = figures_of(load->lag[name_of(standby())].lag);
    TRY(examiner_.check(source_, true));
    return {};
  }

  Status stay_calm() {
    return serving([&] { return linger(); });
  }

  Status drill() {
    Result<std::string> exports;
    TRY(serving([&]() -> Status {
      TRY(exports = timed("ready", {"drill", "start"}, standby()));
      return linger();
    }));
    TRY(examiner_.check_drill(*exports));
    TRY(timed("stop", {"drill", "stop"}, standby()));
    TRY(under_load([&]() -> Status {
      interrupt({"drill", "start"}, standby(), half_of("ready"));
      TRY(exports = examiner_.order({"drill", "start"}, standby()));
      return {};
    }));
    TRY(examiner_.check_drill(*exports));
    TRY(examiner_.order({"drill", "stop"}, standby()));
    return {};
  }

  Status repair() {
    const auto node = lab_.layout().nodes_of(standby()).front();
    const lab::Path folder = lab_.layout().data_of(node) / "shards" / kShard;
    TRY(lab_.stop({node}));
    // The load never gets that far. The file is vouched for, or its checksums would decide.
    std::fstream(folder / "volumes" / "db000.log").seekp(-1000, std::ios::end).put(4);
    std::ofstream(folder / "trust-volume-db000.log").close();
    TRY(lab_.start({node}));
    TRY(examiner_.wait_until_protected(standby()));
    const Verb verb{"verify", "--repair", "--yes", "--json"};
    return serving([&]() -> Status {
      interrupt({"verify", "--rate", "100kB/s"}, standby(), 3s);
      const auto said = timed("repair", verb, standby());
      TRY(said);
      const auto report = nlohmann::json::parse(*said);
      if (report.at("differing_ranges") != 1 || report.at("repaired_bytes") != 512) {
        return fail("one bit was flipped, and verify said:\n{}", *said);
      }
      TRY(timed("again", {"verify"}, standby()));
      // The source may have met the difference first. A switchover waits until that is settled.
      for (const auto& host : lab_.layout().nodes_of(source_)) {
        std::filesystem::remove_all(lab_.layout().data_of(host) / "shards" / kShard / "disputed");
      }
      return {};
    });
  }

  Status reload(const std::string& name) {
    TRY(timed(name, {"reload", "--yes"}, source_));
    return {};
  }

  // Stamps the volume's new part, and looks for all its stamps in a drill.
  Status fill(const std::string& volume, std::uint64_t size) {
    TRY(lab::stamp(examiner_.exports_of(source_), volume, size - kNewVolumeSize, kNewVolumeSize));
    TRY(examiner_.wait_until_protected(standby()));
    const auto exports = examiner_.order({"drill", "start"}, standby());
    TRY(exports);
    TRY(lab::check_stamps(workload::parse_exports(*exports), volume, size));
    TRY(examiner_.order({"drill", "stop"}, standby()));
    return {};
  }

  Status change_a_volume() {
    const std::string volume = "new.data";
    return serving([&]() -> Status {
      TRY(lab::set_volume(lab_.layout(), kShard, volume, kNewVolumeSize));
      TRY(reload("add"));
      TRY(fill(volume, kNewVolumeSize));
      TRY(lab::set_volume(lab_.layout(), kShard, volume, 2 * kNewVolumeSize));
      interrupt({"reload"}, source_, half_of("add"));
      TRY(reload("grow"));
      TRY(fill(volume, 2 * kNewVolumeSize));
      TRY(lab::remove_volume(lab_.layout(), kShard, volume));
      TRY(reload("remove"));
      return examiner_.wait_until_protected(standby());
    });
  }

  Status change_a_host() {
    const auto larger = lab_.with_another_host();
    TRY(larger);
    const lab::Member host = larger->layout().nodes_of(kEast).back();
    const std::string shard = "guest", volume = "guest.data";
    return serving([&]() -> Status {
      TRY(lab::add_host(lab_.layout(), host, shard, volume, kNewVolumeSize));
      TRY(reload("add"));
      TRY(larger->start({host}));
      TRY(examiner_.wait_until_protected(standby()));
      TRY(fill(volume, kNewVolumeSize));
      TRY(larger->stop({host}));
      TRY(lab::remove_host(lab_.layout(), host, shard));
      interrupt({"reload", "--yes"}, source_, half_of("add"));
      TRY(reload("remove"));
      return examiner_.wait_until_protected(standby());
    });
  }

  Status swap_roles(const std::function<Status()>& command) {
    TRY(under_load([&]() -> Status {
      TRY(linger());
      return command();
    }));
    source_ = standby();
    TRY(examiner_.check(source_, true));
    return examiner_.wait_until_caught_up(standby());
  }

  Status time_a_switchover() {
    const auto from = examiner_.exports_of(source_);
    TRY(from);
    HandoverProbe probe(*from, [this, to = standby()] { return examiner_.exports_of(to); });
    const std::string name = "to_" + name_of(standby());
    TRY(timed(name, {"switchover", "--yes"}, standby()));
    const auto gap = probe.finish();
    TRY(gap);
    figures_[name + "_unwritable_seconds"] = to_seconds(*gap);
    return {};
  }

  Status switch_over() {
    for (int turn = 0; turn < 2; ++turn) TRY(swap_roles([&] { return time_a_switchover(); }));
    return swap_roles([&]() -> Status {
      interrupt({"switchover", "--yes"}, standby(), half_of("to_west"));
      TRY(examiner_.order({"switchover", "--yes"}, standby()));
      return {};
    });
  }

  Status salvage(lab::Fingerprint promoted) {
    const lab::Path folder = lab_.layout().dir / "salvage";
    const Verb verb{"salvage", "--out", folder};
    TRY(examiner_.wait_until_fenced(standby()));
    interrupt(verb, standby(), 500ms);
    TRY(timed("salvage", verb, standby()));
    const auto bytes =
        lab::check_salvage(folder, std::move(promoted), examiner_.exports_of(standby()));
    TRY(bytes);
    figures_["salvaged_bytes"] = *bytes;
    remove_all(folder);
    return {};
  }

  Status rejoin() {
    return timed("rejoin", [&]() -> Status {
      interrupt({"rejoin", "--yes"}, standby(), 500ms);
      TRY(examiner_.order({"rejoin", "--yes"}, standby()));
      return examiner_.wait_until_caught_up(standby());
    });
  }

  // The west is the site that rejoins, since that is where the link is measured.
  Status fail_back() {
    if (source_ == kEast) TRY(swap_roles([&] { return time_a_switchover(); }));
    const lab::Members west = *lab_.select({name_of(kWest)});
    TRY(rig_.set_link_up(false));
    const auto lost = under_load([&] { return linger(); });
    TRY(lost);
    TRY(lab_.kill(west));
    source_ = kEast;
    TRY(timed("promotion", {"promote", "--yes"}, kEast));
    auto promoted = lab::take_fingerprint(examiner_.exports_of(kEast));
    TRY(promoted);
    const auto since = under_load([&] { return linger(); });
    TRY(since);
    TRY(rig_.set_link_up(true));
    TRY(lab_.start(west));
    figures_["lost_bytes"] = lost->bytes;
    TRY(salvage(std::move(*promoted)));

    const double before = link_bytes(lab_);
    const auto meanwhile = under_load([&] { return rejoin(); });
    TRY(meanwhile);
    TRY(examiner_.wait_until_caught_up(kWest));
    const double carried = link_bytes(lab_) - before;
    const auto changed = static_cast<double>(lost->bytes + since->bytes + meanwhile->bytes);
    figures_["changed_bytes"] = changed;
    figures_["carried_per_changed_byte"] = ratio(carried, changed);
    TRY(examiner_.order({"verify"}, kWest));
    return {};
  }

  // The image must lack what was written after `moment`, and little that was written before.
  Status judge_past(const std::string& name, const Result<workload::CheckReport>& image,
                    Nanos moment) {
    TRY(image);
    const Nanos early = moment - Nanos(image->loss.oldest_acknowledged_boot_ns);
    if (image->loss.writes == 0 || early < -100ms) return fail("the {} did not go back", name);
    figures_[name + "_before_the_time_seconds"] = to_seconds(early);
    return {};
  }

  Status go_back() {
    examiner_.stop_watching_lag();
    Nanos moment{};
    std::string time;
    Result<std::string> exports;
    TRY(under_load([&]() -> Status {
      TRY(linger());
      const auto now = std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now());
      std::this_thread::sleep_until(now);
      moment = boot_time();
      time = fmt::format("{:%FT%TZ}", fmt::gmtime(now));
      TRY(linger());
      TRY(exports = timed("drill_ready", {"drill", "start", "--at", time}, standby()));
      return {};
    }));
    TRY(judge_past("drill", examiner_.check_drill(*exports), moment));
    const Verb verb{"promote", "--yes", "--at", time};
    source_ = standby();
    TRY(timed("promotion", [&]() -> Status {
      interrupt(verb, source_, 500ms);
      TRY(examiner_.order(verb, source_));
      return {};
    }));
    TRY(judge_past("promotion", examiner_.check(source_, false), moment));
    auto promoted = lab::take_fingerprint(examiner_.exports_of(source_));
    TRY(promoted);
    TRY(salvage(std::move(*promoted)));
    TRY(serving([&] { return rejoin(); }));
    TRY(examiner_.order({"verify"}, standby()));
    return {};
  }

  Rig& rig_;
  const lab::Lab& lab_;
  const Setup& setup_;
  const Plan& plan_;
  lab::Examiner examiner_;
  Site source_ = kEast;
  Figures figures_;  // Of the step that is running.
};

}  // namespace

void add_operations(CLI::App& bench) {
  Setup defaults = full_size(4s);
  defaults.lab.journal_size = "16MiB";
  defaults.lab.settings = {"history.window=5min", "history.interval=1s"};
  defaults.load = {
      .content = workload::Content::kEncrypted, .overwrite = false, .lag_interval = 100ms};
  const auto plan = std::make_shared<Plan>();
  CLI::App& command = add_scenario(
      bench, "operations", "Drills, verify, reloads, switchovers, a failback and the past",
      defaults, [plan](const Setup& setup) {
        return Rig::with(setup, [&](Rig& rig) { return Operations(rig, setup, *plan).measure(); });
      });
  command.add_option("--rate", plan->rate, "Writes a second")
      ->check(CLI::Range(10.0, 1e6))
      ->capture_default_str();
  command.add_option("--skip", plan->skipped, "A step to leave out; may be repeated")
      ->check(CLI::IsMember(Operations::steps()));
}

}  // namespace tidemark::bench
