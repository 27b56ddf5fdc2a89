#include "ship/resume.h"

#include <algorithm>
#include <cerrno>

#include "base/rules.h"
#include "ship/original.h"
#include "store/run_ends.h"
#include "wire/pack.h"

namespace tidemark::ship {
namespace {

// The chain logs that many as one change, so no step is ever half there.
constexpr std::size_t kExtentsInStep = 1024;

struct Plan {
  std::uint64_t batches = 0;  // To go on counting from.
  std::optional<proto::Comparison> comparison;
};

struct Facts {
  proto::Progress standby;
  std::uint64_t standby_store = 0;
  bool is_this_epoch = false;
  bool may_list_changes = false;
  Lsn applied{};
  std::uint64_t channel = 0;
};

// Above every batch that is known to have been sent.
std::uint64_t next_generation(std::initializer_list<std::uint64_t> known) {
  return ((std::max(known) >> 32U) + 1) << 32U;
}

Status save_memo(backlog::Chain& chain, const proto::Comparison& memo) {
  TRY(chain.mark({}, memo.SerializeAsString()));
  return chain.sync();
}

// What was found to be equal stays so only while neither end moves. A restart can raise the base
// past records that were sent since, and a partner can change the copy without a batch of ours.
bool comparison_stands(const proto::Comparison& memo, const backlog::Summary& summary,
                       const Facts& facts) {
  // After a restart the volumes may be older than the base, and what lies between is in no set.
  if (facts.applied < summary.base && rule_holds("compare-no-older-than-the-base")) return false;
  return memo.round() != 0 && memo.peer_store() == facts.standby_store &&
         memo.peer_progress() == facts.standby.SerializeAsString() &&
         memo.first_batch() == summary.delivered.batches &&
         (Lsn{memo.base()} == summary.base || !rule_holds("comparison-needs-its-base")) &&
         (!memo.has_parent() || (facts.may_list_changes && facts.standby.diverged_epoch() != 0));
}

// The chain leaves out what it has delivered. That is right only for a standby that stands just
// there, or that the last channel, and nobody else, has moved on from there.
bool holds_all_delivered(const proto::Progress& standby, const backlog::Delivery& delivered,
                         std::uint64_t last_channel) {
  const backlog::Delivery held = delivery_of(standby);
  if (held.exact == delivered.exact && held.partial == delivered.partial) return true;
  if (standby.channel() != last_channel && rule_holds("one-line-of-batches")) return false;
  // A channel never drops the cursor. A stand-in or a partner does, and may write older bytes.
  const bool lost_cursor = held.partial == backlog::Cursor{} && held.partial != delivered.partial;
  if (lost_cursor && rule_holds("resend-a-cycle-under-older-records")) return false;
  return held.batches >= delivered.batches && held.exact >= delivered.exact;
}

// What changed in a volume that has left the store cannot be read any more.
bool names_only_present_volumes(const backlog::Chain& chain, store::Image& image) {
  for (std::uint64_t next = 0; next <= UINT32_MAX;) {
    const auto first = chain.changed({.volume = static_cast<VolumeId>(next)}, 1);
    if (first.empty()) break;
    if (!image.next_data({first.front().volume, 0, 0})) return false;
    next = std::uint64_t{std::to_underlying(first.front().volume)} + 1;
  }
  return true;
}

// Unless the image `is_at_limit`, there is none where that would take a comparison.
Result<std::optional<Plan>> make_plan(backlog::Chain& chain, store::Image& image,
                                      const Facts& facts, bool is_at_limit) {
  if (!names_only_present_volumes(chain, image)) {
    if (!is_at_limit) return std::nullopt;
    TRY(chain.reset(facts.applied, {}));
  }
  const backlog::Summary summary = chain.summary();
  const proto::Progress& standby = facts.standby;
  auto memo = wire::unpack<proto::Comparison>(summary.memo).value_or(proto::Comparison{});
  const bool went_back = !holds_all_delivered(standby, summary.delivered, memo.channel());
  const std::uint64_t generation =
      next_generation({standby.batches(), summary.delivered.batches, memo.session()});
  memo.set_session(generation);
  memo.set_channel(facts.channel);
  if (comparison_stands(memo, summary, facts)) {
    if (!is_at_limit) return std::nullopt;
    TRY(save_memo(chain, memo));
    return Plan{generation, memo};
  }

  const bool knows_what_is_owed =
      standby.round() == 0 || (standby.round() == memo.round() && !went_back);
  if (facts.is_this_epoch && knows_what_is_owed && Lsn{standby.exact().lsn()} >= summary.base) {
    if (!went_back || !rule_holds("resend-what-the-standby-lost")) {
      chain.deliver(delivery_of(standby));
    } else {
      TRY(chain.rewind({generation, Lsn{standby.exact().lsn()}}));
    }
    memo.set_peer_store(facts.standby_store);
    TRY(save_memo(chain, memo));
    return Plan{generation};
  }

  if (!is_at_limit) return std::nullopt;
  // All that this site changed is still in the chain, so only the other's changes are missing.
  const bool can_list = memo.has_parent() && facts.may_list_changes &&
                        standby.diverged_epoch() == memo.parent_epoch() &&
                        summary.base == Lsn{memo.parent_base()};
  if (!can_list) memo.Clear();
  memo.set_round(facts.channel);  // Named after the channel that began it.
  memo.set_peer_store(facts.standby_store);
  memo.set_peer_progress(standby.SerializeAsString());
  memo.set_base(std::to_underlying(can_list ? summary.base : facts.applied));
  memo.set_session(generation);
  memo.set_channel(facts.channel);
  memo.set_first_batch(generation);
  memo.clear_next();
  memo.clear_is_done();
  TRY(can_list ? chain.mark({}, memo.SerializeAsString())
               : chain.reset(facts.applied, memo.SerializeAsString()));
  TRY(chain.rewind({generation, can_list ? summary.base : facts.applied}));
  return Plan{generation, memo};
}

}  // namespace

Status begin_chain(env::Disk& disk, const backlog::Options& options, Lsn base,
                   std::uint64_t parent_epoch, const wire::Position& parent) {
  const auto chain = backlog::Chain::open(disk, options, base);
  TRY(chain);
  proto::Comparison memo;
  *memo.mutable_parent() = parent;
  memo.set_parent_epoch(parent_epoch);
  memo.set_parent_base(std::to_underlying(base));
  // A full disk must not stop a promotion. Without the memo, a failback compares by checksums.
  const Status begun = (*chain)->reset(base, memo.SerializeAsString());
  return begun || begun.error().code == ENOSPC ? Status{} : begun;
}

// The owner's are of no use if the copy had yet to follow its last run, or to save them.
std::vector<store::Position> inherit_runs(std::vector<store::Position> owners,
                                          std::optional<RecentChanges>& changes,
                                          const store::Position& seal) {
  if (!store::lead_up_to(owners, seal)) {
    const Lsn first =
        (changes ? changes->first_seen_of(seal.incarnation) : std::nullopt).value_or(seal.lsn);
    owners = {seal, {0, Lsn{std::max<std::uint64_t>(std::to_underlying(first), 1) - 1}}};
  }
  if (changes) changes->begin_at(owners.back().lsn);
  return owners;
}

// Until the last step is durable, the chain ends before the seal. Whoever opens it then takes all
// before the seal for committed, and so vouches for none of that.
Status inherit_chain(env::Disk& disk, const backlog::Options& options, const RecentChanges& changes,
                     Lsn seal) {
  const Lsn base = changes.known_from().value_or(seal);
  if (base >= seal) return {};
  const backlog::ExtentSet changed = *changes.since(base);
  std::uint64_t steps_left = changed.count() / kExtentsInStep + 1;
  if (seal - base < steps_left) return {};
  const auto chain = backlog::Chain::open(disk, options, base);
  TRY(chain);
  backlog::ExtentSet::Reader reader(changed);
  while (steps_left-- > 0) {
    // The chain wants rising positions, and takes any that lie between the two.
    const Lsn end{std::to_underlying(seal) - steps_left};
    std::vector<store::Record> step;
    while (step.size() < kExtentsInStep) {
      const auto extent = reader.next();
      step.push_back({.end = end, .extent = extent.value_or(Extent{})});
      if (!extent) break;
    }
    (*chain)->track_unapplied(step);
  }
  return (*chain)->sync();
}

Resume::Resume(env::Env env, Outbox& outbox, const VolumeSizes& volumes, std::uint64_t epoch,
               const proto::Ack& first_ack, Events events)
    : loop_(env.loop),
      outbox_(outbox),
      volumes_(volumes),
      standby_store_(first_ack.store_id()),
      channel_(env.loop.random() | 1U),
      standby_(first_ack.durable()),
      epoch_(epoch),
      line_(std::move(events.ask_digests)),
      done_(std::move(events.done)) {
  const bool may_go_on = standby_.epoch() == epoch_ && standby_.round() == 0;
  plan(true, !may_go_on || !rule_holds("ship-before-the-volumes-catch-up"));
}

void Resume::plan(bool may_list_changes, bool is_at_limit) {
  const Facts facts{.standby = standby_,
                    .standby_store = standby_store_,
                    .is_this_epoch = standby_.epoch() == epoch_,
                    .may_list_changes = may_list_changes,
                    .applied = outbox_.flush_limit(),
                    .channel = channel_};
  auto work = [=](backlog::Chain& chain, store::Image& image) {
    return make_plan(chain, image, facts, is_at_limit);
  };
  auto done = lifetime_.guard([=, this](const Result<std::optional<Plan>>& made) {
    if (!made) return finish(std::unexpected(made.error()));
    if (!*made) return plan(may_list_changes, true);
    if ((*made)->comparison) return compare(*(*made)->comparison);
    standby_.set_batches((*made)->batches);
    finish(standby_);
  });
  outbox_.with_chain(is_at_limit ? std::optional(facts.applied) : std::nullopt, work,
                     std::move(done));
}

void Resume::compare(proto::Comparison comparison) {
  comparison_ = std::move(comparison);
  if (!comparison_->is_done()) return comparison_->has_parent() ? list_changes() : walk_trees();
  proto::Progress start;
  start.set_epoch(epoch_);
  start.set_batches(comparison_->session());
  start.set_round(comparison_->round());
  *start.mutable_exact() = to_wire(outbox_.store().position(outbox_.summary().base));
  if (standby_.epoch() == epoch_) start.set_next_cut(standby_.next_cut());
  finish(start);
}

void Resume::list_changes() {
  proto::DigestRequest request;
  *request.mutable_changes()->mutable_from() = comparison_->next();
  *request.mutable_changes()->mutable_since() = comparison_->parent();
  line_.ask(std::move(request), [this](const proto::Digests& digests) {
    const proto::Changes& changes = digests.changes();
    if (!changes.is_known()) return plan(false, true);
    auto extents = extents_of(changes, volumes_);
    if (!extents) return finish(std::unexpected(extents.error()));
    mark(std::move(*extents),
         changes.has_next() ? std::optional(from_wire(changes.next())) : std::nullopt);
  });
}

// The image, as a crash may take back what is only in the journal. The chain has all its changes.
void Resume::walk_trees() {
  if (!comparer_) {
    const backlog::Cursor from = from_wire(comparison_->next());
    comparer_.emplace(loop_, volumes_, compare::ask_of(loop_, moving_image(outbox_), volumes_),
                      line_.as_side(),
                      compare::Comparer::Options{{from.volume, from.offset}, true});
  }
  comparer_->next([this](Result<compare::Differences> found) {
    if (!found) return finish(std::unexpected(found.error()));
    auto on_kept = [this, extents = std::move(found->extents)](const Status& kept) mutable {
      if (!kept) return finish(std::unexpected(kept.error()));
      mark(std::move(extents), comparer_->place().transform([](backlog::Place place) {
        return backlog::Cursor{.volume = place.volume, .offset = place.offset};
      }));
    };
    // Any other copy is known to be older: a seed, or what an earlier epoch left.
    if (standby_.epoch() != epoch_) return on_kept({});
    line_.have_rivals_kept(outbox_.store().blocks(), std::move(found->contested),
                           std::move(on_kept));
  });
}

void Resume::mark(std::vector<Extent> extents, std::optional<backlog::Cursor> next) {
  proto::Comparison after = *comparison_;
  after.set_is_done(!next);
  if (next) *after.mutable_next() = to_wire(*next);
  outbox_.with_chain(
      outbox_.flush_limit(),
      [extents = std::move(extents), after](backlog::Chain& chain, store::Image&) -> Status {
        TRY(chain.mark(extents, after.SerializeAsString()));
        // A batch of this round tells the standby that the chain knows every difference.
        return after.is_done() ? chain.sync() : Status{};
      },
      lifetime_.guard([this, after](const Status& marked) {
        marked ? compare(after) : finish(std::unexpected(marked.error()));
      }));
}

void Resume::on_digests(proto::Digests digests) {
  const Status taken = line_.on_digests(std::move(digests));
  if (!taken) finish(std::unexpected(taken.error()));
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
  if (progress) progress->set_channel(channel_);
  std::exchange(done_, {})(std::move(progress));
}

}  // namespace tidemark::ship
