// The doctor's separate checks. Each adds what it saw to the report.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "config/config.h"
#include "os/runtime.h"
#include "setup/report.h"
#include "status/survey.h"

namespace tidemark::setup {

// What one site's nodes answered.
struct Visit {
  std::string site;
  status::Answers answers;
  std::optional<Nanos> round_trip;  // To the slowest node that answered, at best.
};

// What is valid in a config, and yet unwise.
void check_layout(const config::Config& config, Report& report);
// Every certificate and key in tls_dir. True if `identity` has a pair that works.
bool check_certificates(const config::Config& config, const std::string& identity, Report& report);
// The node's data folder, its space and sync time, and the files that it adopts.
void check_disks(const config::Config& config, const config::Node& node, Report& report);
// Names what holds the recovery point up, from a visit to each site.
void check_commits(const config::Config& config, const std::vector<Visit>& visits, Report& report);
// `clusters_seen` gathers the ids of etcd clusters, from one site to the next.
void check_etcd(const config::Config& config, const config::Site& site, const std::string& identity,
                std::set<std::string>& clusters_seen, Report& report);
// Silent nodes, the link, and the clock bounds. No I/O.
void check_site(const config::Config& config, const Visit& visit, Report& report);
void check_socket_buffers(const config::Config& config, Nanos round_trip, Report& report);

}  // namespace tidemark::setup
