#include "lab/network.h"

#include <net/if.h>

#include "lab/process.h"

namespace tidemark::lab {
namespace {

// Members of a site share a namespace, where the kernel would give a connection any local source
// address. `identity` gives it the address of the member that opened it, as if each had a machine.
constexpr std::string_view kFirewall = R"(
table ip lab {
  map member_address { typeof meta skgid : ip saddr; }
  set itself { type ipv4_addr . ipv4_addr; }
  set isolated { type ipv4_addr; }
  set cut { type ifname; }
  chain identity {
    type nat hook postrouting priority srcnat;
    snat to meta skgid map @member_address
  }
  chain faults {
    type filter hook prerouting priority raw;
    iifname @cut drop
    ip saddr . ip daddr @itself accept
    ip saddr @isolated drop
    ip daddr @isolated drop
  }
}
)";

// Without the second, a late packet would skip the translation above and reset its connection.
constexpr std::string_view kKernelSettings = R"(
net.ipv4.ip_forward = 0
net.netfilter.nf_conntrack_tcp_be_liberal = 1
)";

Status configure_host(std::string_view script) {
  TRY(run({{"ip", "-batch", "-"}}, script));
  return {};
}

std::string identity_of(const Member& member) {
  return fmt::format(
      "add element lab member_address {{ {0} : {1} }}\n"
      "add element lab itself {{ {1} . {1} }}\n",
      member.group, member.address);
}

Status build_site(const Layout& layout, Site site) {
  const Slot& slot = layout.slot;
  TRY(configure_host(
      fmt::format("netns add {0}\n"
                  "link add {1} up type veth peer name host netns {0}\n"
                  "address add {2}/30 dev {1}\n"
                  "route add {3} via {4}\n",
                  slot.namespace_name(site), slot.host_device(site), slot.host_address(site),
                  slot.member_subnet(site), slot.gateway_address(site))));
  TRY(configure_site(slot, site, {"ip", "-batch", "-"},
                     fmt::format("link set lo up\n"
                                 "link set host up\n"
                                 "address add {}/30 dev host\n"
                                 "route add local {} dev lo\n",
                                 slot.gateway_address(site), slot.member_subnet(site))));
  std::string firewall(kFirewall);
  for (const Member& member : layout.everyone()) {
    if (member.site == site) firewall += identity_of(member);
  }
  TRY(configure_site(slot, site, {"nft", "-f", "-"}, firewall));
  return configure_site(slot, site, {"sysctl", "-p-"}, kKernelSettings);
}

// Adding first makes the removal of an absent element succeed. The script is one transaction.
Status update_set(const Slot& slot, std::string_view set, std::string_view elements, bool present) {
  const auto element = fmt::format("element lab {} {{ {} }}\n", set, elements);
  const auto script = "add " + element + (present ? "" : "delete " + element);
  for (const Site site : kSites) TRY(configure_site(slot, site, {"nft", "-f", "-"}, script));
  return {};
}

}  // namespace

Status configure_site(const Slot& slot, Site site, std::vector<std::string> tool,
                      std::string_view script) {
  TRY(run({.argv = std::move(tool), .network = slot.namespace_path(site)}, script));
  return {};
}

Status build_network(const Layout& layout) {
  for (const Site site : kSites) TRY(build_site(layout, site));
  return {};
}

Status add_to_network(const Slot& slot, const Member& member) {
  return configure_site(slot, member.site, {"nft", "-f", "-"}, identity_of(member));
}

Status remove_network(const Slot& slot) {
  std::string script;
  for (const Site site : kSites) {
    // A namespace takes its devices with it only later, when the slot may have a new owner.
    if (::if_nametoindex(slot.host_device(site).c_str()) != 0) {
      script += fmt::format("link delete {}\n", slot.host_device(site));
    }
    if (exists(slot.namespace_path(site))) {
      script += fmt::format("netns delete {}\n", slot.namespace_name(site));
    }
  }
  return configure_host(script);
}

Status set_link_cut(const Slot& slot, bool cut) { return update_set(slot, "cut", "wan", cut); }

Status set_isolated(const Slot& slot, const Members& members, bool isolated) {
  std::string addresses;
  for (const Member& member : members) addresses += member.address + ",";
  return update_set(slot, "isolated", addresses, isolated);
}

}  // namespace tidemark::lab
