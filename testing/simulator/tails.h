// Which neighbours etcd has said to keep a shard's last writes, and since when.
#pragma once

#include <map>
#include <set>
#include <string>

#include "mirror/shard_key.h"
#include "simulator/hosts.h"

namespace tidemark::simulator {

class Tails {
 public:
  explicit Tails(Hosts& hosts);

  // The node was given a tail of the shard, and has since lost its disk or left the config.
  bool is_lost(const std::string& shard, const std::string& node) const;
  // The same of any of the tails that etcd named last for the shard, though it names none now.
  bool has_lost_one_of_the_last(const std::string& shard) const;

 private:
  void on_write(const std::string& key, const env::Entry& entry);

  Hosts& hosts_;
  std::set<std::uint64_t> known_;
  std::map<std::pair<std::string, std::string>, Nanos> newest_named_at_;  // By key and node.
  std::map<std::string, mirror::ShardKey> last_with_tails_;               // By key.
  Lifetime lifetime_;
};

}  // namespace tidemark::simulator
