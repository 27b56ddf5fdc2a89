// What a command works with: the config, and the real clock, network and etcd of one site.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "admin/desk.h"
#include "config/config.h"
#include "os/await.h"

namespace tidemark::cli {

// The options that every command on a site takes.
struct Target {
  std::string config_path;
  std::string site;
  std::string identity = "operator";

  // For the nodes' logs: the certificate, which operators share, and the login and host, unproven.
  std::string person() const;
};

// Loads the config, and checks that it has the site.
Result<config::Config> load_site_config(const Target& target);

class Session {
 public:
  static Result<std::unique_ptr<Session>> open(const Target& target);
  static Result<std::unique_ptr<Session>> open(config::Config config, const std::string& site,
                                               const std::string& identity);
  Session(config::Config config, std::string site, const std::string& identity);

  const config::Config& config() const { return config_; }
  config::Config& changing_config() { return config_; }  // For a node that reloads.
  const std::string& site() const { return site_; }
  os::Runtime& runtime() const { return *runtime_; }
  env::Env env();

  admin::Survey survey();  // Of the site.
  admin::SiteStatus look(admin::Survey& survey);
  // The same, but gives a site that is starting, or is being fenced, a few seconds to finish.
  admin::SiteStatus look_once_fenced(admin::Survey& survey);
  admin::SiteStatus look_at(const std::string& site) { return desk().look(site); }
  void sleep(Nanos time) { desk().sleep(time); }
  admin::Desk& desk() { return *desk_; }  // It speaks on the standard output.

  // Calls `start` with a callback, and runs the loop until that is given a T.
  template <typename T, typename Start>
  T await(Start start) {
    return os::await<T>(*runtime_, std::move(start));
  }
  // The same for a callback that is given nothing.
  admin::Desk::Await waiter();

 private:
  config::Config config_;
  std::string site_;
  spdlog::logger log_;
  std::unique_ptr<os::Runtime> runtime_;
  std::unique_ptr<env::Etcd> etcd_;
  std::optional<admin::Desk> desk_;
};

}  // namespace tidemark::cli
