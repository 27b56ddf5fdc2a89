// The promoted site goes on writing while it is compared. So the deposed image must have all that
// was answered, and each byte of it must be exported, unless the promoted site has had it too.
#include "inspect/divergence.h"
#include "simulator/commands.h"
#include "simulator/rollbacks.h"

namespace tidemark::simulator {
namespace {

Result<Image> read_fenced(Cluster& cluster, Chore& chore, const std::string& name,
                          const Part& part) {
  Image image;
  for (const config::Volume& volume : part.volumes) {
    node::Node* node = cluster.hosts().node(name);
    if (node == nullptr) return fail("{} is away", name);
    const auto opened = node->open(volume.name + std::string(status::kStaleSuffix));
    TRY(opened);
    // An interruption leaves the read under way.
    const auto data = std::make_shared<std::optional<Result<Bytes>>>();
    (*opened)->read(0, static_cast<std::uint32_t>((*opened)->size()),
                    [data](Result<Bytes> read) { *data = std::move(read); });
    chore.wait_until([&] { return data->has_value(); });
    TRY(**data);
    image += ***data;
  }
  image.resize(zeroed_image(part).size());
  return image;
}

}  // namespace

Status salvage_by_comparing(Cluster& cluster, Chore& chore, admin::Desk& desk,
                            const status::SiteStatus& deposed, const Part& part) {
  const status::SiteStatus source = desk.look(deposed.epoch.source_site());
  if (!source.is_serving || source.epoch.number() != deposed.epoch.number() ||
      !source.node_of_shard.contains(part.shard)) {
    return fail("{} does not serve {}", source.site, part.shard);
  }
  const std::string& node = deposed.node_of_shard.at(part.shard);
  // A disk that was swapped may be an old one, which is compared but exports nothing.
  auto is_swapped = [&] { return cluster.hosts().swapped_at(node) != Nanos::min(); };
  auto salvaged = is_swapped() ? zeroed_image(part) : read_fenced(cluster, chore, node, part);
  TRY(salvaged);
  Image promoted = cluster.oracle().promoted_image(deposed.epoch, part.name).value();
  promoted.resize(salvaged->size());
  Image left_out = *salvaged;
  auto save = [&](const std::string&, const inspect::Finding& found) {
    if (const auto place = place_of(part, volume_id(found.volume))) {
      const std::uint64_t at = place->offset + found.offset;
      salvaged->replace(at, found.length, found.content);
      left_out.replace(at, found.length, promoted, at, found.length);
    }
    return Status{};
  };
  const std::vector<inspect::Divergence::Pair> pairs{
      {part.shard, node, source.node_of_shard.at(part.shard)}};
  std::optional<inspect::Divergence> divergence;
  TRY(chore.await<Status>([&](const auto& done) {
    divergence.emplace(
        cluster.console(deposed.site).env(), desk.config(), pairs,
        inspect::Divergence::Events{save, [](const std::string&) { return Status{}; }, done});
  }));
  if (is_swapped()) return {};
  cluster.oracle().check_salvage(deposed.epoch, part.name, *salvaged,
                                 is_half_rolled_back(deposed, part));
  cluster.oracle().check_left_out(deposed.epoch, part.name, left_out);
  return {};
}

}  // namespace tidemark::simulator
