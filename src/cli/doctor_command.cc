#include <algorithm>
#include <array>

#include "cli/command.h"
#include "cli/output.h"
#include "config/load.h"
#include "setup/doctor.h"
#include "setup/service.h"

namespace tidemark::cli {
namespace {

Status consult(const Invocation& invocation) {
  static constexpr std::array kLabels{"ok", "WARN", "FAIL"};
  if (invocation.identity != Invocation{}.identity)
    TRY(setup::become_service_user(invocation.config_path));
  auto config = config::load_config(invocation.config_path);
  TRY(config);
  const auto findings = setup::examine(std::move(*config), invocation.identity).findings;
  Json& checks = report()["checks"] = Json::array();
  for (const auto& [verdict, topic, text] : findings) {
    const char* label = kLabels.at(std::to_underlying(verdict));
    checks.push_back({{"verdict", label}, {"topic", topic}, {"text", text}});
    if (!speaks_json()) fmt::print("{:<4}  {:<12}  {}\n", label, topic, text);
  }
  const auto failures =
      std::ranges::count(findings, setup::Verdict::kFailure, &setup::Finding::verdict);
  if (failures == 0) return {};
  return fail("{} of {} checks failed", failures, findings.size());
}

}  // namespace

void add_doctor_command(CLI::App& app) {
  auto invocation = std::make_shared<Invocation>();
  CLI::App& command = add_command(app, "doctor", "Check the set-up, and say what to change",
                                  [invocation] { return consult(*invocation); });
  add_config_option(command, invocation->config_path);
  command
      .add_option("--name", invocation->identity,
                  "The certificate to use. With a node's, this host's disks and buffers are "
                  "checked too")
      ->capture_default_str();
  command.footer("Exits with 1 if a check fails. Warnings alone give 0.");
}

}  // namespace tidemark::cli
