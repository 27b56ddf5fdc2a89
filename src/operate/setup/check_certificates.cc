#include <filesystem>

#include "os/disk.h"
#include "os/tls_context.h"
#include "pki/authority.h"
#include "pki/issue.h"
#include "setup/checks.h"
#include "status/site_status.h"

namespace tidemark::setup {
namespace {

namespace fs = std::filesystem;
using enum Verdict;

constexpr const char* kTopic = "certificates";

void check_key_mode(const fs::path& key, Report& report) {
  std::error_code error;
  const fs::perms mode = fs::status(key, error).permissions();
  if (!error && (mode & (fs::perms::others_all | fs::perms::group_write)) != fs::perms::none) {
    report.add(kFailure, "file modes", "other users can read or change {}: give it mode 600",
               key.string());
  }
}

Status check_holder(const config::Config& config, const std::string& name,
                    const pki::Subject& subject) {
  const bool is_node = config.nodes.contains(name);
  if (subject.group == config.group && subject.name == name &&
      (!is_node || subject.role == pki::Role::kNode)) {
    return {};
  }
  return fail("{}.crt speaks for {} {} of group {}", name, pki::role_name(subject.role),
              subject.name, subject.group);
}

Result<std::chrono::days> life_left(const config::Config& config, const std::string& name) {
  const auto standing = pki::inspect(config.tls_dir, name);
  TRY(standing);
  TRY(check_holder(config, name, standing->subject));
  return standing->life_left;
}

}  // namespace

bool check_certificates(const config::Config& config, const std::string& identity, Report& report) {
  const auto context = os::make_tls_context(config.tls_dir, identity);
  if (!context) {
    report.add(kFailure, kTopic, "{}. On a node's host, give --name with the node's name",
               context.error().message);
    return false;
  }
  bool is_usable = true;
  std::chrono::days shortest = std::chrono::days::max();
  std::vector<std::string> expiring;
  for (const fs::path file : os::Disk().list(config.tls_dir).value_or(std::vector<std::string>{})) {
    const std::string name = file.stem();
    if (file.extension() == ".key" || file == pki::kMarksSecret)
      check_key_mode(config.tls_dir / file, report);
    if (file == "ca.key" && config.nodes.contains(identity)) {
      report.add(kWarning, kTopic, "ca.key is on a node's host: keep it with the operator only");
    }
    if (file.extension() != ".crt" || name == "ca") continue;
    const auto left = life_left(config, name);
    if (!left) {
      report.add(kFailure, kTopic, "{}: {}", left.error().message, status::kRenewalAdvice);
      is_usable &= name != identity;
      continue;
    }
    shortest = std::min(shortest, *left);
    if (*left < status::kExpiryNotice) expiring.push_back(name);
  }
  if (!expiring.empty()) {
    report.add(kWarning, kTopic, "{} will expire, the first within {} days: {}",
               status::name_a_few(expiring), shortest.count() + 1, status::kRenewalAdvice);
  } else if (is_usable) {
    report.add(kOk, kTopic, "good for {} more days", shortest.count());
  }
  return is_usable;
}

}  // namespace tidemark::setup
