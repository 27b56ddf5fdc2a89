// An operator at one site. Keeps asking for the status, which the oracle checks, and promotes.
#pragma once

#include <optional>

#include "admin/promotion.h"
#include "simulation/oracle.h"

namespace tidemark::simulation {

class Console {
 public:
  Console(Hosts& hosts, Oracle& oracle, const std::string& site);
  Console(const Console&) = delete;

  // The last status, and when the nodes were asked for it.
  const admin::SiteStatus& status() const { return status_; }
  const admin::Answers& answers() const { return answers_; }
  Nanos asked_at() const { return asked_at_; }
  env::Env env() { return machine_.env(); }  // For running other commands.

  void begin_promotion(bool without_etcd = false);  // Interrupts one that is running.
  void interrupt_promotion() { promotion_.reset(); }
  bool is_promoting() const { return promotion_ != nullptr; }
  const Result<wire::Epoch>& promoted() const { return promoted_; }  // The last one's outcome.

 private:
  void ask();

  Hosts& hosts_;
  Oracle& oracle_;
  sim::Machine& machine_;
  admin::Survey survey_;
  admin::SiteStatus status_;
  admin::Answers answers_;
  Nanos asked_at_{};
  std::unique_ptr<admin::Promotion> promotion_;
  std::uint64_t confirmed_cut_ = 0;
  Result<wire::Epoch> promoted_ = fail("no promotion has ended");
};

}  // namespace tidemark::simulation
