#include "restore/later_cut.h"

#include <google/protobuf/util/message_differencer.h>

#include "wire/pack.h"

namespace tidemark::restore {
namespace {

using Differencer = google::protobuf::util::MessageDifferencer;
using history::proto::Reply;
using history::proto::State;

// All that a plan takes from a copy's state, but for cuts and positions.
State volumes_in(const State& state) {
  State volumes;
  volumes.set_epoch(state.epoch());
  volumes.set_is_in_step(state.is_in_step());
  *volumes.mutable_whole_sizes() = state.whole_sizes();
  *volumes.mutable_withheld() = state.withheld();
  *volumes.mutable_lives() = state.lives();
  *volumes.mutable_sector_bytes() = state.sector_bytes();
  *volumes.mutable_parted_at() = state.parted_at();
  return volumes;
}

// A state describes the image, not the view. But sizes and lives never come back, so a view has
// what two images have that it lies between.
bool has_planned_volumes(const ShardPlan& plan, const Reply& view) {
  const State& state = plan.is_second_copy ? view.state().second_copy() : view.state();
  const std::uint64_t cut = view.pinned().cut().number();
  // Writes may follow a void seal.
  if (plan.is_final && !Differencer::Equals(plan.described.image_source(), state.image_source())) {
    return false;
  }
  return plan.described.image_cut().number() <= cut && cut <= state.image_cut().number() &&
         Differencer::Equals(volumes_in(plan.described), volumes_in(state));
}

}  // namespace

std::optional<wire::CutName> later_cut(const wire::CutName& planned, std::span<const Pinned> all) {
  std::optional<wire::CutName> common;
  for (const auto& [plan, views] : all) {
    if (!may_take_a_later_cut(plan)) return std::nullopt;
    for (const Reply& view : views) {
      const wire::CutName& cut = view.pinned().cut();
      if (cut.number() < planned.number() || !has_planned_volumes(plan, view)) return std::nullopt;
      if (plan.is_final && !plan.key.shard_key.is_void()) continue;
      if (common && wire::cut_of(*common) != wire::cut_of(cut)) return std::nullopt;
      common = cut;
    }
  }
  return common.value_or(planned);
}

}  // namespace tidemark::restore
