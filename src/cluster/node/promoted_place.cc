#include "node/promoted_place.h"

namespace tidemark::node {

using restore::proto::Promoted;

std::optional<Promoted> promoted_place_of(const Copy& copy) {
  const proto::ShardState& state = copy.disk.state();
  if (state.promoted().epoch() == copy.epoch()) return state.promoted();
  if (state.served_epoch() != copy.epoch() || state.promoted_lsn() == 0) return std::nullopt;
  Promoted place;
  place.set_epoch(copy.epoch());
  place.set_lsn(state.promoted_lsn());
  place.set_is_of_a_tail(state.is_promoted_lsn_of_a_tail());
  return place;
}

void PromotedPlaceEnquiry::on_owners_call() {
  if (!wire::feeds_second_copies(copy_.record, copy_.node.site)) return;
  owner_.emplace(copy_.env, copy_.shard.name, copy_.other_copy());
  owner_->ask({}, {}, [this](const Result<restore::proto::Reply>& reply) {
    auto place = promoted_place_of(copy_);
    if (reply && reply->standing().promoted().epoch() == copy_.epoch() &&
        restore::raise(place, reply->standing().promoted())) {
      *copy_.disk.state().mutable_promoted() = *place;
      copy_.disk.save_state([] {});
    }
    owner_.reset();
  });
}

}  // namespace tidemark::node
