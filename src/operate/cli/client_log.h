// Keeps a node's figures for each volume, and logs which volumes gained or lost all their clients.
#pragma once

#include <spdlog/logger.h>

#include "nbd/server.h"

namespace tidemark::cli {

class ClientLog {
 public:
  explicit ClientLog(spdlog::logger& log) : log_(log) {}

  // At most two lines a call, however many clients come and go.
  void follow(const nbd::Server& server);
  const std::map<std::string, nbd::Usage>& by_volume() const { return by_volume_; }

 private:
  spdlog::logger& log_;
  std::map<std::string, nbd::Usage> by_volume_;
};

}  // namespace tidemark::cli
