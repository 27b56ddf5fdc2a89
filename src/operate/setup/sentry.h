// Watches, on a thread of its own, what a promotion needs and a running node would not notice
// losing: certificates that are still valid, and an etcd that takes writes.
#pragma once

#include <boost/asio/io_context.hpp>
#include <mutex>
#include <thread>

#include "etcd/checkup.h"
#include "status/fitness.pb.h"

namespace tidemark::setup {

class Sentry {
 public:
  // `config` must outlive it, and is read only in watch_etcd().
  Sentry(const config::Config& config, const std::string& node);
  ~Sentry();

  // One node's word on etcd is enough, so it asks only while it is told to.
  void watch_etcd(bool watches);
  void describe(admin::proto::Fitness& fitness);

 private:
  void look();
  void note(std::optional<etcd::Condition> condition);

  const config::Config& config_;
  const std::string site_;
  const etcd::Credentials credentials_;

  std::mutex mutex_;
  std::vector<config::Address> members_;  // Empty: it does not ask.
  admin::proto::Fitness found_;

  boost::asio::io_context io_;
  boost::asio::steady_timer timer_{io_};
  std::optional<etcd::Checkup> checkup_;
  etcd::Elections elections_;
  std::uint64_t rounds_ = 0;
  std::optional<etcd::Condition> before_;
  bool had_unusable_files_ = false;
  std::thread thread_;
};

}  // namespace tidemark::setup
