#include <fstream>

#include "config/address.h"
#include "config/quantity.h"
#include "os/striped_channel.h"
#include "setup/checks.h"
#include "status/outlook.h"

namespace tidemark::setup {
namespace {

using config::format_duration;
using config::format_size;
using status::name_a_few;
using enum Verdict;

// A hold must end within 2 ms, of which a late timer may take a quarter.
constexpr Nanos kWideBound = 1500us;
constexpr std::uint64_t kUsualShardRate = 100'000'000;  // Asked of the buffers if there is no cap.

void check_nodes(const config::Config& config, const Visit& visit, Report& report) {
  const std::string topic = visit.site + " nodes";
  if (!visit.answers.silent.empty()) {
    std::vector<std::string> names;
    names.reserve(visit.answers.silent.size());
    for (const auto& [name, reason] : visit.answers.silent) names.push_back(name);
    const auto& [first, reason] = *visit.answers.silent.begin();
    report.add(kFailure, topic, "no answer from {} ({}). Start tidemark@{}, and open {}",
               name_a_few(names), reason, first,
               config::format_address(config.nodes.at(first).address));
  } else if (visit.round_trip) {
    report.add(kOk, topic, "{0} of {0} answer, within {1}", visit.answers.nodes.size(),
               format_duration(*visit.round_trip));
  }
}

bool has_stopped(const admin::proto::ShardStatus& shard) {
  return shard.phase() == admin::proto::ShardStatus::STOPPED && !shard.is_absent();
}

void check_stopped_shards(const Visit& visit, Report& report) {
  for (const auto& [name, node] : visit.answers.nodes) {
    for (const auto& shard : node.shards()) {
      if (!has_stopped(shard)) continue;
      report.add(kFailure, visit.site + " shards",
                 "{} has stopped: {}. Once that is mended, restart tidemark@{}", shard.name(),
                 shard.problem(), name);
    }
  }
}

// A shard's second copy is fed inside its site, so one connected copy is enough.
void check_link(const Visit& visit, Report& report) {
  std::map<std::string, bool> is_connected;
  std::string cause;
  for (const auto& [name, node] : visit.answers.nodes) {
    for (const auto& shard : node.shards()) {
      if (has_stopped(shard)) continue;  // The link is not the cause.
      is_connected[shard.name()] |= shard.is_connected();
      if (cause.empty() && !shard.problem().empty()) cause = " (" + shard.problem() + ")";
    }
  }
  std::vector<std::string> cut_off;
  for (const auto& [shard, connected] : is_connected) {
    if (!connected) cut_off.push_back(shard);
  }
  const std::string topic = visit.site + " link";
  if (is_connected.empty()) return;
  if (cut_off.empty()) return report.add(kOk, topic, "each shard that answered is connected");
  report.add(kFailure, topic,
             "not connected: {}{}. Each node must reach the ports of the other site's nodes",
             name_a_few(cut_off), cause);
}

// Only the source's nodes bound a clock.
void check_clocks(const Visit& visit, Report& report) {
  const std::string topic = visit.site + " clocks";
  std::optional<Nanos> widest;
  std::vector<std::string> wide;
  for (const auto& [name, node] : visit.answers.nodes) {
    if (const auto& blocking = node.cuts().blocking_shards(); !blocking.empty()) {
      report.add(kFailure, topic, "no cut completes for want of {}: look at their hosts",
                 name_a_few({blocking.begin(), blocking.end()}));
    }
    if (!node.cuts().has_bound_width_ns()) continue;
    const Nanos width(node.cuts().bound_width_ns());
    widest = std::max(widest.value_or(width), width);
    if (width > kWideBound) wide.push_back(name);
  }
  if (!wide.empty()) {
    report.add(kWarning, topic,
               "bounds of up to {} on {} will cost cuts: shorten the round trip inside the site, "
               "or give the nodes idle cores. NTP does not help",
               format_duration(*widest), name_a_few(wide));
  } else if (widest) {
    report.add(kOk, topic, "the widest bound is {}", format_duration(*widest));
  }
}

}  // namespace

void check_layout(const config::Config& config, Report& report) {
  constexpr const char* kTopic = "config";
  std::size_t volumes = 0;
  for (const auto& [name, shard] : config.shards) volumes += shard.volumes.size();
  report.add(kOk, kTopic, "group {}: {} nodes, {} shards, {} volumes", config.group,
             config.nodes.size(), config.shards.size(), volumes);
  if (!config.replicate)
    report.add(kFailure, kTopic, "nothing is replicated: remove enabled = false");
  for (const auto& [name, site] : config.sites) {
    if (site.etcd.size() >= 3) continue;
    report.add(kWarning, kTopic, "one dead machine stops the etcd of {}: give it three members",
               name);
  }
  std::vector<std::string> open, skewed;
  for (const auto& [name, node] : config.nodes) {
    if (node.nbd_address) open.push_back(name);
    if (node.clock_offset != 0ns || node.clock_drift_ppm != 0) skewed.push_back(name);
  }
  if (!open.empty()) {
    report.add(kWarning, kTopic,
               "whoever reaches nbd_address on {} can write: firewall it, or use nbds_address",
               name_a_few(open));
  }
  if (!skewed.empty()) {
    report.add(kWarning, kTopic,
               "clock_offset and clock_drift_ppm are for tests: remove them from {}",
               name_a_few(skewed));
  }
}

void check_site(const config::Config& config, const Visit& visit, Report& report) {
  check_nodes(config, visit, report);
  if (visit.answers.nodes.empty() || !config.replicate) return;
  check_stopped_shards(visit, report);
  check_link(visit, report);
  check_clocks(visit, report);
}

void check_commits(const config::Config& config, const std::vector<Visit>& visits, Report& report) {
  if (visits.size() != 2) return;
  auto side = [&](std::size_t i) { return std::make_shared<status::Answers>(visits[i].answers); };
  std::optional<status::Stall> stall;
  for (const std::size_t here : {0U, 1U}) {
    const status::Outlook outlook =
        status::assess(config, visits[here].site, {{side(here)}, {side(1 - here)}});
    if (outlook.here.role == wire::Role::kSource && !outlook.unserved_databases.empty()) {
      report.add(kFailure, "databases", "these are not served: {}",
                 fmt::join(outlook.unserved_databases, ", "));
    }
    if (outlook.here.role == wire::Role::kStandby && outlook.here.newest) {
      report.add(kFailure, "databases", "these are left behind: {}",
                 fmt::join(outlook.left_behind(), ", "));
    }
    if (!stall) stall = outlook.stall;
  }
  if (!stall) return;
  report.add(stall->is_fault ? kFailure : kWarning, "commits", "the recovery point is held up: {}",
             stall->text);
}

// The busiest shard may want the whole link. About half of a socket's buffer holds data in flight.
void check_socket_buffers(const config::Config& config, Nanos round_trip, Report& report) {
  constexpr const char* kTopic = "buffers";
  const std::uint64_t rate = config.bandwidth_cap.value_or(kUsualShardRate);
  const auto wanted =
      static_cast<std::uint64_t>(2 * static_cast<double>(rate) * to_seconds(round_trip) /
                                 static_cast<double>(os::StripeLimits{}.most_stripes));
  for (const std::string name : {"tcp_wmem", "tcp_rmem"}) {
    std::uint64_t least = 0, initial = 0, most = 0;
    if (!(std::ifstream("/proc/sys/net/ipv4/" + name) >> least >> initial >> most)) {
      report.add(kWarning, kTopic, "cannot read net.ipv4.{}: its third value should be {} or more",
                 name, wanted);
    } else if (most < wanted) {
      report.add(kWarning, kTopic,
                 "a shard cannot reach {}/s over {}: sysctl net.ipv4.{}='{} {} {}'",
                 format_size(rate), format_duration(round_trip), name, least, initial, wanted);
    } else {
      report.add(kOk, kTopic, "net.ipv4.{} allows a shard {}/s over {}", name, format_size(rate),
                 format_duration(round_trip));
    }
  }
}

}  // namespace tidemark::setup
