#include "cli/session.h"

#include <spdlog/sinks/stdout_sinks.h>

#include "config/load.h"
#include "etcd/client.h"

namespace tidemark::cli {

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
  if (config->nodes.contains(target.identity)) {
    return fail("{} is a node's certificate: commands need an operator's", target.identity);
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
  return session;
}

env::Env Session::env() {
  return {runtime_->clock(), runtime_->loop(), runtime_->disk(), runtime_->network(), *etcd_, log_};
}

}  // namespace tidemark::cli
