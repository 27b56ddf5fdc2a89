#include "simulator/part.h"

namespace tidemark::simulator {

Parts parts_of(const config::Config& config) {
  Parts parts;
  for (const auto& [name, shard] : config.shards) {
    const config::Volume& first = shard.volumes.front();
    for (const config::Volume& volume : shard.volumes) {
      const bool joins = volume.name == name + ".data" && volume.database == first.database;
      const std::string& part = &volume == &first || joins ? name : volume.name;
      parts.try_emplace(part, Part{part, name}).first->second.volumes.push_back(volume);
    }
  }
  return parts;
}

}  // namespace tidemark::simulator
