#include "cli/session.h"

#include <openssl/ssl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <sys/utsname.h>
#include <unistd.h>

#include "config/load.h"
#include "etcd/client.h"
#include "os/tls_context.h"
#include "pki/subject.h"

namespace tidemark::cli {

std::string Target::person() const {
  const char* before_sudo = secure_getenv("SUDO_USER");
  const char* login = before_sudo != nullptr ? before_sudo : secure_getenv("LOGNAME");
  utsname machine{};
  uname(&machine);
  const std::string user = login != nullptr ? login : fmt::format("uid {}", getuid());
  return fmt::format("{} ({:?} on {:?})", identity, user, std::string_view(machine.nodename));
}

Result<config::Config> load_site_config(const Target& target) {
  auto config = config::load_config(target.config_path);
  TRY(config);
  if (!config->sites.contains(target.site)) {
    return fail("{} has no site \"{}\": its sites are {} and {}", target.config_path, target.site,
                config->sites.begin()->first, config->sites.rbegin()->first);
  }
  return config;
}

Session::Session(config::Config config, std::string site, const std::string& identity)
    : config_(std::move(config)),
      site_(std::move(site)),
      log_(identity, std::make_shared<spdlog::sinks::stderr_sink_mt>()) {
  log_.set_pattern("%Y-%m-%dT%H:%M:%S.%e%z %l %n: %v");
}

Result<std::unique_ptr<Session>> Session::open(const Target& target) {
  auto config = load_site_config(target);
  TRY(config);
  // etcd takes any of the group's certificates, and a promotion writes there before it gives
  // orders.
  const auto tls = os::make_tls_context(config->tls_dir, target.identity);
  if (!tls) {
    return fail("{}. Orders need the operator's folder: --config DIR/operator/cluster.toml",
                tls.error().message);
  }
  const auto subject = pki::read_subject(*SSL_CTX_get0_certificate(tls->get()));
  TRY(subject);
  if (subject->role != pki::Role::kOperator) {
    return fail("{}.crt has the role {}: commands need an operator's certificate", target.identity,
                pki::role_name(subject->role));
  }
  return open(std::move(*config), target.site, target.identity);
}

Result<std::unique_ptr<Session>> Session::open(config::Config config, const std::string& site,
                                               const std::string& identity) {
  auto session = std::make_unique<Session>(std::move(config), site, identity);
  auto runtime = os::Runtime::create(session->config_, identity);
  TRY(runtime);
  session->runtime_ = std::move(*runtime);
  auto etcd = etcd::connect(session->runtime_->context(), session->config_, site, identity);
  TRY(etcd);
  session->etcd_ = std::move(*etcd);
  session->desk_.emplace(session->env(), session->config_, session->waiter(),
                         [](const std::string& line) {
                           fmt::print("{}\n", line);
                           std::fflush(stdout);
                         });
  return session;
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
  return {runtime_->clock(), runtime_->loop(), runtime_->disk(), runtime_->network(), *etcd_, log_};
}

}  // namespace tidemark::cli
