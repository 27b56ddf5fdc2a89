// A simulated group whose config changes, under one chain of dependent writes across all volumes.
// Each write has a slot of its own, so an image shows exactly which writes it has.
#pragma once

#include <map>
#include <set>

#include "admin/desk.h"
#include "fake/world.h"
#include "simulator/files.h"
#include "simulator/shape.h"

namespace tidemark::node {

class Group {
 public:
  explicit Group(std::uint64_t seed, const simulator::Shape& shape = {});
  ~Group();

  fake::World world;
  config::Config file;                    // As every machine has it.
  std::string said;                       // By the commands.
  std::function<void()> after_next_line;  // That one says. It stalls meanwhile.

  fake::Machine& machine(const std::string& node);  // Also before its first start.
  void start(const std::string& node);
  void stop(const std::string& node);
  Status reload(admin::ReloadOptions options = {});
  // As simulator::Files::hand.
  Status hand(const std::string& node, bool waits = true);
  // As a reload that asks no node. The others get the config from this one.
  Status spread_from(const std::string& node);
  Host& host(const std::string& node) { return *machines_.at(node).host; }
  // Starts every node and the writes, and waits until the standby is promotable.
  Status start_all();
  // Makes a volume's file before its node does. On an east node it is the volume's first content.
  void prefill(const std::string& node, const std::string& shard, const config::Volume& volume);
  // Ends the writes to a volume, and closes it.
  void leave_alone(const std::string& volume);

  admin::Desk desk();
  status::SiteStatus look(const std::string& site) { return desk().look(site); }
  Status await(const std::string& site,
               const std::function<bool(const status::SiteStatus&)>& is_done);
  // Until the standby has all that was acknowledged before the call, of every volume it covers.
  Status await_commit(const std::string& site = "west");
  Status await_protection(const std::string& site = "west");
  // Kills east, and promotes west.
  Status fail_over();
  Status rejoin_east();
  Status switch_over(const std::string& site);

  Result<std::shared_ptr<nbd::Export>> open(const std::string& site, const std::string& name);
  // Checks that the volumes which `site` serves are a prefix of the chain. Gives their sizes.
  Result<std::map<std::string, std::uint64_t>> check_image(const std::string& site);
  void stop_writes();

  std::uint64_t failed_writes = 0;
  Nanos longest_write{};
  std::size_t writes() const { return chain_.size(); }
  std::size_t writes_in_image = 0;  // Up to the last one that check_image() found.

 private:
  struct Machine {
    config::Config config;
    std::unique_ptr<Host> host;
  };
  struct Write {
    std::string volume;
    std::uint64_t offset = 0;
    bool is_answered = false;
  };
  struct Volume {
    std::shared_ptr<nbd::Export> client;
    std::string node;
    Bytes first_content;
    std::set<std::uint64_t> used;
    bool is_left_alone = false;
  };

  Result<Bytes> read_all(nbd::Export& volume);
  void write_soon();
  void write_next();

  simulator::Files files_{world};
  fake::Machine& console_;
  std::map<std::string, Machine> machines_;
  std::map<std::string, Volume> volumes_;
  std::vector<Write> chain_;
  std::string awaited_node_;
  Lifetime writing_;
};

}  // namespace tidemark::node
