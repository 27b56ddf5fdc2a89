#include "cli/session.h"

#include <openssl/ssl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include "config/change.h"
#include "config/quantity.h"
#include "etcd/aside.h"
#include "group/lines.h"
#include "os/log_sink.h"
#include "os/tls_context.h"
#include "pki/expiry.h"
#include "pki/subject.h"

namespace tidemark::cli {

std::string Invocation::person() const {
  const char* before_sudo = secure_getenv("SUDO_USER");
  const char* login = before_sudo != nullptr ? before_sudo : secure_getenv("LOGNAME");
  utsname machine{};
  uname(&machine);
  const std::string user = login != nullptr ? login : fmt::format("uid {}", getuid());
  return fmt::format("{} ({:?} on {:?})", identity, user, std::string_view(machine.nodename));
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
  if (session) TRY((*session)->take_group_config(*file, invocation.config_path, wire::kStallGrace));
  return session;
}

Result<std::unique_ptr<Session>> Session::open(const Invocation& invocation,
                                               const config::Document& file) {
  // etcd takes any of the group's certificates, and a promotion writes there before it gives
  // orders.
  const auto tls = os::make_tls_context(file.config.tls_dir, invocation.identity);
  if (!tls) {
    return fail("{}. Orders need the operator's folder: --config DIR/operator/cluster.toml",
                tls.error().message);
  }
  const auto subject = pki::read_subject(*SSL_CTX_get0_certificate(tls->get()));
  TRY(subject);
  if (subject->role != pki::Role::kOperator) {
    return fail("{}.crt has the role {}: commands need an operator's certificate",
                invocation.identity, pki::role_name(subject->role));
  }
  const auto left = pki::time_left(file.config.tls_dir, invocation.identity);
  if (left && *left < admin::kExpiryNotice) {
    fmt::print(stderr, "tidemark: {}.crt {}: {}\n", invocation.identity,
               *left > 0s ? "expires in " + config::format_duration(*left) : "has expired",
               admin::kRenewalAdvice);
  }
  return open(file.config, invocation.site, invocation.identity);
}

Result<std::unique_ptr<Session>> Session::open(config::Config config, const std::string& site,
                                               const std::string& identity) {
  auto session = std::make_unique<Session>(std::move(config), site, identity);
  auto runtime = os::Runtime::create(session->config_, identity);
  TRY(runtime);
  session->runtime_ = std::move(*runtime);
  for (const auto& [name, unused] : session->config_.sites) {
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

Status Session::take_group_config(const config::Document& file, const std::string& path,
                                  Nanos stall_grace) {
  group::Lines lines(env());
  group::proto::Request request;
  request.mutable_known();
  group::Replies replies;
  // A node on an empty disk answers the command only once it has asked the group.
  for (const Nanos deadline = env().clock.steady() + 1500ms;; sleep(50ms)) {
    replies = await<group::Replies>([&](auto done) {
      lines.ask(config_.nodes_of(site_), request,
                {.in_all = 1s, .after_an_edition = 50ms, .stall_grace = stall_grace}, done);
    });
    auto is_searching = [](const auto& entry) { return entry.second.is_searching(); };
    if (std::ranges::none_of(replies, is_searching) || env().clock.steady() >= deadline) break;
  }
  const group::Edition* latest = group::latest_in(replies);
  if (latest == nullptr) return {};
  auto held = group::open_edition(
      *latest, [&](const std::string& text) { return config::parse_document(text, path); });
  if (!held) return fail("the group's config cannot be read here: {}", held.error().message);
  if (config::fingerprint(*held) != config::fingerprint(file)) {
    fmt::print(stderr, "tidemark: {} differs from the group's config, which is used instead\n",
               path);
  }
  config::keep_own_part(held->config, file.config);
  config::overwrite(config_, std::move(held->config));
  group_text_ = std::move(held->text);
  return {};
}

admin::Survey Session::survey() { return {env(), config_, site_}; }

admin::SiteStatus Session::look(admin::Survey& survey) {
  return summarize(config_, site_,
                   await<admin::Answers>([&](auto done) { survey.ask_afresh(done); }));
}

admin::SiteStatus Session::look_once_fenced(admin::Survey& survey) {
  const Nanos give_up_at = env().clock.steady() + 5s;
  while (true) {
    admin::SiteStatus status = look(survey);
    const bool is_settled = status.role == wire::Role::kDeposed
                                ? status.is_wholly_fenced
                                : status.state != admin::State::kStarting;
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
