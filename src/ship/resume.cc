#include "ship/resume.h"

#include <algorithm>

#include "base/rules.h"
#include "ship/digest.h"
#include "wire/pack.h"

namespace tidemark::ship {
namespace {

struct Plan {
  std::uint64_t batches = 0;  // To go on counting from.
  std::optional<proto::Comparison> comparison;
};

struct Facts {
  proto::Progress target;
  std::uint64_t target_store = 0;
  bool is_this_epoch = false;
  Lsn applied{};
  std::uint64_t fresh_round = 0;
};

// Above every batch sent so far, so that no copy from before can pass as being up to date.
std::uint64_t next_generation(std::uint64_t a, std::uint64_t b) {
  return ((std::max(a, b) >> 32U) + 1) << 32U;
}

Result<Plan> make_plan(backlog::Chain& chain, const Facts& facts) {
  const backlog::Summary summary = chain.summary();
  const proto::Progress& target = facts.target;
  auto memo = wire::unpack<proto::Comparison>(summary.memo).value_or(proto::Comparison{});
  if (memo.round() != 0 && memo.peer_store() == facts.target_store &&
      memo.peer_batches() == target.batches() && memo.first_batch() == summary.delivered.batches) {
    return Plan{memo.first_batch(), memo};
  }

  const bool went_back = target.batches() < summary.delivered.batches;
  const bool knows_what_is_owed =
      target.round() == 0 || (target.round() == memo.round() && !went_back);
  const std::uint64_t generation = next_generation(target.batches(), summary.delivered.batches);
  if (facts.is_this_epoch && knows_what_is_owed && Lsn{target.exact().lsn()} >= summary.base) {
    if (!went_back || !rule_holds("resend-what-the-target-lost")) {
      chain.deliver(delivery_of(target));
      return Plan{target.batches()};
    }
    TRY(chain.rewind({generation, Lsn{target.exact().lsn()}}));
    return Plan{generation};
  }

  memo.Clear();
  memo.set_round(facts.fresh_round);
  memo.set_peer_store(facts.target_store);
  memo.set_peer_batches(target.batches());
  memo.set_first_batch(generation);
  TRY(chain.reset(facts.applied, memo.SerializeAsString()));
  TRY(chain.rewind({generation, facts.applied}));
  return Plan{generation, memo};
}

Result<proto::Comparison> mark_differences(backlog::Chain& chain, const Differences& found,
                                           proto::Comparison comparison) {
  comparison.set_is_done(!found.next);
  if (found.next) *comparison.mutable_next() = to_wire(*found.next);
  TRY(chain.mark(found.extents, comparison.SerializeAsString()));
  // A batch of this round tells the target that the chain knows every difference.
  if (comparison.is_done()) TRY(chain.sync());
  return comparison;
}

}  // namespace

Resume::Resume(env::Env env, Outbox& outbox, const VolumeSizes& volumes, std::uint64_t epoch,
               const proto::Ack& first_ack, Events events)
    : outbox_(outbox),
      volumes_(volumes),
      target_(first_ack.durable()),
      epoch_(epoch),
      events_(std::move(events)) {
  const Facts facts{target_, first_ack.store_id(), target_.epoch() == epoch, outbox.flush_limit(),
                    env.loop.random() | 1U};
  outbox_.with_chain(
      [facts](backlog::Chain& chain, store::Image&) { return make_plan(chain, facts); },
      lifetime_.guard([this](Result<Plan> plan) {
        if (!plan) return finish(std::unexpected(plan.error()));
        if (plan->comparison) return compare(*plan->comparison);
        target_.set_batches(plan->batches);
        finish(target_);
      }));
}

void Resume::compare(proto::Comparison comparison) {
  comparison_ = std::move(comparison);
  if (!comparison_->is_done()) {
    asked_.emplace();
    *asked_->mutable_from() = comparison_->next();
    asked_->set_seed(comparison_->round());
    return events_.ask_digests(*asked_);
  }
  proto::Progress start;
  start.set_epoch(epoch_);
  start.set_batches(comparison_->first_batch());
  start.set_round(comparison_->round());
  *start.mutable_exact() = to_wire(outbox_.store().position(outbox_.summary().base));
  if (target_.epoch() == epoch_) start.set_next_cut(target_.next_cut());
  finish(start);
}

void Resume::on_digests(proto::Digests digests) {
  if (!asked_) return finish(fail("the standby sent checksums that were not asked for"));
  outbox_.with_chain(
      [volumes = volumes_, request = *std::exchange(asked_, std::nullopt),
       digests = std::move(digests), comparison = *comparison_](
          backlog::Chain& chain, store::Image& image) -> Result<proto::Comparison> {
        const auto found = find_differences(image, volumes, request, digests);
        TRY(found);
        return mark_differences(chain, *found, comparison);
      },
      lifetime_.guard([this](Result<proto::Comparison> comparison) {
        if (!comparison) return finish(std::unexpected(comparison.error()));
        compare(std::move(*comparison));
      }));
}

std::optional<double> Resume::compared() const {
  if (!comparison_) return std::nullopt;
  const backlog::Cursor next = from_wire(comparison_->next());
  auto done = static_cast<double>(next.offset);
  double all = 0;
  for (const auto& [volume, size] : volumes_) {
    all += static_cast<double>(size);
    if (volume < next.volume) done += static_cast<double>(size);
  }
  return all == 0 ? 1 : done / all;
}

void Resume::finish(Result<proto::Progress> progress) {
  std::exchange(events_.done, {})(std::move(progress));
}

}  // namespace tidemark::ship
