#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "config/address.h"
#include "etcd/members.h"
#include "os/await.h"
#include "setup/checks.h"

namespace tidemark::setup {
namespace {

using enum Verdict;

// Over twice what Tidemark, or etcd with the advised flags, keeps at 40 commits a second.
constexpr std::int64_t kLongHistory = 50'000;
constexpr const char* kCompactionFlags =
    "start etcd with --auto-compaction-mode revision --auto-compaction-retention 10000";

class Prober {
 public:
  Prober(os::Runtime& runtime, etcd::Credentials credentials)
      : runtime_(runtime), credentials_(std::move(credentials)) {}

  Result<std::string> ask(const config::Address& member, etcd::Request request) const {
    etcd::Members only(runtime_.context(), {member}, credentials_);
    return os::await<Result<std::string>>(
        runtime_, [&](auto done) { only.submit({std::move(request), done}); });
  }

 private:
  os::Runtime& runtime_;
  etcd::Credentials credentials_;
};

// Zero if the reply has none.
std::int64_t revision_of(const std::string& reply) {
  const auto parsed = nlohmann::json::parse(reply, nullptr, false);
  const auto at = nlohmann::json::json_pointer("/header/revision");
  std::int64_t revision = 0;
  const bool is_read = parsed.contains(at) && parsed[at].is_string() &&
                       absl::SimpleAtoi(parsed[at].get<std::string>(), &revision);
  return is_read ? revision : 0;
}

// etcd does not show its flags, so this looks at their effect: whether an old revision is readable.
void check_history(const Prober& prober, const config::Address& member, const std::string& reply,
                   const std::string& topic, Report& report) {
  const std::int64_t revision = revision_of(reply);
  if (revision > kLongHistory) {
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

void check_etcd(os::Runtime& runtime, const config::Config& config, const config::Site& site,
                const std::string& identity, Report& report) {
  const Prober prober(runtime, {config.tls_dir, identity});
  const std::string topic = site.name + " etcd";
  std::size_t answered = 0;
  for (const config::Address& member : site.etcd) {
    const auto reply = prober.ask(member, etcd::other_keys_request("/tidemark/"));
    if (!reply) {
      report.add(kFailure, topic, "{}. Start tidemark-etcd on its hosts, and open port {}",
                 reply.error().message, member.port);
    } else if (++answered == 1) {
      check_history(prober, member, *reply, topic, report);
    }
  }
  if (answered == site.etcd.size()) report.add(kOk, topic, "{0} of {0} members answer", answered);
}

}  // namespace tidemark::setup
