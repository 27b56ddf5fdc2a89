// Why the recovery point is old. It judges by the lag, which is at least as old as the last commit.
#pragma once

#include <optional>
#include <string>

#include "status/site_status.h"

namespace tidemark::status {

inline constexpr Nanos kStallAfter = 5s;

struct Stall {
  Code code{};
  std::string cause;  // A node's name, or "etcd", "link", "version", "backlog" or "unknown".
  std::string text;
  bool stops_commits = true;  // Else they may only be slow.
  bool is_fault = true;       // Else it is only a backlog.
};

struct SiteView {
  const SiteStatus& status;
  const Answers& answers;
};

// `there` is null if the other site was not asked.
std::optional<Stall> find_stall(const config::Config& config, const SiteView& here,
                                const SiteView* there);

}  // namespace tidemark::status
