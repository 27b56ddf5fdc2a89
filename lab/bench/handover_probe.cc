#include "bench/handover_probe.h"

#include <libnbd.h>

#include <set>

#include "lab/stamp.h"
#include "workload/content.h"
#include "workload/link.h"
#include "workload/system.h"

namespace tidemark::bench {
namespace {

using workload::boot_time;

constexpr Nanos kInterval = 25ms;
constexpr Nanos kPatience = 30s;

workload::NbdHandle connect(const std::string& uri) {
  workload::NbdHandle client = workload::make_nbd_handle();
  nbd_connect_uri(client.get(), uri.c_str());
  return client;
}

bool write(const workload::NbdHandle& client) {
  const std::int64_t size = nbd_get_size(client.get());
  return size > 0 && nbd_zero(client.get(), workload::kSector, size - workload::kSector,
                              LIBNBD_CMD_FLAG_FUA) == 0;
}

}  // namespace

HandoverProbe::HandoverProbe(const workload::Exports& from,
                             std::function<Result<workload::Exports>()> to)
    : to_(std::move(to)) {
  std::set<std::string> hosts;
  for (const workload::Export& volume : from) {
    if (!hosts.insert(volume.host).second) continue;
    Client& client = *clients_.emplace_back(std::make_unique<Client>());
    workload::NbdHandle first = connect(volume.uri);
    if (write(first)) client.last_at_old = boot_time();
    client.thread = std::jthread(
        [this, &client, old = std::move(first), name = volume.volume](const std::stop_token& stop) {
          for (; !stop.stop_requested() && write(old); std::this_thread::sleep_for(kInterval)) {
            client.last_at_old = boot_time();
          }
          const Nanos deadline = boot_time() + kPatience;
          while (!write(connect(new_uri_of(name)))) {
            if (stop.stop_requested() || boot_time() > deadline) return;
            std::this_thread::sleep_for(kInterval);
          }
          client.first_at_new = boot_time();
        });
  }
}

std::string HandoverProbe::new_uri_of(const std::string& volume) {
  const std::scoped_lock lock(asking_);
  const auto exports = to_();
  return exports ? lab::uri_of(*exports, volume).value_or("") : "";
}

Result<Nanos> HandoverProbe::finish() {
  Nanos stopped = Nanos::max();
  Nanos resumed{};
  for (const auto& client : clients_) {
    client->thread.join();
    if (client->last_at_old == 0ns) return fail("a client could not write to the old source");
    if (client->first_at_new == 0ns) return fail("a client could not write to the new source");
    stopped = std::min(stopped, client->last_at_old);
    resumed = std::max(resumed, client->first_at_new);
  }
  return resumed - stopped;
}

}  // namespace tidemark::bench
