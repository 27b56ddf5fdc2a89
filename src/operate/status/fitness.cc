#include "status/fitness.h"

#include "config/quantity.h"
#include "status/grouped.h"
#include "status/problem_code.h"
#include "status/site_status.h"

namespace tidemark::status {
namespace {

using enum Code;
using Names = std::vector<std::string>;

void judge_certificates(const std::map<std::string, std::chrono::seconds>& left, Fitness& fitness) {
  Names expired;
  Names expiring;
  for (const auto& [holder, time] : left) {
    fitness.certificate_time_left = std::min(fitness.certificate_time_left.value_or(time), time);
    if (time < kExpiryNotice) (time <= 0s ? expired : expiring).push_back(holder);
  }
  if (!expired.empty()) {
    fitness.obstacle = fmt::format("the certificate of {} has expired", name_a_few(expired));
    fitness.obstacle_code = kCertificateExpiry;
    fitness.problems.push_back({kCertificateExpiry, fitness.obstacle + ": " + kRenewalAdvice});
  } else if (!expiring.empty()) {
    fitness.problems.push_back(
        {kCertificateExpiry,
         fmt::format("{}: certificates expire, the first in {}: {}", name_a_few(expiring),
                     config::format_duration(*fitness.certificate_time_left), kRenewalAdvice)});
  }
}

// Its holder is already counted as silent, so what that bars is judged there.
void add_refused_certificates(const std::map<std::string, std::chrono::seconds>& left,
                              Fitness& fitness) {
  Fitness refused{.certificate_time_left = fitness.certificate_time_left};
  judge_certificates(left, refused);
  fitness.certificate_time_left = refused.certificate_time_left;
  fitness.problems.insert(fitness.problems.end(), refused.problems.begin(), refused.problems.end());
}

// A node that is cut off finds fault with a sound etcd, so the most favourable account counts.
const admin::proto::Fitness::Etcd* best_account_of_etcd(const Answers& answers) {
  auto faults = [](const admin::proto::Fitness::Etcd& etcd) {
    return std::pair(!etcd.obstacle().empty(), etcd.silent_members_size());
  };
  const admin::proto::Fitness::Etcd* best = nullptr;
  for (const auto& [node, answer] : answers.nodes) {
    if (!answer.fitness().has_etcd()) continue;
    const admin::proto::Fitness::Etcd& etcd = answer.fitness().etcd();
    if (best == nullptr || faults(etcd) < faults(*best)) best = &etcd;
  }
  return best;
}

void judge_etcd(const std::string& name, const admin::proto::Fitness::Etcd& etcd,
                Fitness& fitness) {
  const Names silent(etcd.silent_members().begin(), etcd.silent_members().end());
  fitness.silent_etcd_members = silent.size();
  if (!silent.empty()) {
    fitness.problems.push_back({kEtcdDegraded, name + ": no answer from " + name_a_few(silent)});
  }
  if (etcd.obstacle().empty()) return;
  fitness.problems.insert(fitness.problems.begin(), {kEtcdDown, name + " " + etcd.obstacle()});
  fitness.is_etcd_the_only_obstacle = fitness.obstacle.empty();
  if (!fitness.is_etcd_the_only_obstacle) return;
  fitness.obstacle = name + " takes no writes";
  fitness.obstacle_code = kEtcdDown;
}

}  // namespace

Fitness fitness_of(const std::string& site, const Answers& answers) {
  Fitness fitness;
  std::map<std::string, std::chrono::seconds> certificates;
  Grouped config_problems;
  Names full;
  for (const auto& [node, answer] : answers.nodes) {
    const admin::proto::Fitness& own = answer.fitness();
    for (const auto& [name, count] : own.clients()) fitness.exports_in_use[name] = node;
    config_problems.add(node, {kConfigNotApplied, own.config_problem()});
    if (!own.certificate_problem().empty()) {
      fitness.problems.push_back(
          {kCertificateUnusable,
           fmt::format("{}: goes on with its last good certificate, and could not start again: {}",
                       node, own.certificate_problem())});
    }
    fitness.has_drill |= own.has_drill();
    const std::uint64_t lacking = own.lacks_to_go_back_bytes();
    if (lacking != 0) {
      fitness.problems.push_back(
          {kDiskFull, fmt::format("{}: has no room to go back to an earlier cut: free {}", node,
                                  config::format_size(lacking))});
    }
    const bool must_go_back = !answers.highest.members().partings().empty();
    if (own.has_no_room_to_promote() || (lacking != 0 && must_go_back)) full.push_back(node);
    if (own.has_certificate_seconds_left()) {
      certificates[node] = std::chrono::seconds(own.certificate_seconds_left());
    }
  }
  if (!full.empty()) {
    fitness.obstacle = fmt::format("the disk of {} has no room for a promotion", name_a_few(full));
    fitness.obstacle_code = kDiskFull;
    fitness.problems.push_back({kDiskFull, fitness.obstacle + ": free space there"});
  }
  const std::string etcd_name = "the etcd of " + site;
  const admin::proto::Fitness::Etcd* etcd = best_account_of_etcd(answers);
  std::map<std::string, std::chrono::seconds> refused;
  for (const auto& [node, reason] : answers.silent) {
    if (reason.contains("refused: certificate has expired")) refused[node] = 0s;
  }
  if (etcd != nullptr && etcd->has_certificate_seconds_left()) {
    const std::chrono::seconds left(etcd->certificate_seconds_left());
    (left <= 0s && etcd->silent_members_size() > 0 ? refused : certificates)[etcd_name] = left;
  }
  judge_certificates(certificates, fitness);
  add_refused_certificates(refused, fitness);
  if (etcd != nullptr) judge_etcd(etcd_name, *etcd, fitness);
  config_problems.append_to(fitness.problems);
  return fitness;
}

Fitness fitness_of_certificate(const std::string& holder, std::chrono::seconds time_left) {
  Fitness fitness;
  judge_certificates({{holder, time_left}}, fitness);
  return fitness;
}

std::string list_exports(const std::map<std::string, std::string>& exports_in_use) {
  std::map<std::string, std::string> on_node;
  for (const auto& [name, node] : exports_in_use) on_node[node] += " " + name;
  std::string text;
  for (const auto& [node, names] : on_node) text += fmt::format("\n  {}:{}", node, names);
  return text;
}

}  // namespace tidemark::status
