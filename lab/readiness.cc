// Waiting until a lab can be used.
#include <libnbd.h>

#include "config/load.h"
#include "lab/lab.h"
#include "workload/link.h"

namespace tidemark::lab {
namespace {

Status check_export(const std::string& socket, const std::string& volume) {
  const workload::NbdHandle client = workload::make_nbd_handle();
  nbd_handle* handle = client.get();
  bool going = nbd_set_export_name(handle, volume.c_str()) == 0 &&
               nbd_aio_connect_unix(handle, socket.c_str()) == 0;
  while (going && nbd_aio_is_connecting(handle) != 0) going = nbd_poll(handle, 2000) > 0;
  if (going && nbd_aio_is_ready(handle) != 0 && nbd_is_read_only(handle) == 0) {
    nbd_shutdown(handle, 0);
    return {};
  }
  return fail("{} cannot be opened for writing at {}", volume, socket);
}

// Until then a node runs on its own file, and as it takes the config it calls the others anew.
Status check_configs(const Layout& layout) {
  for (const Member& member : layout.everyone()) {
    if (member.is_node() &&
        !read_file(layout.log_of(member.name)).contains("runs on the group's config")) {
      return fail("{} does not run on the group's config", member.name);
    }
  }
  return {};
}

}  // namespace

Status Lab::wait_until_ready(Nanos limit) const {
  auto group = config::load_config(layout_.config_file());
  TRY(group);
  auto& unseen = group->shards;
  const auto check_ready = [&]() -> Status {
    if (layout_.replicate) {
      const auto west = status(Site::kWest);
      TRY(west);
      if (west->value("promotable", nlohmann::json()) != true)
        return fail("the west says {}", west->dump());
      TRY(check_configs(layout_));
    }
    for (; !unseen.empty(); unseen.erase(unseen.begin())) {
      const config::Shard& shard = unseen.begin()->second;
      const config::Node& home = group->nodes.at(shard.home.at(name_of(Site::kEast)));
      TRY(check_export(home.nbd_socket, shard.volumes.at(0).name));
    }
    return {};
  };

  Status ready;
  TRY(poll_until(limit, 100ms, [&]() -> Result<bool> {
    TRY(check_running(layout_.active()));
    return (ready = check_ready()).has_value();
  }));
  if (ready) return {};
  return fail("the lab is not ready after {} s (logs are in {}): {}", limit / 1s,
              layout_.log_folder().string(), ready.error().message);
}

}  // namespace tidemark::lab
