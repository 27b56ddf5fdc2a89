#include "status/two_images.h"

#include <algorithm>
#include <ranges>

#include "base/rules.h"
#include "group/stays.h"
#include "status/site_status.h"
#include "wire/pack.h"

namespace tidemark::status {
namespace {

using Shard = admin::proto::ShardStatus;

template <typename Visit>
void for_each_copy(const Answers& answers, Visit visit) {
  for (const auto& [node, answer] : answers.nodes) {
    if (answer.record().epoch().number() != answers.highest.epoch().number()) continue;
    for (const Shard& copy : answer.shards()) visit(node, copy);
  }
}

// A source knows only what each shard was last told, so the latest news counts.
std::vector<std::uint64_t> ids_left_behind(const Answers& answers) {
  const auto* ids = &answers.highest.members().whole().left_behind();
  std::uint64_t latest = 0;
  for_each_copy(answers, [&](const std::string& /*node*/, const Shard& copy) {
    const bool is_of_source = !receives(copy) || copy.is_absent();
    const std::uint64_t cut = std::max(copy.committed_cut(), copy.newest().committed_cut());
    if (!is_of_source || cut <= latest) return;
    latest = cut;
    ids = &copy.left_behind();
  });
  return {ids->begin(), ids->end()};
}

void swap_images(Shard& copy) {
  static const auto kFieldsOfAnImage = [] {
    std::vector<const google::protobuf::FieldDescriptor*> fields;
    for (const int number :
         {Shard::kIsInStepFieldNumber, Shard::kCommittedCutFieldNumber, Shard::kLagNsFieldNumber,
          Shard::kDatedOnFieldNumber, Shard::kLiveCutsFieldNumber,
          Shard::kIncompleteVolumesFieldNumber, Shard::kWithheldVolumesFieldNumber,
          Shard::kPendingVolumesFieldNumber, Shard::kWholeSinceCutFieldNumber}) {
      fields.push_back(Shard::descriptor()->FindFieldByNumber(number));
    }
    return fields;
  }();
  Shard::GetReflection()->SwapFields(&copy, copy.mutable_newest(), kFieldsOfAnImage);
}

bool has_kept(const Shard& copy, const wire::CutName& cut, VolumeId volume) {
  return std::ranges::any_of(copy.keeping().cuts(), [&](const wire::Parting& kept) {
    return wire::cut_of(kept.cut()) == wire::cut_of(cut) &&
           (kept.volumes().empty() || wire::lists(kept, volume));
  });
}

// A copy that keeps a cut leaves out only volumes that have come since.
bool is_newer(const Shard& copy, const wire::CutName& cut, VolumeId volume) {
  return !has_kept(copy, cut, volume) &&
         std::ranges::any_of(copy.keeping().cuts(), [&](const wire::Parting& kept) {
           return wire::cut_of(kept.cut()) == wire::cut_of(cut);
         });
}

// The volumes of the shard that have parted, but that this copy cannot give as they were then.
std::set<std::string> not_kept(const config::Shard& shard, const Shard& copy,
                               const wire::SiteRecord& record) {
  std::set<std::string> lacking;
  for (const wire::Parting& parting : record.members().partings()) {
    for (const config::Volume& volume : shard.volumes) {
      const VolumeId id = volume_id(volume.name);
      if (wire::lists(parting, id) && !wire::is_later(parting, id) &&
          !has_kept(copy, parting.cut(), id) && !is_newer(copy, parting.cut(), id)) {
        lacking.insert(volume.name);
      }
    }
  }
  return lacking;
}

}  // namespace

std::vector<wire::Database> spanning_databases(const config::Config& config,
                                               const group::Edition& edition) {
  std::map<std::string, std::pair<std::uint64_t, std::uint64_t>> added_after;
  for (const auto& [cut, volumes] : group::arrivals_in(edition)) {
    for (const std::string& volume : volumes) added_after[volume] = cut;
  }
  std::map<std::string, wire::Database> all;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      wire::Database& database = all[volume.database];
      const VolumeId id = volume_id(volume.name);
      database.shards.insert(wire::shard_id(name));
      database.volumes.push_back(id);
      database.shard_of[id] = wire::shard_id(name);
      if (added_after.contains(volume.name)) database.added_after[id] = added_after[volume.name];
    }
  }
  std::vector<wire::Database> spanning;
  for (auto& [name, database] : all) {
    if (database.shards.size() > 1) spanning.push_back(std::move(database));
  }
  return spanning;
}

void set_newest_apart(admin::proto::ShardStatus& copy) { swap_images(copy); }

Answers as_whole(Answers answers) {
  for (auto& [node, answer] : answers.nodes) {
    if (!wire::has_two_images(answers.highest) || answer.fitness().lacks_to_go_back_bytes() == 0) {
      continue;
    }
    for (Shard& copy : *answer.mutable_shards()) {
      if (copy.keeping().changed_bytes() + copy.keeping().unsaved_bytes() == 0) continue;
      copy.set_is_in_step(false);
    }
  }
  answers.highest = wire::as_whole(std::move(answers.highest));
  return answers;
}

Answers as_newest(Answers answers) {
  const std::vector<std::uint64_t> behind = ids_left_behind(answers);
  answers.highest.mutable_members()->clear_whole();
  for (const std::uint64_t id : behind) wire::remove_member(answers.highest, wire::ShardId{id});
  for (auto& [node, answer] : answers.nodes) {
    for (Shard& copy : *answer.mutable_shards()) {
      if (copy.has_newest()) swap_images(copy);
      copy.clear_newest();
      copy.clear_left_behind();
      copy.clear_standby_members();
    }
  }
  return answers;
}

std::optional<NewestImage> newest_image_of(const config::Config& config, const SiteStatus& whole,
                                           const Answers& answers) {
  const std::vector<std::uint64_t> behind = ids_left_behind(answers);
  if (behind.empty() || whole.role == wire::Role::kDeposed) return std::nullopt;
  const SiteStatus status = summarize(config, whole.site, as_newest(answers));
  NewestImage newest{status.committed_cut, status.lag, status.has_image, status.is_promotable};
  for (const std::string& shard : std::views::keys(config.shards)) {
    if (std::ranges::binary_search(behind, std::to_underlying(wire::shard_id(shard)))) {
      newest.shards_left_behind.push_back(shard);
    }
  }
  newest.left_behind = databases_with(config, volumes_of(config, newest.shards_left_behind));
  std::optional<Nanos> silence;
  for_each_copy(answers, [&](const std::string& /*node*/, const Shard& copy) {
    if (!copy.has_silence_ns()) return;
    silence = std::min(silence.value_or(Nanos::max()), Nanos{copy.silence_ns()});
  });
  if (whole.lag) newest.whole_lag_at_last_contact = *whole.lag - silence.value_or(0ns);
  return newest;
}

Keeping keeping_of(const Answers& answers) {
  Keeping all;
  for (const auto& [node, answer] : answers.nodes) {
    double rate = 0;
    std::uint64_t free = UINT64_MAX;
    for (const Shard& copy : answer.shards()) {
      if (!copy.has_keeping()) continue;
      all.bytes += copy.keeping().bytes();
      rate += static_cast<double>(copy.keeping().bytes_per_second());
      free = std::min(free, copy.keeping().free_bytes());
    }
    if (rate == 0) continue;
    constexpr double kLongestSeconds = 1e9;
    const double seconds = std::min(static_cast<double>(free) / rate, kLongestSeconds);
    const auto left = duration_cast<Nanos>(seconds * 1s);
    if (all.time_left && *all.time_left <= left) continue;
    all.time_left = left;
    all.fullest_node = node;
  }
  return all;
}

std::vector<wire::Parting> choose_partings(const config::Config& config, const Answers& answers,
                                           const std::vector<std::string>& withheld,
                                           std::map<std::string, std::string>& node_of_shard) {
  const wire::SiteRecord& record = answers.highest;
  std::map<std::string, std::map<std::string, std::set<std::string>>> lacks;  // By shard and node.
  std::set<std::pair<std::string, std::string>> marked;
  std::map<std::pair<std::string, std::string>, std::uint64_t>
      own_image;  // Where the cut has none.
  for_each_copy(answers, [&](const std::string& node, const Shard& copy) {
    // The owner of a shard that the cut lacks overwrites the other copy wherever they differ.
    const bool spreads_bad = !wire::is_member(record, copy.name()) && copy.blocks().bad() > 0;
    if ((copy.keeping().has_marks() || spreads_bad) &&
        rule_holds("promote-the-copy-with-no-bad-old-block")) {
      marked.emplace(copy.name(), node);
    }
    const auto chosen = node_of_shard.find(copy.name());
    if (chosen == node_of_shard.end()) return;
    const bool is_whole = copy.is_in_step() && !is_in_doubt(answers.nodes.at(node), copy, answers);
    if (!wire::is_member(record, copy.name())) {
      if (!receives(copy)) return;
      own_image[{copy.name(), node}] = copy.image_cut();
    } else if (node != chosen->second && !is_whole) {
      return;
    }
    lacks[copy.name()][node] = not_kept(config.shards.at(copy.name()), copy, record);
  });
  std::set<std::string> lacking;
  for (const auto& [name, shard] : config.shards) {
    // A copy that the shard waits for may have kept the cut. The rest loses nothing by going back.
    if (node_of_shard.contains(name) && !lacks[name].contains(node_of_shard.at(name))) continue;
    if (!lacks.contains(name)) {
      lacking.merge(volumes_of(config, {name}));
      continue;
    }
    std::string& chosen = node_of_shard.at(name);
    auto& of_node = lacks.at(name);
    auto faults_of = [&, &name = name](const std::string& node) {
      return std::tuple(of_node[node].size(), UINT64_MAX - own_image[{name, node}],
                        marked.contains({name, node}));
    };
    for (const std::string& node : std::views::keys(of_node)) {
      if (faults_of(node) < faults_of(chosen)) chosen = node;
    }
    lacking.merge(of_node[chosen]);
  }
  std::erase_if(lacking, [&](const std::string& volume) {
    return std::ranges::any_of(record.members().partings(), [&](const wire::Parting& parting) {
      return wire::is_later(parting, volume_id(volume));
    });
  });
  std::set<std::uint32_t> wanted;
  for (const std::string& volume : withheld) wanted.insert(std::to_underlying(volume_id(volume)));
  for (const std::string& volume : whole_databases(config, lacking)) {
    wanted.erase(std::to_underlying(volume_id(volume)));
  }
  std::vector<wire::Parting> partings;
  for (const wire::Parting& parting : record.members().partings()) {
    for_each_copy(answers, [&](const std::string& /*node*/, const Shard& copy) {
      if (!lacks.contains(copy.name())) return;
      for (const config::Volume& volume : config.shards.at(copy.name()).volumes) {
        const VolumeId id = volume_id(volume.name);
        if (wire::lists(parting, id) && !wire::is_later(parting, id) &&
            is_newer(copy, parting.cut(), id)) {
          wanted.erase(std::to_underlying(id));
        }
      }
    });
    wire::Parting kept;
    *kept.mutable_cut() = parting.cut();
    for (const std::uint32_t volume : parting.volumes()) {
      if (!wanted.contains(volume)) continue;
      kept.add_volumes(volume);
      if (wire::is_later(parting, VolumeId{volume})) kept.add_later(volume);
    }
    if (!kept.volumes().empty()) partings.push_back(std::move(kept));
  }
  return partings;
}

std::set<std::string> whole_at_their_partings(const config::Config& config, const Answers& answers,
                                              const wire::Epoch& epoch) {
  std::set<std::string> whole;
  for_each_copy(answers, [&](const std::string& node, const Shard& copy) {
    if (!config.shards.contains(copy.name()) || epoch.owners().at(copy.name()) != node) return;
    for (const config::Volume& volume : config.shards.at(copy.name()).volumes) {
      const VolumeId id = volume_id(volume.name);
      auto goes_back = [&](const wire::Parting& parting) {
        return wire::lists(parting, id) && has_kept(copy, parting.cut(), id);
      };
      auto goes_blank = [&](const wire::Parting& parting) { return wire::is_later(parting, id); };
      if (std::ranges::any_of(epoch.partings(), goes_blank) ||
          (std::ranges::any_of(epoch.partings(), goes_back) &&
           std::ranges::count(copy.returnable_volumes(), volume.name) > 0)) {
        whole.insert(volume.name);
      }
    }
  });
  std::set<std::string> others;
  for (const auto& [name, shard] : config.shards) others.merge(volumes_of(config, {name}));
  std::erase_if(others, [&](const std::string& volume) { return whole.contains(volume); });
  for (const std::string& volume : whole_databases(config, others)) whole.erase(volume);
  return whole;
}

}  // namespace tidemark::status
