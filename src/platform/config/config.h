// One group: both sites, their nodes and the shards. Plain data, valid once load_config made it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace tidemark::config {

struct Address {
  std::string host;
  std::uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

struct Site {
  std::string name;
  std::vector<Address> etcd;  // Client addresses, reached over mutual TLS.
};

struct Node {
  std::string name;
  std::string site;
  Address address;  // Where peers and the command line reach it, and where it listens.
  std::string data_dir;
  std::string nbd_socket;  // Default: DATA_DIR/nbd.sock.
  // NBD over TCP as well, so that an engine can run on another machine; that gain has no figure.
  // Off, since it has no authentication or encryption, and connections that write must keep to
  // ranges of their own. Set it only on a network that you trust. See
  // journal/decisions/nbd-server.md.
  std::optional<Address> nbd_address;
  // NBD over TLS, for the group's keys, so that backups and drills can run on other machines. Off,
  // since it takes a port. Set it for those. See journal/decisions/keys-and-roles.md.
  std::optional<Address> nbds_address;
  // Metrics and the status page, which let a monitor see the lag without the operator's key; that
  // gain has no figure. Off, since anyone who reaches the port can read them. Scraped 97 to 99
  // times a second, they took about 7% of a core. Set it if you monitor the group. See
  // journal/decisions/watch.md.
  std::optional<Address> http_address;
  // These skew the node's clock, which shows a wrong clock bound that one machine's shared clock
  // would hide; that gain was not measured. Zero, since they falsify the time. Set them only in
  // tests on one machine. See journal/measurements/lag.md.
  Nanos clock_offset{};
  double clock_drift_ppm = 0;
  std::string rack;  // Nodes of a site that may fail together. If empty, it is a rack by itself.
};

struct Volume {
  std::string name;
  std::uint64_t size = 0;
  std::string database;  // Volumes of one database are never parted. Default: name up to its dot.
  // By node: an existing raw file or block device to use in place of one under the data folder.
  std::map<std::string, std::string> paths;
  // Tells it from an earlier volume of the same name: it is of the accepted config that added it.
  // Zero if that is not known.
  std::uint64_t born = 0;
};

// Where a shard's copies lie in one site, if the order of nodes does not say. See group/rosters.h.
struct Seats {
  std::vector<std::string> members;  // The shard's home first, while it is one.
  std::uint64_t version = 0;         // Of its roster.
  // While a copy moves: the node that is no member yet or no more, and the member that stays.
  std::string extra;
  std::string stayer;
  std::vector<std::string> former;  // The members before, once `extra` is one of those.
  bool is_unasked = false;          // That move rebuilds the copy of a node that was away.
  std::string third;                // The third voter, if the order of nodes does not say.

  bool operator==(const Seats&) const = default;
};

struct Shard {
  std::string name;
  std::map<std::string, std::string> home;  // The home node in each site, by site name.
  std::vector<Volume> volumes;
  std::map<std::string, Seats> seats;  // By site. No file sets these.
};

// Whether a source shard sends its newest records to two other nodes of its site before answering.
enum class Mirrors { kAuto, kOn, kOff };
// Going back in time at the standby. Sizes are for each copy of a shard.
struct History {
  // Lets a drill or a promotion go back this far: at 800 volumes, going back 40 s took 3.0 s. Zero
  // keeps none, since it takes up to `size` of disk for each copy, and the lag grows if that disk
  // is slow. At 5,000 writes a second the median lag did not move. Set it if a mistake or
  // corruption that was replicated must be undone. See journal/decisions/history.md.
  Nanos window{};
  Nanos interval = 1min;
  std::uint64_t size = 64 * kGiB;
  // For each drill or verify.
  std::uint64_t view_size = 64 * kGiB;
  std::uint64_t view_memory = 256 * kMiB;
  Nanos longest_lock = 90 * 24h;  // Of a snapshot.

  bool operator==(const History&) const = default;
};

struct Failover {
  // Lets a source site that was down as a whole serve 5 s after its start, though the other site is
  // silent, with no operator. Off, since it then takes writes though it may have been replaced. Set
  // it if something else keeps a deposed site's engines off. See
  // journal/bugs/w33-unconfirmed-source.md.
  bool start_unconfirmed = false;
  // A shard is handed to its local copy this long after its node's last sign of life. None: only by
  // order.
  std::optional<Nanos> move_after = 5s;
  // The copies of a node that has been away this long are rebuilt on others, so the next loss finds
  // the group protected. None, so that an upgrade moves no copy. Set it if the other hosts have the
  // room, as `init` does. See journal/decisions/healing.md.
  std::optional<Nanos> rebuild_after;
};

// Empty ones if it has none there.
const Seats& seats_of(const Shard& shard, const std::string& site);
// Its first member there. That is the file's home, unless the copy has been moved from that node.
const std::string& home_of(const Shard& shard, const std::string& site);

struct Config {
  std::string group;
  std::string first_source;  // The source site of epoch 1.
  // Holds ca.crt, and NAME.crt with NAME.key for each node and for "operator".
  std::string tls_dir;

  bool replicate = true;  // False: serve and journal only, to measure what replication adds.
  // Bytes a second, for the whole group. It leaves the rest of the link to others; their gain was
  // not measured. None, since a backlog then drains no faster than the cap. Set it if the link is
  // shared or metered, well above the mean rate of writes. See journal/decisions/pacing.md.
  std::optional<std::uint64_t> bandwidth_cap;
  Nanos cut_period = 25ms;
  int standby_copies = 2;  // One or two. A site of one node keeps one.
  // With two, each shard has a current copy on another host of the source site, which serves within
  // 30 s of that host's loss. One, since that doubles the site's disk space and writes. Set it if
  // the hosts have the room. See journal/decisions/local-copies.md and
  // journal/decisions/handover.md.
  int source_copies = 1;
  Nanos cut_hold_limit = 2ms;
  Mirrors mirrors = Mirrors::kAuto;

  // Each is per shard.
  std::uint64_t journal_size = 256 * kMiB;
  std::uint64_t save_size = 4 * kGiB;  // Most old content kept for cycles held by reference.
  // A bound keeps more of the disk free in an outage; that gain was not measured. None, since the
  // spool takes only what the disk can spare, and a backlog beyond it must be read from the
  // volumes. Set it if other programs share the disk. See journal/decisions/spool.md.
  std::uint64_t spool_size = UINT64_MAX;
  History history;
  Failover failover;

  std::map<std::string, Site> sites;  // Exactly two.
  std::map<std::string, Node> nodes;
  std::map<std::string, Shard> shards;

  const std::string& other_site(const std::string& site) const {
    return sites.begin()->first == site ? sites.rbegin()->first : sites.begin()->first;
  }
  // The first `most` of the other nodes of its site, as they are chosen for mirrors and second
  // copies: those of other racks first. Without racks, they go by name, from the next on.
  std::vector<std::string> neighbours_of(const std::string& node,
                                         std::size_t most = SIZE_MAX) const;
  // The nodes of `site` that hold `shard`: the members of its seats, or else its home and the
  // home's first neighbour. For who serves it, see group/placement.h.
  std::vector<std::string> copies_of(const Shard& shard, const std::string& site) const;
  // The first of those in the site of `node` that is another node. Empty if there is none.
  std::string partner_of(const Shard& shard, const Node& node) const;
  bool has_copy_on(const std::string& shard, const Node& node) const;  // An extra one counts.
  std::vector<std::string> nodes_of(const std::string& site) const {
    std::vector<std::string> names;
    for (const auto& [name, node] : nodes) {
      if (node.site == site) names.push_back(name);
    }
    return names;
  }
};

}  // namespace tidemark::config
