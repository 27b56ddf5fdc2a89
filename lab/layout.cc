#include "lab/layout.h"

#include <sys/un.h>

namespace tidemark::lab {
namespace {

constexpr gid_t kFirstGroup = 61000;

Members make_members(const Slot& slot, Site site, Member::Kind kind, int count) {
  const bool nodes = kind == Member::Kind::kNode;
  Members members;
  for (int number = 0; number < count; ++number) {
    const int index = nodes ? kEtcdMembers + number : number;
    members.push_back({.name = fmt::format("{}-{}{}", name_of(site), nodes ? "" : "etcd-", number),
                       .kind = kind,
                       .site = site,
                       .address = slot.member_address(site, index),
                       .group = kFirstGroup + index});
  }
  return members;
}

}  // namespace

Members Layout::etcd_of(Site site) const {
  return make_members(slot, site, Member::Kind::kEtcd, kEtcdMembers);
}

Members Layout::nodes_of(Site site) const {
  return make_members(slot, site, Member::Kind::kNode, site == Site::kEast ? hosts : standby_nodes);
}

Members Layout::everyone() const {
  Members all;
  for (const Site site : kSites) {
    for (const auto& some : {etcd_of(site), nodes_of(site)}) {
      all.insert(all.end(), some.begin(), some.end());
    }
  }
  return all;
}

Members Layout::active() const { return replicate ? everyone() : nodes_of(Site::kEast); }

Path Layout::nbd_socket_of(const Member& node) const {
  Path beside_data = data_of(node) / "nbd.sock";
  if (beside_data.native().size() < sizeof(sockaddr_un::sun_path)) return beside_data;
  return slot.run_folder() / (node.name + ".sock");
}

}  // namespace tidemark::lab
