// Real etcd processes for one test, on a loopback address of its own, asking for certificates.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "config/config.h"

namespace tidemark::etcd {

class RealEtcd {
 public:
  explicit RealEtcd(std::size_t members);
  RealEtcd(const RealEtcd&) = delete;
  ~RealEtcd();

  // Group "mail" with site "a", and the certificate of node "a1".
  const config::Config& config() const { return config_; }

  void start(std::size_t member);
  void kill(std::size_t member);
  void pause(std::size_t member);
  void resume(std::size_t member);

 private:
  config::Config config_;
  std::vector<std::string> peer_urls_;
  std::vector<pid_t> processes_;
};

}  // namespace tidemark::etcd
