#include "setup/doctor.h"

#include "etcd/aside.h"
#include "os/await.h"
#include "os/runtime.h"
#include "pki/named_key.h"
#include "setup/checks.h"
#include "status/survey.h"
#include "wire/record.h"

namespace tidemark::setup {
namespace {

constexpr int kTimedRounds = 5;

Visit visit(os::Runtime& runtime, env::Env env, const config::Config& config,
            const std::string& site) {
  status::Survey survey(env, config, site);
  Visit visit{site};
  for (int round = 0; round < kTimedRounds; ++round) {
    visit.answers = os::await<status::Answers>(runtime, [&](auto done) {
      round == 0 ? survey.ask_afresh(done) : survey.ask({}, 1s, done);
    });
    if (visit.answers.nodes.empty()) break;
    const Nanos took = visit.answers.answered_at - visit.answers.asked_at;
    visit.round_trip = std::min(visit.round_trip.value_or(took), took);
  }
  return visit;
}

Status check_network(config::Config& config, const std::string& identity, Report& report) {
  // A runtime listens if the config has its identity as a node, and the real node has that port.
  auto self = config.nodes.extract(identity);
  const auto created = os::Runtime::create(config, identity);
  const bool is_node = config.nodes.insert(std::move(self)).inserted;
  TRY(created);
  os::Runtime& runtime = **created;
  spdlog::logger silent(identity);
  const bool is_named = pki::is_named_in(config.tls_dir, identity);
  std::set<std::string> clusters;
  std::vector<Visit> visits;

  for (const auto& [name, site] : config.sites) {
    const bool is_remote = is_node && config.nodes.at(identity).site != name;
    // The other site's etcd does not admit a node, and none a named key.
    if (!is_remote && !is_named) check_etcd(config, site, identity, clusters, report);
    const auto etcd = etcd::connect_aside(runtime.loop(), config, name, identity);
    TRY(etcd);
    const env::Env env{runtime.clock(),   runtime.loop(), runtime.disk(),
                       runtime.network(), **etcd,         silent};
    const Visit& seen = visits.emplace_back(visit(runtime, env, config, name));
    check_site(config, seen, report);
    if (is_remote && seen.round_trip) check_socket_buffers(config, *seen.round_trip, report);
  }
  check_commits(config, visits, report);
  return {};
}

}  // namespace

Report examine(config::Config config, const std::string& identity) {
  Report report;
  check_layout(config, report);
  const bool can_connect = check_certificates(config, identity, report);
  if (const auto node = config.nodes.find(identity); node != config.nodes.end()) {
    check_disks(config, node->second, report);
  }
  if (!can_connect) return report;
  if (const Status checked = check_network(config, identity, report); !checked) {
    report.add(Verdict::kFailure, "network", "{}", checked.error().message);
  }
  return report;
}

}  // namespace tidemark::setup
