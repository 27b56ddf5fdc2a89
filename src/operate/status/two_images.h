// The two images of a standby whose commits leave shards behind; see wire/images.h. No I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "group/edition.h"
#include "status/survey.h"
#include "wire/images.h"

namespace tidemark::status {

struct SiteStatus;

// The rest of a SiteStatus speaks of the whole image.
struct NewestImage {
  std::uint64_t cut = 0;
  std::optional<Nanos> lag;
  bool has_image = false;
  bool is_promotable = false;
  std::vector<std::string> shards_left_behind;
  std::vector<std::string> left_behind;  // The databases that it would withhold for them.
  // At a standby: the whole image's lag when the source was last heard from. An upper bound.
  std::optional<Nanos> whole_lag_at_last_contact;
};

// What it costs a standby to keep earlier cuts than the committed one.
struct Keeping {
  std::uint64_t bytes = 0;
  // Until the first disk has no room to keep more and still be promoted. Unknown while none grows.
  std::optional<Nanos> time_left;
  std::string fullest_node;
};

std::vector<wire::Database> spanning_databases(const config::Config& config,
                                               const group::Edition& edition);

// Moves what a copy's status says of its image to `newest`.
void set_newest_apart(admin::proto::ShardStatus& copy);

// The answers as if that image were the only one.
Answers as_whole(Answers answers);
Answers as_newest(Answers answers);

// None while there is one image.
std::optional<NewestImage> newest_image_of(const config::Config& config, const SiteStatus& whole,
                                           const Answers& answers);
Keeping keeping_of(const Answers& answers);

// Of a promotion that withholds these volumes: the parted databases that it can give whole. It
// moves a shard to its other copy if only that has kept them.
std::vector<wire::Parting> choose_partings(const config::Config& config, const Answers& answers,
                                           const std::vector<std::string>& withheld,
                                           std::map<std::string, std::string>& node_of_shard);
// The volumes of each database that `epoch` takes back to a cut at which its owners have all of it.
std::set<std::string> whole_at_their_partings(const config::Config& config, const Answers& answers,
                                              const wire::Epoch& epoch);

}  // namespace tidemark::status
