// Who is in a lab, and where each member's addresses and files are. Plain data.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "lab/slot.h"

namespace tidemark::lab {

inline constexpr int kEtcdMembers = 3;
inline constexpr int kNodePort = 7400;
inline constexpr int kHttpPort = 7403;
inline constexpr int kEtcdClientPort = 2379;
inline constexpr int kEtcdPeerPort = 2380;

// One process of a site: a node ("east-0") or an etcd member ("east-etcd-0").
struct Member {
  enum class Kind { kEtcd, kNode };
  std::string name;
  Kind kind;
  Site site;
  std::string address;
  gid_t group;  // Its own in the site, so that the firewall can tell whose a socket is.

  bool is_node() const { return kind == Kind::kNode; }
  int port() const { return is_node() ? kNodePort : kEtcdClientPort; }
  std::string endpoint() const { return fmt::format("{}:{}", address, port()); }
};
using Members = std::vector<Member>;

struct Layout {
  Path dir;
  Slot slot;
  int hosts;
  int standby_nodes;
  bool replicate;

  Members etcd_of(Site site) const;
  Members nodes_of(Site site) const;
  Members everyone() const;  // All that the config names.
  Members active() const;    // Without replication, only the east's nodes.

  Path config_file() const { return dir / "cluster.toml"; }
  Path tls_folder() const { return dir / "tls"; }
  Path tls_file(std::string_view name, std::string_view extension) const {
    return tls_folder() / fmt::format("{}.{}", name, extension);
  }
  Path data_folder() const { return dir / "data"; }
  Path data_of(const Member& member) const { return data_folder() / member.name; }
  Path snapshot_of(const Member& member) const { return data_folder() / (member.name + ".old"); }
  Path log_folder() const { return dir / "logs"; }
  Path log_of(const std::string& name) const { return log_folder() / (name + ".log"); }
  Path record_of(const std::string& name) const { return slot.record_folder() / name; }
  Path nbd_socket_of(const Member& node) const;
};

}  // namespace tidemark::lab
