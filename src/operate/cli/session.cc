#include "cli/session.h"

#include <openssl/ssl.h>
#include <unistd.h>

#include <algorithm>

#include "access/relayed_etcd.h"
#include "cli/errand.h"
#include "config/change.h"
#include "config/quantity.h"
#include "etcd/aside.h"
#include "group/rosters.h"
#include "os/log_sink.h"
#include "os/tls_context.h"
#include "pki/named_key.h"

namespace tidemark::cli {
namespace {

// Until the group has accepted a config: the file that all who answer run on, if there is one.
const group::Edition* draft_of_all(const group::Replies& replies) {
  if (replies.empty()) return nullptr;
  const group::proto::Reply& first = replies.begin()->second;
  auto is_alike = [&](const auto& entry) {
    return entry.second.fingerprint() == first.fingerprint();
  };
  return std::ranges::all_of(replies, is_alike) ? &first.edition() : nullptr;
}

// Later ones are higher. Zero if the edition does not know the volume.
std::uint64_t last_removal(const group::Edition& edition, const std::string& volume) {
  const auto birth = std::ranges::find(edition.births(), volume, &group::Edition::Birth::volume);
  return birth != edition.births().end() ? birth->stamp() : 0;
}

}  // namespace

std::string Invocation::person() const {
  return fmt::format("{} ({})", identity, login_and_machine());
}

Result<config::Document> load_site_file(const Invocation& invocation) {
  auto file = config::load_document(invocation.config_path);
  TRY(file);
  if (const auto& sites = file->config.sites; !sites.contains(invocation.site)) {
    return fail("{} has no site \"{}\": its sites are {} and {}", invocation.config_path,
                invocation.site, sites.begin()->first, sites.rbegin()->first);
  }
  return file;
}

Session::Session(config::Config config, std::string site, const std::string& identity)
    : config_(std::move(config)),
      site_(std::move(site)),
      log_(identity, os::make_log_sink(STDERR_FILENO)) {
  log_.set_pattern("%Y-%m-%dT%H:%M:%S.%e%z %l %n: %v");
}

Result<std::unique_ptr<Session>> Session::open(const Invocation& invocation) {
  const auto file = load_site_file(invocation);
  TRY(file);
  auto session = open(invocation, *file);
  TRY(session);
  Session& opened = **session;
  TRY(opened.take_group_config(*file, invocation.config_path, wire::kStallGrace));
  if (opened.has_unlike_drafts_) TRY(opened.check_nothing_is_left_out(invocation.site));
  return session;
}

Result<std::unique_ptr<Session>> Session::open(const Invocation& invocation,
                                               const config::Document& file) {
  // etcd takes a node's certificate too, and a promotion writes there before it gives orders.
  const auto tls = os::TlsIdentity::load(file.config.tls_dir, invocation.identity);
  if (!tls) {
    return fail("{}. Orders need the operator's folder: --config DIR/operator/cluster.toml",
                tls.error().message);
  }
  const auto subject = pki::read_subject(*SSL_CTX_get0_certificate(tls->context().get()));
  TRY(subject);
  if (subject->group != file.config.group) {
    return fail("{}.crt is for group '{}', not '{}'", invocation.identity, subject->group,
                file.config.group);
  }
  if (subject->role == pki::Role::kNode || subject->role == pki::Role::kEtcd) {
    return fail("{}.crt has the role {}: commands need an operator's certificate",
                invocation.identity, pki::role_name(subject->role));
  }
  if (const auto left = tls->time_left(); left < status::kExpiryNotice) {
    fmt::print(stderr, "tidemark: {}.crt {}: {}\n", invocation.identity,
               left > 0s ? "expires in " + config::format_duration(left) : "has expired",
               pki::is_named(*subject) ? kIssueAdvice : status::kRenewalAdvice);
  }
  return open(file.config, invocation.site, invocation.identity);
}

Result<std::unique_ptr<Session>> Session::open(config::Config config, const std::string& site,
                                               const std::string& identity) {
  auto session = std::make_unique<Session>(std::move(config), site, identity);
  auto runtime = os::Runtime::create(session->config_, identity, &session->key_ring_);
  TRY(runtime);
  session->runtime_ = std::move(*runtime);
  carry_errand(session->runtime_->gate());
  const bool is_named = pki::is_named_in(session->config_.tls_dir, identity);
  for (const auto& [name, unused] : session->config_.sites) {
    if (is_named) {
      session->etcds_[name] = access::relay_etcd(
          session->runtime_->loop(), session->runtime_->network(), session->config_, name);
      continue;
    }
    auto etcd = etcd::connect_aside(session->runtime_->loop(), session->config_, name, identity,
                                    {.follows_config = true});
    TRY(etcd);
    session->etcds_[name] = std::move(*etcd);
  }
  session->desk_.emplace(session->env(), session->config_, session->waiter(),
                         [](const std::string& line) {
                           fmt::print("{}\n", line);
                           std::fflush(stdout);
                         });
  return session;
}

group::Replies Session::ask_for_configs(const std::string& site, Nanos stall_grace) {
  group::Lines lines(env());
  const group::proto::Request request;  // It knows no version, so drafts are sent too.
  // A node on an empty disk answers the command only once it has asked the group.
  for (const Nanos deadline = env().clock.steady() + 1500ms;; sleep(50ms)) {
    auto replies = await<group::Replies>([&](auto done) {
      lines.ask(config_.nodes_of(site), request,
                {.in_all = 1s, .after_an_edition = 250ms, .stall_grace = stall_grace}, done);
    });
    auto is_searching = [](const auto& entry) { return entry.second.is_searching(); };
    if (std::erase_if(replies, is_searching) == 0 || env().clock.steady() >= deadline)
      return replies;
  }
}

Status Session::take_group_config(const config::Document& file, const std::string& path,
                                  Nanos stall_grace) {
  file_ = file;
  path_ = path;
  std::optional<group::Edition> held;
  group::Rosters rosters;
  std::uint64_t fingerprint = config::fingerprint(file);
  // A later config may name more nodes, and they may hold a later one still.
  for (std::vector<std::string> asked; asked != config_.nodes_of(site_);) {
    asked = config_.nodes_of(site_);
    const group::Replies replies = ask_for_configs(site_, stall_grace);
    group::raise_by_replies(env().network, rosters, replies);
    const group::Edition* latest = group::latest_in(replies);
    if (latest == nullptr) latest = draft_of_all(replies);
    has_unlike_drafts_ = latest == nullptr && !replies.empty();
    if (latest == nullptr || (held && !group::is_later(*latest, *held))) break;
    held = edition_ = *latest;
    auto next = open_edition(*held);
    TRY(next);
    fingerprint = config::fingerprint(*next);
    config::keep_own_part(next->config, file.config);
    config::overwrite(config_, std::move(next->config));
    if (group::is_accepted(held->version())) group_text_ = held->text();
  }
  group::seat(config_, rosters);
  known_rosters_ = group::checksum_of(rosters);
  if (fingerprint != config::fingerprint(file)) {
    fmt::print(stderr, "tidemark: {} differs from the group's config, which is used instead\n",
               path);
  }
  return {};
}

group::proto::Request Session::request_for_later_config() const {
  group::proto::Request request;
  if (group::is_accepted(edition_.version())) *request.mutable_known() = edition_.version();
  request.set_known_rosters(known_rosters_);
  return request;
}

bool Session::is_outdated_by(const group::Replies& replies) const {
  for (const auto& [node, reply] : replies) {
    const group::Rosters rosters = group::unpack_rosters(reply.rosters());
    for (const group::Roster& roster : rosters.all()) {
      const auto shard = config_.shards.find(roster.shard());
      if (shard != config_.shards.end() &&
          group::version_of(roster) > config::seats_of(shard->second, roster.site()).version &&
          group::check_warrant(runtime_->network(), roster)) {
        return true;
      }
    }
  }
  if (const auto* latest = group::latest_in(replies)) return group::is_later(*latest, edition_);
  const group::Edition* draft = draft_of_all(replies);
  return !group::is_accepted(edition_.version()) && draft != nullptr && !draft->text().empty() &&
         draft->text() != edition_.text();
}

Status Session::retake_group_config(Nanos stall_grace) {
  return take_group_config(config::Document(file_), std::string(path_), stall_grace);
}

Result<config::Document> Session::open_edition(const group::Edition& edition) const {
  auto document = group::open_edition(
      edition, [this](const std::string& text) { return config::parse_document(text, path_); });
  if (!document)
    return fail("the group's config cannot be read here: {}", document.error().message);
  return document;
}

Result<bool> Session::check_nothing_is_left_out(const std::string& site, bool may_be_removed) {
  std::map<std::string, std::uint64_t> sizes;
  for (const auto& [name, shard] : config_.shards) {
    for (const config::Volume& volume : shard.volumes) sizes[volume.name] = volume.size;
  }
  std::set<std::uint64_t> seen;
  for (const auto& [node, reply] : ask_for_configs(site, wire::kStallGrace)) {
    if (!seen.insert(reply.fingerprint()).second) continue;
    const auto theirs = open_edition(reply.edition());
    TRY(theirs);
    for (const auto& [name, shard] : theirs->config.shards) {
      for (const config::Volume& volume : shard.volumes) {
        if (sizes[volume.name] >= volume.size) continue;
        if (may_be_removed &&
            last_removal(edition_, volume.name) > last_removal(reply.edition(), volume.name)) {
          continue;
        }
        return fail(
            "{} has volume {} with {}, which the config that this command began on lacks. Run it "
            "again. If that does not help, see `tidemark config` and `tidemark reload`",
            node, volume.name, config::format_size(volume.size));
      }
    }
  }
  return !seen.empty();
}

std::set<std::string> Session::volumes_only_in_the_file() const {
  std::set<std::string> databases;
  std::set<std::string> known;
  for (const auto& birth : edition_.births()) known.insert(birth.volume());
  for (const auto& [name, shard] : config_.shards) {
    for (const config::Volume& volume : shard.volumes) {
      databases.insert(volume.database);
      known.insert(volume.name);
    }
  }
  std::set<std::string> volumes;
  for (const auto& [name, shard] : file_.config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (databases.contains(volume.database) || known.contains(volume.name)) continue;
      volumes.insert(volume.name);
    }
  }
  return volumes;
}

status::Survey Session::survey() { return {env(), config_, site_}; }

status::SiteStatus Session::look(status::Survey& survey) {
  return summarize(config_, site_,
                   await<status::Answers>([&](auto done) { survey.ask_afresh(done); }));
}

status::SiteStatus Session::look_once_fenced(status::Survey& survey) {
  const Nanos give_up_at = env().clock.steady() + 5s;
  while (true) {
    status::SiteStatus status = look(survey);
    const bool is_settled = status.role == wire::Role::kDeposed
                                ? status.is_wholly_fenced
                                : status.state != status::State::kStarting;
    if (is_settled || env().clock.steady() >= give_up_at) return status;
    sleep(50ms);
  }
}

admin::Desk::Await Session::waiter() {
  return
      [this](const auto& start) { await<bool>([&](auto done) { start([done] { done(true); }); }); };
}

env::Env Session::env() {
  return {runtime_->clock(),   runtime_->loop(), runtime_->disk(),
          runtime_->network(), etcd_of(site_),   log_};
}

}  // namespace tidemark::cli
