// Loads a lab, waits for it and checks its images, all against one record of every write.
// Each step is noted in logs/chaos.log. An error names the promise that was broken.
#pragma once

#include <set>

#include "lab/lab.h"
#include "workload/check.h"
#include "workload/load.h"

namespace tidemark::lab {

// The time before which a status promises every acknowledged write.
Nanos recovery_point(const nlohmann::json& status);
bool has_passed(const nlohmann::json& status, Nanos moment);  // And can be promoted.
// For a load during which no fault struck its site.
Status check_unharmed(const workload::LoadReport& load);

class Examiner {
 public:
  // `load` gives the shape of every load. `patience` bounds every wait.
  Examiner(const Lab& lab, workload::LoadOptions load, Nanos patience);

  void note(const std::string& line) const;  // Thread-safe.
  // Runs `tidemark VERB` on a site, and gives what it printed.
  Result<std::string> order(const std::vector<std::string>& verb, Site site) const;
  // The same with --json. A plan that needs --yes is no failure.
  Result<nlohmann::json> report_of(std::vector<std::string> verb, Site site) const;
  // Kills it after `time`. Gives whether it was still running.
  bool interrupt(const std::vector<std::string>& verb, Site site, Nanos time) const;

  // For loads whose writes will be given up on purpose, whatever lag was reported.
  void stop_watching_lag() { load_.watch_lag.clear(); }
  void never_load(const std::string& volume) { unloaded_.insert(volume); }
  // The load runs from before `meanwhile` until after it, on the volumes that the first load found.
  Result<workload::LoadReport> under_load(Site site, const std::vector<workload::Phase>& phases,
                                          const std::function<Status()>& meanwhile);
  std::uint64_t acknowledged() const { return acknowledged_; }

  Result<workload::CheckReport> check(Site site, bool expect_all) const;
  // A deposed site's last image must hold all that was acknowledged before note_disaster().
  void note_disaster() const;
  Status check_deposed(Site site) const;
  // `exports` are as `drill start` printed them.
  Result<workload::CheckReport> check_drill(const std::string& exports) const;
  Result<workload::Exports> exports_of(Site site) const;

  Status wait_for(Site site, std::string_view what,
                  const std::function<bool(const nlohmann::json&)>& holds,
                  bool details = false) const;
  Status wait_until_serving(Site source) const;
  Status wait_until_movable(Site source) const;  // Every shard could be handed over now.
  Status wait_until_caught_up(Site standby) const;
  Status wait_until_protected(Site standby) const;  // Caught up, with every volume.
  Status wait_for_every_copy(Site standby) const;
  Status wait_until_fenced(Site site) const;

  // Notes both sites' status, ends every member and copies the disks, which go with the lab.
  void keep_evidence() const;

 private:
  Command command_for(const std::vector<std::string>& verb, Site site) const;
  Result<workload::CheckReport> judge(const Result<workload::Exports>& exports,
                                      workload::CheckOptions options) const;
  Path record() const { return lab_.layout().dir / "record"; }
  Path record_at_disaster() const { return lab_.layout().dir / "record-at-disaster"; }

  const Lab& lab_;
  workload::LoadOptions load_;
  Nanos patience_;
  std::set<std::string> loaded_;
  std::set<std::string> unloaded_;
  std::uint64_t acknowledged_ = 0;
};

}  // namespace tidemark::lab
