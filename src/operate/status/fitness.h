// What the nodes' answers say of a site apart from its shards: certificates, etcd, disks, clients.
#pragma once

#include <chrono>
#include <optional>

#include "status/problem.h"
#include "status/survey.h"

namespace tidemark::status {

inline constexpr std::chrono::days kExpiryNotice{30};
inline constexpr const char* kRenewalAdvice =
    "run `tidemark certs renew`, and copy each bundle's tls out again";

struct Fitness {
  // Why `promote` would fail here even with a whole image. Empty if nothing is known against it.
  std::string obstacle;
  Code obstacle_code{};
  bool is_etcd_the_only_obstacle = false;
  bool has_drill = false;
  std::optional<std::chrono::seconds> certificate_time_left;  // The least, with etcd's.
  std::optional<std::size_t> silent_etcd_members;             // None if no node has asked them.
  std::map<std::string, std::string> exports_in_use;          // The node of each.
  Problems problems;
};

Fitness fitness_of(const std::string& site, const Answers& answers);
// Of the one that a command uses, which no node can judge.
Fitness fitness_of_certificate(const std::string& holder, std::chrono::seconds time_left);
// A line for each node, to end a message with.
std::string list_exports(const std::map<std::string, std::string>& exports_in_use);

}  // namespace tidemark::status
