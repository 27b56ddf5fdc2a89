#include "status/older_image.h"

#include <algorithm>
#include <set>

#include "wire/members.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::status {
namespace {

// A copy that is in step describes the volumes of the committed cut, and not those of its image.
bool holds(const admin::proto::ShardStatus& copy, const wire::CutName& image) {
  return !copy.is_in_step() && copy.has_image() &&
         wire::cut_of(copy.image()) == wire::cut_of(image);
}

std::set<std::string> shards_with(const Answers& answers, const wire::CutName& image) {
  std::set<std::string> shards;
  for (const auto& [node, answer] : answers.nodes) {
    if (answer.record().epoch().number() != answers.highest.epoch().number()) continue;
    for (const admin::proto::ShardStatus& copy : answer.shards()) {
      if (holds(copy, image)) shards.insert(copy.name());
    }
  }
  return shards;
}

// A rejoin also waits for shards that the promoted cut lacked. The image from before it can do
// without one as that cut did, unless a node may be about to offer it.
bool is_needed(const Answers& answers, const wire::CutName& image, const std::string& shard) {
  if (!wire::is_member(answers.highest, shard)) return false;
  if (image.number() != 0 || wire::began_with(answers.highest.epoch(), shard)) return true;
  return std::ranges::any_of(answers.nodes, [&](const auto& node) {
    return std::ranges::any_of(node.second.shards(), [&](const admin::proto::ShardStatus& copy) {
      return copy.name() == shard && copy.phase() == admin::proto::ShardStatus::STARTING;
    });
  });
}

// A volume that the site never served has no write that the image from before a rejoin could lack,
// so it is no reason to withhold the rest of its database.
void overlook_new_volumes(const config::Config& config, const wire::CutName& image,
                          Answers& answers) {
  std::set<std::string> served;
  std::vector<admin::proto::ShardStatus*> holders;
  auto is_new = [](const admin::proto::ShardStatus& copy, const std::string& volume) {
    return std::ranges::count(copy.incomplete_volumes(), volume) > 0 &&
           !copy.database_of().contains(volume);
  };
  for (auto& [node, answer] : answers.nodes) {
    for (admin::proto::ShardStatus& copy : *answer.mutable_shards()) {
      if (!holds(copy, image) || !config.shards.contains(copy.name())) continue;
      holders.push_back(&copy);
      for (const config::Volume& volume : config.shards.at(copy.name()).volumes) {
        if (!is_new(copy, volume.name)) served.insert(volume.database);
      }
    }
  }
  for (admin::proto::ShardStatus* copy : holders) {
    auto& incomplete = *copy->mutable_incomplete_volumes();
    for (const config::Volume& volume : config.shards.at(copy->name()).volumes) {
      if (!is_new(*copy, volume.name) || !served.contains(volume.database)) continue;
      incomplete.erase(std::ranges::find(incomplete, volume.name));
    }
  }
}

bool is_whole(const config::Config& config, const Answers& answers, const wire::CutName& image) {
  const std::set<std::string> shards = shards_with(answers, image);
  return !shards.empty() && std::ranges::all_of(config.shards, [&](const auto& entry) {
    return shards.contains(entry.first) || !is_needed(answers, image, entry.first);
  });
}

}  // namespace

std::optional<wire::CutName> older_image(const config::Config& config, const Answers& answers) {
  const wire::CutName fork = wire::end_of_epoch(answers.highest.epoch().number() - 1);
  std::map<std::pair<std::uint64_t, CutId>, wire::CutName, std::greater<>> newest_first;
  for (const auto& [node, answer] : answers.nodes) {
    for (const admin::proto::ShardStatus& copy : answer.shards()) {
      const wire::CutName& image = copy.image();
      if (image.number() == 0 && wire::cut_of(image) != wire::cut_of(fork)) continue;
      newest_first[{image.number(), wire::cut_of(image).id}] = image;
    }
  }
  for (const auto& [rank, image] : newest_first) {
    if (is_whole(config, answers, image)) return image;
  }
  return std::nullopt;
}

Answers as_of(const config::Config& config, Answers answers, const wire::CutName& image) {
  // A shard that was detached since is part of this image all the same.
  const std::set<std::string> shards = shards_with(answers, image);
  wire::SiteRecord record = answers.highest;
  record.clear_members();
  for (const wire::Parting& parting : answers.highest.members().partings()) {
    if (parting.cut().number() <= image.number())
      *record.mutable_members()->add_partings() = parting;
  }
  for (const auto& [name, shard] : config.shards) {
    if (shards.contains(name) || is_needed(answers, image, name)) {
      wire::add_member(record, wire::shard_id(name));
    }
  }
  if (image.number() == 0) overlook_new_volumes(config, image, answers);
  *record.mutable_committed() = image;
  answers.highest = std::move(record);
  for (auto& [node, answer] : answers.nodes) {
    for (admin::proto::ShardStatus& copy : *answer.mutable_shards()) {
      copy.set_is_in_step(holds(copy, image));
      copy.set_committed_cut(image.number());
      copy.clear_live_cuts();
      copy.clear_lag_ns();
      if (copy.is_in_step() && copy.has_image_age_ns()) copy.set_lag_ns(copy.image_age_ns());
    }
  }
  return answers;
}

}  // namespace tidemark::status
