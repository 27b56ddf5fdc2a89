#include "cli/client_log.h"

#include "status/site_status.h"

namespace tidemark::cli {

void ClientLog::follow(const nbd::Server& server) {
  std::map<std::string, nbd::Usage> now = server.usage();
  std::vector<std::string> came;
  std::vector<std::string> went;
  for (const auto& [volume, usage] : now) {
    const bool had_clients = by_volume_.contains(volume) && by_volume_[volume].clients > 0;
    if (had_clients != (usage.clients > 0)) (had_clients ? went : came).push_back(volume);
  }
  if (!came.empty()) log_.info("clients have opened {}", status::name_a_few(came));
  if (!went.empty()) log_.info("the last clients have left {}", status::name_a_few(went));
  by_volume_ = std::move(now);
}

}  // namespace tidemark::cli
