#include "node/export_names.h"

#include <cerrno>

#include "base/rules.h"
#include "status/coverage.h"

namespace tidemark::node {

std::map<std::string, std::string> ExportNames::lives() const {
  std::map<std::string, std::string> lives;
  if (!host_.has_node()) return lives;
  const admin::proto::NodeStatus status = host_.node().status({});
  for (const auto& shard : status.shards())
    lives.insert(shard.lives().begin(), shard.lives().end());
  return lives;
}

std::vector<std::string> ExportNames::names() const {
  std::vector<std::string> names = host_.names();
  auto life_of = lives();
  for (std::string& name : names) name = status::export_name(name, life_of[name]);
  return names;
}

// Up to 0.2.0, a first promotion stored this life, and left the URIs of the standby's Unix sockets
// valid. No other data was ever served under them. Later promotions put their ballot in the life.
bool ExportNames::keeps_plain_name(const std::string& life) const {
  const wire::Epoch& epoch = host_.node().record().epoch();
  return life == "2" && epoch.number() == 2 && !epoch.is_planned() &&
         !host_.keeper().seat().self().nbd_address;
}

Result<std::shared_ptr<nbd::Export>> ExportNames::open(const std::string& name) {
  const std::string volume =
      name.ends_with(status::kStaleSuffix) ? name : name.substr(0, name.find('@'));
  auto opened = host_.open(volume);
  const std::string life = lives()[volume];
  const std::string present = status::export_name(volume, life);
  if (!opened || name == present || (name == volume && keeps_plain_name(life)) ||
      !rule_holds("rename-what-went-back")) {
    return opened;
  }
  return std::unexpected(Error{
      fmt::format(
          "volume {} has moved or gone back, and is now {}: stop what used it, and attach anew",
          volume, present),
      ENOENT});
}

}  // namespace tidemark::node
