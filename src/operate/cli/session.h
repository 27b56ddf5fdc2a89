// What a command works with: the config, and the real clock, network and etcd of one site.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "admin/desk.h"
#include "config/document.h"
#include "group/lines.h"
#include "os/await.h"
#include "setup/key_ring.h"

namespace tidemark::cli {

// The options that every command on a site takes.
struct Invocation {
  std::string config_path;
  std::string site;
  std::string identity = "operator";

  // For the nodes' logs: the certificate, which operators share, and the login and host, unproven.
  std::string person() const;
};

// Loads the file, and checks that it has the site.
Result<config::Document> load_site_file(const Invocation& invocation);

class Session {
 public:
  // As an operator, on the config that the site's nodes hold.
  static Result<std::unique_ptr<Session>> open(const Invocation& invocation);
  // The same, but on the file as it is.
  static Result<std::unique_ptr<Session>> open(const Invocation& invocation,
                                               const config::Document& file);
  static Result<std::unique_ptr<Session>> open(config::Config config, const std::string& site,
                                               const std::string& identity);
  Session(config::Config config, std::string site, const std::string& identity);

  const config::Config& config() const { return config_; }
  config::Config& changing_config() { return config_; }  // For a node.
  // Replaces the config, which is that of `file`, with the latest that the site's nodes hold.
  Status take_group_config(const config::Document& file, const std::string& path,
                           Nanos stall_grace);
  // For a command that runs on: what to ask the site's nodes, whether their replies show that the
  // group has another config by now, and taking that. Nothing may be using the old one then.
  group::proto::Request request_for_later_config() const;
  bool is_outdated_by(const group::Replies& replies) const;
  Status retake_group_config(Nanos stall_grace);
  // Fails if a node of `site` has a volume, or a part of one, that this config lacks: the sites may
  // differ, and a reload may have come since. Call it before speaking for every volume.
  // One that this config has removed counts too, unless it may. False if no node has answered.
  Result<bool> check_nothing_is_left_out(const std::string& site, bool may_be_removed = false);
  // The file's volumes of databases that this config lacks, unless it has removed them. The other
  // site may have accepted a reload that never came here.
  std::set<std::string> volumes_only_in_the_file() const;
  // Of that config. Empty if no node that answered holds one.
  const std::string& group_text() const { return group_text_; }
  const group::Edition& edition() const { return edition_; }  // The same.
  const std::string& site() const { return site_; }
  os::Runtime& runtime() const { return *runtime_; }
  setup::KeyRing& key_ring() { return key_ring_; }
  env::Env env();
  env::Etcd& etcd_of(const std::string& site) const { return *etcds_.at(site); }

  status::Survey survey();  // Of the site.
  status::SiteStatus look(status::Survey& survey);
  // The same, but gives a site that is starting, or is being fenced, a few seconds to finish.
  status::SiteStatus look_once_fenced(status::Survey& survey);
  status::SiteStatus look_at(const std::string& site) { return desk().look(site); }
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
  group::Replies ask_for_configs(const std::string& site, Nanos stall_grace);
  Result<config::Document> open_edition(const group::Edition& edition) const;

  config::Config config_;
  config::Document file_;
  std::string path_;        // Of the file.
  group::Edition edition_;  // That `config_` was taken from, if any.
  bool has_unlike_drafts_ = false;
  std::uint64_t known_rosters_ = 0;  // As in group.proto.
  std::string group_text_;
  std::string site_;
  spdlog::logger log_;
  setup::KeyRing key_ring_;
  std::unique_ptr<os::Runtime> runtime_;
  std::map<std::string, std::unique_ptr<env::Etcd>> etcds_;  // By site.
  std::optional<admin::Desk> desk_;
};

}  // namespace tidemark::cli
