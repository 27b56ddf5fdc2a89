// An operator at one site. Keeps asking for the status, which the oracle checks, and gives
// commands.
#pragma once

#include <optional>

#include "admin/switchover.h"
#include "simulator/oracle.h"

namespace tidemark::simulator {

class Console {
 public:
  Console(Hosts& hosts, Oracle& oracle, const std::string& site);
  Console(const Console&) = delete;

  // The last status, and when the nodes were asked for it.
  const status::SiteStatus& status() const { return status_; }
  const status::Answers& answers() const { return answers_; }
  Nanos asked_at() const { return asked_at_; }
  env::Env env() { return machine_.env(); }  // For running other commands.

  // Each of these commands interrupts the one before.
  void begin_promotion(bool without_etcd = false, const std::set<std::string>& without_nodes = {},
                       admin::Image image = admin::Image::kCommitted);
  void begin_rejoin();
  void begin_switchover(bool cancels = false);  // To this site.
  void interrupt();
  bool is_busy() const { return promotion_ || rejoin_ || switchover_; }
  const Status& outcome() const { return outcome_; }  // Of the last command.

 private:
  void ask();
  void begin(std::string_view command);
  void finish(Status outcome);

  Hosts& hosts_;
  Oracle& oracle_;
  fake::Machine& machine_;
  std::vector<std::string> surveyed_;  // The config may gain or lose nodes.
  std::optional<status::Survey> survey_;
  status::SiteStatus status_;
  status::Answers answers_;
  Nanos asked_at_{};
  config::Config held_config_;  // As the switchover began.
  std::unique_ptr<admin::Promotion> promotion_;
  std::unique_ptr<status::Survey> rejoin_;
  std::unique_ptr<admin::Switchover> switchover_;
  Status outcome_;
};

}  // namespace tidemark::simulator
