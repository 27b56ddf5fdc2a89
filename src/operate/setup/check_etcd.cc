#include <absl/strings/numbers.h>

#include <boost/asio/io_context.hpp>
#include <nlohmann/json.hpp>

#include "config/address.h"
#include "etcd/checkup.h"
#include "etcd/members.h"
#include "setup/checks.h"

namespace tidemark::setup {
namespace {

using enum Verdict;

// Over twice what Tidemark, or etcd with the advised flags, keeps at 40 commits a second.
constexpr std::int64_t kLongHistory = 50'000;
constexpr const char* kCompactionFlags =
    "start etcd with --auto-compaction-mode revision --auto-compaction-retention 10000";

// Calls `start` with a callback, and runs `io` until that is given a T.
template <typename T>
T await(boost::asio::io_context& io, const auto& start) {
  std::optional<T> outcome;
  start([&](T value) { outcome = std::move(value); });
  while (!outcome) io.run_one();
  return std::move(*outcome);
}

struct Prober {
  Result<std::string> ask(const config::Address& member, etcd::Request request) const {
    boost::asio::io_context io;
    etcd::Members only(io, {member}, credentials);
    return await<Result<std::string>>(io,
                                      [&](auto done) { only.submit({std::move(request), done}); });
  }

  etcd::Credentials credentials;
};

// Empty if the reply lacks it.
std::string header_field(const std::string& reply, const std::string& name) {
  const auto parsed = nlohmann::json::parse(reply, nullptr, false);
  const auto at = nlohmann::json::json_pointer("/header/" + name);
  return parsed.contains(at) && parsed[at].is_string() ? parsed[at].get<std::string>() : "";
}

// etcd does not show its flags, so this looks at their effect: whether an old revision is readable.
void check_history(const Prober& prober, const config::Address& member, const std::string& reply,
                   const std::string& topic, Report& report) {
  std::int64_t revision = 0;
  if (absl::SimpleAtoi(header_field(reply, "revision"), &revision) && revision > kLongHistory) {
    etcd::Request old = etcd::get_request("/");
    auto body = nlohmann::json::parse(old.body);
    body["revision"] = revision - kLongHistory;
    old.body = body.dump();
    if (prober.ask(member, std::move(old))) {
      report.add(kWarning, topic, "keeps over {} revisions, and will reach its quota: {}",
                 kLongHistory, kCompactionFlags);
    }
  } else if (etcd::parse_other_keys(reply).value_or(false)) {
    report.add(kWarning, topic,
               "holds other programs' keys, so Tidemark does not compact it. If you have not, {}",
               kCompactionFlags);
  }
}

}  // namespace

void check_etcd(const config::Config& config, const config::Site& site, const std::string& identity,
                std::set<std::string>& clusters_seen, Report& report) {
  const Prober prober{{config.tls_dir, identity}};
  const std::string topic = site.name + " etcd";
  std::size_t answered = 0;
  std::set<std::string> clusters;
  for (const config::Address& member : site.etcd) {
    const auto reply = prober.ask(member, etcd::other_keys_request("/tidemark/"));
    if (!reply) {
      report.add(kFailure, topic, "{}. Start tidemark-etcd on its hosts, and open port {}",
                 reply.error().message, member.port);
      continue;
    }
    if (const auto start = prober.ask(member, etcd::start_time_request("/")); !start) {
      report.add(kFailure, topic, "cannot tell when a member restarts, so no key is trusted: {}",
                 start.error().message);
    }
    clusters.insert(header_field(*reply, "cluster_id"));
    if (++answered == 1) check_history(prober, member, *reply, topic, report);
  }
  boost::asio::io_context io;
  etcd::Checkup checkup(io, site.etcd, {config.tls_dir, identity});
  const std::string obstacle =
      await<etcd::Condition>(io, [&](auto done) { checkup.run(done); }).obstacle();
  if (!obstacle.empty()) report.add(kFailure, topic, "{}", obstacle);
  const std::size_t found = clusters.size();
  clusters_seen.merge(clusters);  // Leaves those that it had already.
  if (found > 1) {
    report.add(kFailure, topic,
               "its members are {} separate clusters, so two nodes can lead: start them as one, "
               "on empty folders",
               found);
  } else if (!clusters.empty()) {
    report.add(kFailure, topic, "is the other site's cluster too: give each site its own");
  } else if (answered == site.etcd.size() && obstacle.empty()) {
    report.add(kOk, topic, "{0} of {0} members answer", answered);
  }
}

}  // namespace tidemark::setup
