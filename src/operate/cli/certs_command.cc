#include <ranges>

#include "access/notice_board.h"
#include "access/revocation_date.h"
#include "cli/command.h"
#include "cli/decree.h"
#include "cli/output.h"
#include "config/quantity.h"
#include "pki/issue.h"
#include "pki/named_key.h"
#include "setup/bundles.h"
#include "setup/etcd_settings.h"
#include "wire/etcd_stall.h"

namespace tidemark::cli {
namespace {

constexpr std::chrono::days kNamedKeyLife{90};

struct RenewOptions {
  std::string dir;
  int days = static_cast<int>(pki::kCertificateLife.count());
};

Status renew(const RenewOptions& options) {
  TRY(setup::renew_bundles(options.dir, std::chrono::days(options.days)));
  report() = {{"dir", options.dir}, {"days", options.days}};
  fmt::print(
      "Renewed every certificate for {1} days. Copy the tls folder of {0}/operator and of each "
      "{0}/hosts/HOST out again.\n"
      "Nothing needs a restart: new connections use the new files.\n",
      options.dir, options.days);
  return {};
}

struct IssueOptions {
  std::string dir;
  std::string name;
  std::string role;
  std::optional<int> days;
};

const std::map<std::string, pki::Role>& roles() {
  using enum pki::Role;
  static const std::map<std::string, pki::Role> kRoles{{"operator", kOperator},
                                                       {"backup", kBackup},
                                                       {"viewer", kViewer},
                                                       {"node", kNode},
                                                       {"etcd", kEtcd}};
  return kRoles;
}

Status issue(const IssueOptions& options) {
  const pki::Role role = roles().at(options.role);
  const bool is_of_host = role == pki::Role::kNode || role == pki::Role::kEtcd;
  const auto usual = is_of_host ? pki::kCertificateLife : kNamedKeyLife;
  const std::chrono::days life(options.days.value_or(usual.count()));
  const auto bundle = setup::issue_key(options.dir, options.name, role, life);
  TRY(bundle);
  report() = {
      {"name", options.name}, {"role", options.role}, {"days", life.count()}, {"bundle", *bundle}};
  fmt::print(
      "{} has a new {} key for {}, good for {} days. Give that folder to its holder only.\n"
      "An earlier key of that name works until it expires, unless it has been revoked.\n",
      *bundle, options.role, options.name, life.count());
  if (!is_of_host && options.name != "operator") return {};
  fmt::print(
      "To shut it out of etcd, copy tls/ and etcd.env of each {}/hosts/HOST that has both out "
      "again, and "
      "restart etcd's members one at a time.\n",
      options.dir);
  return {};
}

Status check_revocable(const Session& session, const Invocation& invocation,
                       const std::string& name) {
  const auto own = pki::subject_in(session.config().tls_dir, invocation.identity);
  TRY(own);
  if (own->name == name) {
    return fail("this command runs on the key of {}: revoke it with another operator's", name);
  }
  if (name.empty() || name.size() > 64) return fail("no key can be named {:?}", name);
  for (const auto& [site_name, site] : session.config().sites) {
    for (std::size_t member = 0; member < site.etcd.size(); ++member) {
      if (setup::etcd_member_name(site, member) != name) continue;
      return fail(
          "only etcd takes the key of {0}: replace it with `tidemark certs issue {0} --role etcd`",
          name);
    }
  }
  return {};
}

access::RevocationDate choose_date(Session& session, const std::string& name) {
  access::proto::Request request;
  request.set_key(name);
  const auto nodes = std::views::keys(session.config().nodes);
  const Nanos wall = session.env().clock.wall();  // A wait for silent nodes must not count as skew.
  return access::date_revocation(wall, canvass(session, {nodes.begin(), nodes.end()}, request));
}

// No node speaks to a revoked one, so it can only hear of that from its etcd.
Status tell_etcd(Session& session, const access::proto::Decree& decree) {
  env::Etcd& etcd = session.etcd_of(session.config().nodes.at(decree.name()).site);
  const Status posted = session.await<Status>([&](auto done) {
    wire::read_through_stall<void>(std::bind_front(access::post_notice, std::ref(etcd), decree),
                                   done);
  });
  if (posted) return {};
  return fail(
      "{} may run on, since neither it nor its etcd has confirmed this ({}): switch it off, or run "
      "this again",
      decree.name(), posted.error().message);
}

Status revoke(const Invocation& invocation, const std::string& name) {
  const auto opened = Session::open(invocation);
  TRY(opened);
  Session& session = **opened;
  TRY(check_revocable(session, invocation, name));
  report() = {{"name", name}};
  access::proto::Decree decree;
  decree.set_kind(access::proto::Decree::REVOCATION);
  decree.set_name(name);
  const access::RevocationDate date = choose_date(session, name);
  decree.set_unix_ms(date.unix_ms);
  const bool is_node = session.config().nodes.contains(name);
  const auto answers = proclaim(session, decree, is_node ? name : "");
  TRY(answers);
  if (is_node && !answers->replies.contains(name)) TRY(tell_etcd(session, decree));
  if (!answers->problems.empty()) {
    return fail(
        "the other nodes refuse that key, but those may still admit it: run this again once they "
        "answer");
  }
  if (date.is_too_far_ahead) {
    return fail(
        "this machine's clock is {0} ahead of the nodes', so a key that it has issued in the last "
        "{0} and that no node has seen is not revoked: set the clock, and run this again in {0}",
        config::format_duration(date.ahead));
  }
  // A key that is issued next must be born after the date, by this machine's clock too.
  const Nanos behind = date.unix_ms * 1ms - session.env().clock.wall();
  if (behind > access::kMostSkew) {
    return fail(
        "the key is revoked, but this machine's clock is {0} behind, so a key that it issues for "
        "{1} "
        "within {0} is revoked too: set the clock first",
        config::format_duration(behind), name);
  }
  session.sleep(std::max(date.ahead, behind + 1ms));
  fmt::print("Every key that was made for {} until now is revoked.\n", name);
  if (is_node) {
    fmt::print(
        "That node stops, and cannot start until it has one from `tidemark certs issue {} --role "
        "node`.\n",
        name);
  }
  auto knows = [](const auto& entry) { return entry.second.knows_the_key(); };
  if (is_node || name == "operator") {
    fmt::print(stderr,
               "tidemark: etcd admits that key until `certs issue {}` has replaced it there: see "
               "docs/security.md\n",
               name);
  } else if (std::ranges::none_of(answers->replies, knows)) {
    fmt::print(stderr, "tidemark: the log has no use of such a key: check the name\n");
  }
  return {};
}

void add_issue_command(CLI::App& certs) {
  auto options = std::make_shared<IssueOptions>();
  CLI::App& command = add_command(certs, "issue", "Make a key for one person or machine",
                                  [options] { return issue(*options); });
  command.add_option("name", options->name, "Whose it is")->required();
  command.add_option("--dir", options->dir, "The folder that `tidemark init` made")->required();
  command.add_option("--role", options->role, "What it may do")
      ->check(CLI::IsMember({"operator", "backup", "viewer", "node", "etcd"}))
      ->required();
  command
      .add_option("--days", options->days, "How long it lasts. Default: 90, or 1825 for a host's")
      ->check(CLI::Range(1, 7300));
}

}  // namespace

void add_certs_command(CLI::App& app) {
  auto options = std::make_shared<RenewOptions>();
  CLI::App& certs = *app.add_subcommand("certs", "Look after the group's certificates");
  certs.require_subcommand(1);
  CLI::App& command =
      add_command(certs, "renew", "Certify every host anew, and bring its bundle up to date",
                  [options] { return renew(*options); });
  command.add_option("--dir", options->dir, "The folder that `tidemark init` made")->required();
  command.add_option("--days", options->days, "How long the certificates last")
      ->check(CLI::Range(1, 7300))
      ->capture_default_str();
  add_issue_command(certs);
  auto name = std::make_shared<std::string>();
  add_site_command(certs, "revoke", "Have the nodes of both sites refuse a key from now on",
                   [name](const Invocation& invocation) { return revoke(invocation, *name); })
      .add_option("name", *name, "A key's name, or a node's")
      ->required();
}

}  // namespace tidemark::cli
