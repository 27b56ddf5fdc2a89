#include "lab/examiner.h"

#include <fmt/chrono.h>

#include <fstream>
#include <future>

#include "lab/disks.h"
#include "workload/lag_watch.h"
#include "workload/report.h"

namespace tidemark::lab {
namespace {
constexpr Nanos kLongestWrite = 1s;  // Faults last up to 3 s, so a write that waits for one shows.
}

Nanos recovery_point(const nlohmann::json& status) {
  const auto sample = workload::parse_lag_sample("", status.dump());
  if (!sample || sample->lag_ns < 0) return {};
  return Nanos(sample->answered_at_boot_ns - sample->lag_ns);
}

bool has_passed(const nlohmann::json& status, Nanos moment) {
  return status.at("promotable") == true && recovery_point(status) > moment;
}

Status check_unharmed(const workload::LoadReport& load) {
  const auto failures = load.errors + load.unanswered + load.unsent + load.disconnects;
  if (failures == 0 && load.service.max < kLongestWrite) return {};
  return fail("writes failed or stalled, though no fault struck their site:\n{}", to_text(load));
}

Examiner::Examiner(const Lab& lab, workload::LoadOptions load, Nanos patience)
    : lab_(lab), load_(std::move(load)), patience_(patience) {
  load_.watch_lag = {name_of(Site::kEast), name_of(Site::kWest)};
}

void Examiner::note(const std::string& line) const {
  const auto now = std::chrono::system_clock::now();
  std::ofstream(lab_.layout().log_of("chaos"), std::ios::app) << fmt::format(
      "{:%T}.{:03} {}\n", fmt::gmtime(now), now.time_since_epoch() / 1ms % 1000, line);
}

Command Examiner::command_for(const std::vector<std::string>& verb, Site site) const {
  Command command = lab_.site_command("tidemark", verb.front(), site);
  command.argv.insert(command.argv.begin() + 2, verb.begin() + 1, verb.end());
  return command;
}

Result<std::string> Examiner::order(const std::vector<std::string>& verb, Site site) const {
  note(fmt::format("tidemark {} --site {}", fmt::join(verb, " "), name_of(site)));
  auto said = run(command_for(verb, site), {}, patience_ + 30s);
  note(said ? *said : said.error().message);
  return said;
}

Result<nlohmann::json> Examiner::report_of(std::vector<std::string> verb, Site site) const {
  verb.emplace_back("--json");
  note(fmt::format("tidemark {} --site {}", fmt::join(verb, " "), name_of(site)));
  Command command = command_for(verb, site);
  command.may_fail = true;
  const auto said = run(command, {}, patience_ + 30s);
  note(said ? *said : said.error().message);
  TRY(said);
  auto report = nlohmann::json::parse(*said, nullptr, false);
  const std::string outcome = report.is_object() ? report.value("outcome", "") : "";
  if (outcome == "done" || outcome == "needs-yes") return report;
  return fail("`tidemark {}` failed: {}", fmt::join(verb, " "), *said);
}

bool Examiner::interrupt(const std::vector<std::string>& verb, Site site, Nanos time) const {
  const Nanos deadline = workload::boot_time() + time;
  const auto said = run(command_for(verb, site), {}, time);
  note(said ? *said : said.error().message);
  return !said && workload::boot_time() >= deadline;
}

Result<workload::LoadReport> Examiner::under_load(Site site,
                                                  const std::vector<workload::Phase>& phases,
                                                  const std::function<Status()>& meanwhile) {
  const auto exports = exports_of(site);
  TRY(exports);
  std::atomic<bool> started;
  std::atomic<bool> over;
  workload::LoadOptions options = load_;
  if (loaded_.empty()) {
    for (const workload::Export& found : *exports) {
      if (!unloaded_.contains(found.volume)) loaded_.insert(found.volume);
    }
  }
  std::ranges::copy_if(*exports, std::back_inserter(options.exports),
                       [&](const auto& found) { return loaded_.contains(found.volume); });
  options.record = record();
  if (exists(record())) options.after = record();
  options.phases = phases;
  options.config_path = lab_.layout().config_file();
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
  acknowledged_ += report->acknowledged;
  if (report->wrong_reads > 0) return fail("a read missed a write:\n{}", to_text(*report));
  return report;
}

Result<workload::Exports> Examiner::exports_of(Site site) const {
  return workload::site_exports(lab_.layout().config_file(), name_of(site));
}

Result<workload::CheckReport> Examiner::check(Site site, bool expect_all) const {
  return judge(exports_of(site), {.expect_all = expect_all});
}

void Examiner::note_disaster() const { copy(record(), record_at_disaster()); }

Status Examiner::check_deposed(Site site) const {
  auto exports = exports_of(site);
  TRY(exports);
  for (workload::Export& one : *exports)
    one.volume = one.volume.substr(0, one.volume.rfind("@stale"));
  TRY(judge(exports, {.record = record_at_disaster(), .expect_all = true}));
  return {};
}

Result<workload::CheckReport> Examiner::check_drill(const std::string& exports) const {
  return judge(workload::parse_exports(exports), {.audit_lag = false});
}

Result<workload::CheckReport> Examiner::judge(const Result<workload::Exports>& exports,
                                              workload::CheckOptions options) const {
  TRY(exports);
  options.exports = *exports;
  if (options.record.empty()) options.record = record();
  options.threads = 2;
  auto report = workload::run_check(options);
  TRY(report);
  note(to_text(*report));
  // No round ends with a host detached or left behind.
  if (report->passed() && report->withheld_databases.empty()) return report;
  return fail("{} and the rest {}", exports->front().uri, to_text(*report));
}

Status Examiner::wait_for(Site site, std::string_view what,
                          const std::function<bool(const nlohmann::json&)>& holds,
                          bool details) const {
  Result<nlohmann::json> status;
  const auto held = poll_until(patience_, 100ms, [&]() -> Result<bool> {
    TRY(status = lab_.status(site, details));
    return holds(*status);
  });
  TRY(held);
  if (*held) return {};
  return fail("after {} s the {} is not {}: {}", patience_ / 1s, name_of(site), what,
              status->dump());
}

Status Examiner::wait_until_serving(Site source) const {
  return wait_for(source, "serving",
                  [](const auto& status) { return status.at("serving") == true; });
}

Status Examiner::wait_until_movable(Site source) const {
  return wait_for(source, "able to hand every shard over", [](const nlohmann::json& status) {
    auto can = [](const nlohmann::json& shard) { return shard.at("can_hand_over") == true; };
    return status.at("serving") == true && std::ranges::all_of(status.at("shards"), can);
  });
}

Status Examiner::wait_until_caught_up(Site standby) const {
  const Nanos now = workload::boot_time();
  TRY(wait_for(standby, "caught up", [&](const auto& status) { return has_passed(status, now); }));
  return wait_until_serving(other(standby));
}

// A site that has no image names no volume, and one that is newer than the committed cut is
// pending.
Status Examiner::wait_until_protected(Site standby) const {
  const Nanos now = workload::boot_time();
  TRY(wait_for(standby, "protecting every volume", [&](const auto& status) {
    return has_passed(status, now) && status.at("unprotected_volumes").empty() &&
           status.at("pending_volumes").empty();
  }));
  return wait_until_serving(other(standby));
}

Status Examiner::wait_for_every_copy(Site standby) const {
  return wait_for(
      standby, "in step on every copy",
      [](const auto& status) {
        return std::ranges::all_of(status.at("nodes"), [](const auto& node) {
          return std::ranges::all_of(
              node.at("shards"), [](const auto& copy) { return copy.at("is_in_step") == true; });
        });
      },
      true);
}

Status Examiner::wait_until_fenced(Site site) const {
  return wait_for(site, "fenced",
                  [](const auto& status) { return status.at("state") == "fenced"; });
}

void Examiner::keep_evidence() const {
  for (const Site site : kSites) std::ignore = order({"status", "--json", "--details"}, site);
  std::ignore = lab_.kill(lab_.layout().active());
  std::ignore = copy_disk(lab_.layout().data_folder(), lab_.layout().dir / "disks");
}

}  // namespace tidemark::lab
