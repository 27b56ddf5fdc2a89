#include <algorithm>
#include <array>

#include "cli/command.h"
#include "cli/errand.h"
#include "cli/output.h"
#include "cli/reader.h"
#include "config/change.h"
#include "group/roster_book.h"
#include "os/disk.h"
#include "setup/doctor.h"
#include "setup/service.h"

namespace tidemark::cli {
namespace {

// From the nodes of either site, a node's own first, or else from that node's disk.
Result<config::Document> find_group_config(const Invocation& invocation,
                                           const config::Document& file) {
  auto parse = [&](const std::string& text) {
    return config::parse_document(text, invocation.config_path);
  };
  const auto node = file.config.nodes.find(invocation.identity);
  const bool is_node = node != file.config.nodes.end();
  const std::string first = is_node ? node->second.site : file.config.first_source;
  for (const std::string& site : {first, file.config.other_site(first)}) {
    const auto session = open_beside_node(file.config, site, invocation.identity);
    if (!session) break;  // The check of certificates says why.
    TRY((*session)->take_group_config(file, invocation.config_path, kReadersGrace));
    if ((*session)->group_text().empty()) continue;
    auto held = parse((*session)->group_text());
    if (held) held->config = (*session)->config();
    return held;
  }
  if (!is_node) return fail("no node that answers holds one");
  os::Disk disk;
  const auto stored = group::load_edition(disk, node->second.data_dir);
  TRY(stored);
  auto document = group::open_edition(*stored, parse);
  const auto rosters = group::RosterBook::read(disk, node->second.data_dir);
  if (document && rosters) group::seat(document->config, *rosters);
  return document;
}

// A reload leaves the hosts' files as they are, so the file may be far from what the nodes run on.
setup::Report examine_group(const Invocation& invocation, const config::Document& file) {
  const auto& [path, site, identity] = invocation;
  const bool is_node = file.config.nodes.contains(identity);
  auto held = find_group_config(invocation, file);
  if (held && is_node && !held->config.nodes.contains(identity)) {
    held = fail("it has no node {}", identity);
  }
  if (!held) {
    setup::Report report = setup::examine(file.config, identity);
    report.add(setup::Verdict::kWarning, "config", "{} was checked, and not the group's config: {}",
               path, held.error().message);
    return report;
  }
  const bool differs = config::fingerprint(*held) != config::fingerprint(file);
  config::keep_own_part(held->config, file.config, is_node ? identity : "");
  setup::Report report = setup::examine(std::move(held->config), identity);
  if (differs) {
    report.add(setup::Verdict::kOk, "config",
               "the group's config was checked, from which {} differs", path);
  }
  return report;
}

Status consult(Invocation invocation) {
  static constexpr std::array kLabels{"ok", "WARN", "FAIL"};
  if (invocation.identity != Invocation{}.identity)
    TRY(setup::become_service_user(invocation.config_path));
  const auto file = config::load_document(invocation.config_path);
  TRY(file);
  invocation.identity = named_key_or(invocation.identity, file->config.tls_dir);
  const auto findings = examine_group(invocation, *file).findings;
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
