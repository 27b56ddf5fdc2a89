#include "lab/chaos_round.h"

#include <fmt/chrono.h>

#include <fstream>
#include <future>

#include "lab/disks.h"
#include "workload/check.h"
#include "workload/lag_watch.h"
#include "workload/report.h"

namespace tidemark::lab {
namespace {

using workload::boot_time;

constexpr Nanos kLongestWrite = 1s;  // Faults last up to 3 s, so a write that waits for one shows.

bool any_fault(const Fault&) { return true; }
bool outside_the_east(const Fault& fault) { return !fault.is_in(Site::kEast); }

// The time before which the status promises every acknowledged write.
Nanos recovery_point(const nlohmann::json& status) {
  const auto sample = workload::parse_lag_sample("", status.dump());
  if (!sample || sample->lag_ns < 0) return {};
  return Nanos(sample->answered_at_boot_ns - sample->lag_ns);
}

Status check_unharmed(const workload::LoadReport& load) {
  const auto failures = load.errors + load.unanswered + load.unsent + load.disconnects;
  if (failures == 0 && load.service.max < kLongestWrite) return {};
  return fail("P4: writes failed or stalled, though no fault struck their site:\n{}",
              to_text(load));
}

class Round {
 public:
  Round(const Plan& plan, const Lab& lab, Nanos patience)
      : patience_(patience),
        plan_(plan),
        lab_(lab),
        storm_(lab, [this](const std::string& line) { note(line); }) {}

  Result<Outcome> play() {
    note(plan_.describe());
    TRY(survive_faults());
    TRY(suffer_disaster());
    TRY(fail_over());
    if (outcome_.failed_over) TRY(serve_from(Site::kWest));
    return outcome_;
  }

  // The nodes' own disks go with the lab.
  void keep_evidence() {
    for (const Site site : kSites) {
      const auto status =
          run(lab_.site_command("tidemark", "status", site, {"--json", "--details"}));
      note(status.value_or("no status"));
    }
    std::ignore = lab_.kill(lab_.layout().active());
    std::ignore = copy_disk(lab_.layout().data_folder(), lab_.layout().dir / "disks");
  }

 private:
  Path record() const { return lab_.layout().dir / "record"; }

  void note(const std::string& line) const {
    const auto now = std::chrono::system_clock::now();
    std::ofstream(lab_.layout().log_of("chaos"), std::ios::app) << fmt::format(
        "{:%T}.{:03} {}\n", fmt::gmtime(now), now.time_since_epoch() / 1ms % 1000, line);
  }

  Result<workload::Exports> exports_of(Site site) const {
    return workload::site_exports(lab_.layout().config_file(), name_of(site));
  }

  // The load runs from before `meanwhile` until after it.
  Result<workload::LoadReport> under_load(Site site, const std::vector<workload::Phase>& phases,
                                          const std::function<Status()>& meanwhile) {
    const auto exports = exports_of(site);
    TRY(exports);
    std::atomic<bool> started;
    std::atomic<bool> over;
    workload::LoadOptions options = plan_.load;
    options.exports = *exports;
    options.record = record();
    if (exists(record())) options.after = record();
    options.phases = phases;
    options.config_path = lab_.layout().config_file();
    options.watch_lag = {name_of(Site::kEast), name_of(Site::kWest)};
    options.stop = &over;
    options.on_started = [&] { started = true; };
    options.relocate = [&] { return exports_of(site); };
    auto load = std::async(std::launch::async, workload::run_load, options);
    while (!started && load.wait_for(1ms) != std::future_status::ready) {
    }
    const Status done = started ? without_exceptions(meanwhile) : Status();
    over = true;
    auto report = load.get();
    TRY(done);
    TRY(report);
    note(to_text(*report));
    outcome_.acknowledged += report->acknowledged;
    if (report->wrong_reads > 0) return fail("a read missed a write:\n{}", to_text(*report));
    return report;
  }

  Result<workload::CheckReport> check(Site site, bool expect_all) const {
    const auto exports = exports_of(site);
    TRY(exports);
    auto report = workload::run_check({*exports, record(), expect_all, 2});
    TRY(report);
    note(to_text(*report));
    if (!report->passed()) return fail("the {}'s volumes {}", name_of(site), to_text(*report));
    return report;
  }

  Status wait_for(Site site, std::string_view what,
                  const std::function<bool(const nlohmann::json&)>& holds) const {
    Result<nlohmann::json> status;
    const auto held = poll_until(patience_, 100ms, [&]() -> Result<bool> {
      TRY(status = lab_.status(site));
      return holds(*status);
    });
    TRY(held);
    if (*held) return {};
    return fail("after {} s the {} is not {}: {}", patience_ / 1s, name_of(site), what,
                status->dump());
  }

  Status wait_until_caught_up(Site target) const {
    const Nanos now = boot_time();
    TRY(wait_for(target, "caught up", [&](const auto& status) {
      return status.at("promotable") && recovery_point(status) > now;
    }));
    return wait_for(other(target), "serving",
                    [](const auto& status) { return status.at("serving"); });
  }

  Status survive_faults() {
    const Act& act = plan_.recoverable;
    const auto load = under_load(Site::kEast, act.phases, [&]() -> Status {
      TRY(storm_.rage(act.faults, act.time));
      TRY(storm_.heal(any_fault));
      TRY(lab_.check_running(storm_.unharmed()));
      const Nanos healed = boot_time();
      TRY(wait_until_caught_up(Site::kWest));
      outcome_.recovery = boot_time() - healed;
      return {};
    });
    TRY(load);
    if (act.spares_the_source()) TRY(check_unharmed(*load));
    TRY(check(Site::kEast, true));
    return {};
  }

  Status suffer_disaster() {
    TRY(under_load(Site::kEast, plan_.last.phases, [&]() -> Status {
      TRY(storm_.rage(plan_.last.faults, plan_.last.time));
      TRY(lab_.check_running(storm_.unharmed()));
      note("the east dies");
      for (const Member& node : lab_.layout().nodes_of(Site::kEast)) {
        if (plan_.between_deaths == 0ns) break;
        TRY(lab_.kill({node}));
        std::this_thread::sleep_for(plan_.between_deaths);
      }
      return lab_.kill(*lab_.select({name_of(Site::kEast)}));
    }));
    return {};
  }

  Status promote() const {
    std::vector<std::string> flags{"--yes"};
    const auto lacks_etcd = [](const Fault& fault) {
      return fault.is_in(Site::kWest) && fault.victim == Victim::kEtcd;
    };
    if (storm_.has_open(lacks_etcd)) flags.emplace_back("--without-etcd");
    const auto said = run(lab_.site_command("tidemark", "promote", Site::kWest, flags));
    note(said ? *said : said.error().message);
    TRY(said);
    return {};
  }

  // The first try is amid the west's faults, where the status's word is put to the test.
  Status fail_over() {
    auto status = lab_.status(Site::kWest);
    TRY(status);
    note(status->dump());
    if (!status->at("promotable")) {
      TRY(storm_.heal(outside_the_east));
      const bool lost_a_disk = std::ranges::any_of(plan_.last.faults, [](const Fault& fault) {
        return fault.is_in(Site::kWest) && fault.loses_a_nodes_data();
      });
      const Nanos settled = boot_time() + 3s;
      TRY(wait_for(Site::kWest, "promotable", [&](const auto& now) {
        status = now;
        return now.at("promotable") || (lost_a_disk && boot_time() > settled);
      }));
      if (!status->at("promotable") && !promote()) return {};
    }
    if (const Status promoted = promote(); !promoted) {
      return fail("the status said {}\nbut {}", status->dump(), promoted.error().message);
    }
    const auto report = check(Site::kWest, false);
    TRY(report);
    const workload::Loss& loss = report->loss;
    if (loss.writes > 0 && Nanos(loss.oldest_acknowledged_boot_ns) < recovery_point(*status)) {
      return fail("P3: the status said {}\nbut the image lacks {}", status->dump(), loss.oldest);
    }
    outcome_.failed_over = true;
    outcome_.lag_samples = report->lag_samples;
    outcome_.lost_seconds = loss.seconds;
    return storm_.heal(outside_the_east);
  }

  Status serve_from(Site site) {
    TRY(wait_for(site, "serving", [](const auto& status) { return status.at("serving"); }));
    const auto load = under_load(site, {plan_.last.phases.back()}, [] {
      std::this_thread::sleep_for(300ms);
      return Status();
    });
    TRY(load);
    TRY(check_unharmed(*load));
    TRY(check(site, true));
    return lab_.check_running(*lab_.select({name_of(site)}));
  }

  Nanos patience_;
  const Plan& plan_;
  const Lab& lab_;
  Storm storm_;
  Outcome outcome_;
};

}  // namespace

Result<Outcome> play_round(const Plan& plan, const Path& dir, Nanos patience) {
  const auto lab = Lab::up(dir, plan.lab, 120s);
  TRY(lab);
  Round round(plan, *lab, patience);
  auto outcome = round.play();
  if (!outcome) round.keep_evidence();
  return outcome;
}

}  // namespace tidemark::lab
