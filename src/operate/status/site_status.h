// What the nodes' answers say about a site as a whole.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/config.h"
#include "status/coverage.h"
#include "status/fitness.h"
#include "status/problem.h"
#include "status/survey.h"
#include "status/two_images.h"
#include "wire/record.h"

namespace tidemark::status {

inline constexpr std::uint64_t kSmallBacklogBytes = 256 * kKiB;  // A shard with less keeps up.

enum class State {
  kStreaming,     // Cuts are committed as they are made.
  kCatchingUp,    // A backlog is being sent.
  kCopying,       // The standby has no image yet, and is getting one.
  kStalled,       // The recovery point stands still; `problems` says why.
  kDisconnected,  // No shard reaches the other site.
  kStarting,
  kUnreplicated,
  kFencing,  // Deposed, but a node has not heard so, and may still take writes.
  kFenced,
  kUnreachable,  // No node of this site answers.
};
std::string_view to_string(State state);

struct SiteStatus {
  std::string site;
  wire::Role role = wire::Role::kStandby;
  wire::Epoch epoch;
  State state = State::kUnreachable;
  bool has_image = false;  // A standby with a copy of every shard at `committed_cut`.
  // And that cut is not only the word of disks that may be old, and `fitness` has no obstacle.
  bool is_promotable = false;
  bool is_connected = false;        // Some shard reaches the other site.
  std::string promotion_doubt;      // Unless it is promotable: why it may be all the same.
  bool is_serving = false;          // Every shard that the cuts cover takes writes.
  bool serves_every_shard = false;  // So do those that are detached or new.
  // Deposed: every node that answers knows it, and each shard's last writes can be salvaged.
  bool is_wholly_fenced = false;
  std::uint64_t committed_cut = 0;
  std::optional<Nanos> lag;  // An upper bound at Answers::answered_at.
  // At a promoted source with no standby: the greatest of any shard, if all are known.
  std::optional<Nanos> second_copy_lag;
  std::uint64_t backlog_bytes = 0;
  std::string slowest_shard;  // The one that holds the group back, if any does.
  std::string leader;
  std::vector<std::string> shards_without_image;  // Or whose node does not answer.
  Problems problems;
  Fitness fitness;
  // The fields above speak of the shards that the cuts cover, and this of the rest.
  Coverage coverage;
  // At a source: those that neither take writes nor have a stand-in that keeps the cuts going.
  std::vector<std::string> absent_shards;
  // Machines whose loss would now stall the recovery point or leave no image, each with the reason.
  std::vector<std::string> exposures;
  std::map<std::string, admin::proto::LocalCopy>
      local_copies;                                  // At a source that keeps them, by shard.
  std::map<std::string, std::string> node_of_shard;  // At a standby: of a copy that is in step.
  // At a standby: a later cut than the committed one that some copy of every shard holds.
  std::optional<wire::CutName> complete_cut;

  std::optional<wire::CutName> older_image;  // Unless it has_image. See status/older_image.h.

  std::optional<NewestImage> newest;  // While there are two images.
  Keeping keeping;

  // For a salvage, at the promoted site.
  std::set<std::string> serving_shards;
  std::map<std::string, wire::Position> parent_positions;  // As in ShardStatus.

  // For a switchover, at the source.
  std::size_t quiesced_shards = 0;
  bool is_quiesced = false;
  bool wrote_until_fenced = false;
  // Once every shard is quiesced and has delivered all: any cut from this on holds every write.
  std::optional<std::uint64_t> drained_from_cut;

  std::optional<bool> promotable() const {
    return promotion_doubt.empty() ? std::optional(is_promotable) : std::nullopt;
  }
};

SiteStatus summarize(const config::Config& config, const std::string& site, const Answers& answers);

// "a, b, c and 57 more".
std::string name_a_few(const std::vector<std::string>& names);

}  // namespace tidemark::status
