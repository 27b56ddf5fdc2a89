// An idle group whose tests lose copies of its one shard. s0 is at home on east-0 and west-0, and
// has its other copies on east-1 and west-1.
#pragma once

#include <gmock/gmock.h>

#include "admin/promotion.h"
#include "node/tests/group.h"
#include "restore/plan.h"
#include "simulator/expect.h"

namespace tidemark::node {

inline std::string error_of(const Status& outcome) {
  return outcome ? "" : outcome.error().message;
}

class CopiesRig : public testing::Test {
 protected:
  static constexpr std::uint64_t kSize = 64 * kKiB;

  explicit CopiesRig(int east_nodes = simulator::Shape{}.east_nodes)
      : group{1, {.east_nodes = east_nodes, .shards = 1, .source_copies = 2, .move_after = 2s}} {}

  void start_all();
  void run_for(Nanos time) { group.world.run_for(time); }
  // Gives the volume a file on that node, and adds the volume to s0 if it is new.
  void adopt(const std::string& volume, const std::string& node, const Bytes& content);
  Bytes file_on(const std::string& node, const std::string& path);  // Its first kSize bytes.
  bool has_set_aside(const std::string& node, const Bytes& content);
  void empty_the_disk_of(const std::string& node);  // And leaves it dead.

  Status write(const std::string& site, const std::string& volume, const Bytes& content);
  Bytes read(const std::string& site, const std::string& volume);  // Or the error's message.
  Status move_to(const std::string& node);
  Status restore(const std::string& site = "east");
  Status promote(const std::string& site, std::optional<admin::Image> image = {});
  Status rejoin(const std::string& site);

  Group group;
  const Bytes mail = Bytes(kSize, 'm');
  const Bytes later = Bytes(kSize, 'l');
  const Bytes blank = Bytes(kSize, '\0');
  restore::Plan plan;  // Of the last restore.

 private:
  std::map<std::string, fake::Machine*> consoles_{
      {"east", &group.world.add_operator("east-console", "east")},
      {"west", &group.world.add_operator("west-console", "west")}};
};

}  // namespace tidemark::node
