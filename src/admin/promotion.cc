#include "admin/promotion.h"

#include <cerrno>

#include "admin/orders.h"
#include "base/rules.h"
#include "wire/members.h"

namespace tidemark::admin {
namespace {

constexpr int kMaxEtcdFailures = 4;
constexpr int kMaxChoices = 20;
constexpr Nanos kPatience = 2s;
constexpr Nanos kVotePatience = 4s;  // It takes two syncs. Both rounds fit in one freeze.

}  // namespace

Promotion::Promotion(env::Env env, const config::Config& config, PromotionOptions options,
                     Events events)
    : env_(env),
      config_(config),
      options_(std::move(options)),
      events_(std::move(events)),
      survey_(env, config, options_.site) {
  read_record(&Promotion::inspect);
}

void Promotion::read_record(void (Promotion::*then)()) {
  if (options_.without_etcd) return (this->*then)();
  site::read_record(env_.etcd,
                    lifetime_.guard([this, then](const Result<site::StoredRecord>& stored) {
                      if (stored) {
                        stored_ = *stored;
                        survey_.learn(stored_.record);
                        return (this->*then)();
                      }
                      if (stored.error().code == EBADMSG)
                        return finish(std::unexpected(stored.error()));
                      if (++etcd_failures_ < kMaxEtcdFailures) return read_record(then);
                      give_up_on_etcd(stored.error());
                    }));
}

void Promotion::give_up_on_etcd(const Error& error) {
  survey_.ask_afresh([this, error](const Answers& answers) {
    if (answers.nodes.empty()) {
      return finish(
          fail("no node of site {} answers, nor does its etcd ({}). --site names the "
               "site to promote, not the one that failed",
               options_.site, error.message));
    }
    finish(
        fail("the etcd of site {} does not answer ({}). Bring two of its members back "
             "and run this again; if it is gone for good, add --without-etcd",
             options_.site, error.message));
  });
}

void Promotion::inspect() {
  survey_.ask_afresh([this](const Answers& answers) {
    const SiteStatus status = summarize(config_, options_.site, answers);
    if (!answers.nodes.empty() && status.role == wire::Role::kSource) return enter(status.epoch);
    if (const Status possible = check(status); !possible) {
      return finish(std::unexpected(possible.error()));
    }
    if (!events_.confirm(status)) return finish(fail("nothing was changed: add --yes to promote"));
    freeze();
  });
}

Status Promotion::check(const SiteStatus& status) const {
  if (status.state == State::kUnreachable) {
    return fail("no node of site {} answers{}", status.site, causes_of(status));
  }
  if (status.role == wire::Role::kDeposed) {
    return fail(
        "site {} was deposed by epoch {}, and its data is older than that of {}. It "
        "cannot be promoted until it has rejoined",
        status.site, status.epoch.number(), status.epoch.source_site());
  }
  if (status.committed_cut == 0) {
    return fail("site {} has no image yet: its first copy is not complete", status.site);
  }
  if (!status.has_image && rule_holds("promote-only-with-every-shard")) {
    return fail("site {} cannot be promoted: no node that answers holds cut {} of {}{}",
                status.site, status.committed_cut, name_a_few(status.shards_without_image),
                causes_of(status));
  }
  const bool lacks_volumes = !status.coverage.unprotected_volumes.empty();
  if (status.committed_cut < options_.planned_from_cut ||
      (options_.planned_from_cut != 0 && lacks_volumes)) {
    return fail("site {} does not hold the source's last writes", status.site);
  }
  return {};
}

// A copy that was away or behind when the point was reserved may be the one that is to serve.
Status Promotion::check_histories(const SiteStatus& status, const Answers& answers) const {
  if (options_.back_to.number() == 0 || !rule_holds("promote-only-pledged-copies")) return {};
  for (const auto& [shard, node] : status.node_of_shard) {
    for (const proto::ShardStatus& copy : answers.nodes.at(node).shards()) {
      if (copy.name() != shard || copy.pledged_cut() == options_.back_to.number()) continue;
      return fail(
          "nothing was changed: {} on {} has not kept its history for cut {}: run this again",
          shard, node, options_.back_to.number());
    }
  }
  return {};
}

// The committed cut must stand still while the copies that hold it are chosen as owners.
void Promotion::freeze() {
  proto::Request order;
  order.set_freeze(true);
  give_order(survey_, config_, options_.site, order, [this](const Result<SiteStatus>& status) {
    if (!status) return finish(std::unexpected(status.error()));
    // etcd may have committed, and a status shown, a cut that no node has stored as committed.
    if (status->complete_cut && rule_holds("promote-the-newest-complete-cut")) {
      wire::SiteRecord newest = survey_.highest();
      *newest.mutable_committed() = *status->complete_cut;
      survey_.learn(newest);
    }
    read_record(&Promotion::choose);
  });
}

void Promotion::choose() {
  if (++choices_ > kMaxChoices) return finish(fail("commits do not pause: run this again"));
  const wire::SiteRecord known = survey_.highest();
  survey_.ask({}, kPatience, [this, known](const Answers& answers) {
    const SiteStatus status = summarize(config_, options_.site, answers);
    if (status.role == wire::Role::kSource) return enter(status.epoch);
    if (!wire::same(answers.highest, known)) return freeze();
    if (const Status possible = check(status); !possible) {
      return finish(std::unexpected(possible.error()));
    }
    if (const Status kept = check_histories(status, answers); !kept) {
      return finish(std::unexpected(kept.error()));
    }
    // The time orders runs that share no node, which only --without-node allows.
    ballot_ = std::max<std::uint64_t>(ballot_ + 1, std::max(env_.clock.wall(), 0ns) / 1us);
    propose(epoch_after(known, status));
  });
}

void Promotion::propose(const wire::Epoch& fresh) {
  proto::Proposal inquiry;
  inquiry.set_ballot(ballot_);
  hold_ballot(inquiry, [this, fresh](const Ballot& ballot, const Answers& answers) {
    wire::SiteRecord record = stored_.record;
    for (const auto& [node, answer] : answers.nodes) wire::raise(record, answer.record());
    const auto earlier = ballot.binding_proposal(record);
    if (!earlier) return finish(std::unexpected(earlier.error()));
    proto::Proposal proposal = earlier->value_or(proto::Proposal{});
    proposal.set_ballot(ballot_);
    if (!proposal.has_epoch()) *proposal.mutable_epoch() = fresh;
    // The source may have written again since an earlier switchover was cancelled.
    proposal.mutable_epoch()->set_is_planned(fresh.is_planned());
    if (options_.without_etcd) proposal.set_is_without_etcd(true);
    hold_ballot(proposal, [this, epoch = proposal.epoch()](const Ballot&, const Answers&) {
      options_.without_etcd ? enter(epoch) : swap_record(epoch);
    });
  });
}

void Promotion::hold_ballot(const proto::Proposal& proposal,
                            Callback<const Ballot&, const Answers&> then) {
  proto::Request order;
  *order.mutable_propose() = proposal;
  auto count = [this, known = survey_.highest(),
                then = std::move(then)](const Answers& answers) mutable {
    if (wire::role_of(answers.highest, options_.site) == wire::Role::kSource) {
      return enter(answers.highest.epoch());
    }
    if (!wire::same(answers.highest, known)) return freeze();
    const Ballot ballot(config_, options_.site, options_.without_nodes, answers);
    if (const auto higher = ballot.outbid_by()) {
      ballot_ = std::max(ballot_, *higher);
      return freeze();
    }
    if (const Status quorum = ballot.check_quorum(options_.without_etcd); !quorum) {
      return finish(std::unexpected(quorum.error()));
    }
    then(ballot, answers);
  };
  survey_.ask(order, kVotePatience, std::move(count));
}

void Promotion::swap_record(const wire::Epoch& epoch) {
  auto on_swapped = [this, epoch](Result<std::optional<env::Revision>> swapped) {
    if (swapped && *swapped) return enter(epoch);
    if (!swapped && ++etcd_failures_ > kMaxEtcdFailures) {
      return finish(
          fail("etcd did not confirm the promotion ({}): run this again", swapped.error().message));
    }
    freeze();
  };
  env_.etcd.compare_and_swap(site::kRecordKey, stored_.revision,
                             wire::record_entering(epoch, options_.site).SerializeAsString(),
                             lifetime_.guard(on_swapped));
}

wire::Epoch Promotion::epoch_after(const wire::SiteRecord& record, const SiteStatus& status) const {
  wire::Epoch epoch;
  epoch.set_number(record.epoch().number() + 1);
  epoch.set_source_site(options_.site);
  epoch.set_ballot(ballot_);
  *epoch.mutable_parent_cut() = record.committed();
  if (options_.back_to.number() != 0) *epoch.mutable_back_to() = options_.back_to;
  epoch.set_promoted_by(options_.by);
  epoch.set_promoted_at_unix_s(env_.clock.wall() / 1s);
  epoch.set_is_planned(options_.planned_from_cut != 0);
  *epoch.mutable_members() = record.members().shards();
  wire::set_withheld(epoch, status.coverage.lacking_at(config_, options_.back_to.number()));
  for (const auto& [shard, node] : status.node_of_shard) {
    if (node != config_.shards.at(shard).home.at(options_.site))
      (*epoch.mutable_owners())[shard] = node;
  }
  return epoch;
}

void Promotion::enter(const wire::Epoch& epoch) {
  proto::Request order;
  *order.mutable_enter() = epoch;
  collect_answers(survey_, order, [this, epoch](const Result<Answers>& answers) {
    if (!answers) return finish(std::unexpected(answers.error()));
    const SiteStatus status = summarize(config_, options_.site, *answers);
    // The leader may have answered while it still stood in for a shard that its heir now serves.
    const bool do_heirs_serve =
        succession_ && status.serving_shards.size() + status.coverage.outside_shards.size() ==
                           config_.shards.size();
    if (status.is_serving || do_heirs_serve) return finish(epoch);
    const auto failure = fail(
        "site {} is the source of epoch {}, but not every export takes writes yet. Mend "
        "what follows and run this again:{}",
        options_.site, epoch.number(), causes_of(status));
    if (succession_ || status.role != wire::Role::kSource) return finish(failure);
    seek_heirs(*answers, failure.error());
  });
}

void Promotion::seek_heirs(const Answers& answers, const Error& otherwise) {
  auto done = [this, otherwise](const Result<std::optional<wire::Epoch>>& changed) {
    if (!changed) return finish(std::unexpected(changed.error()));
    *changed ? enter(**changed) : finish(std::unexpected(otherwise));
  };
  succession_.emplace(env_, config_,
                      Succession::Options{options_.site, options_.without_nodes,
                                          options_.without_history, options_.without_standby},
                      answers, Succession::Events{events_.agree, done});
}

void Promotion::finish(Result<wire::Epoch> outcome) {
  std::exchange(events_.done, {})(std::move(outcome));
}

}  // namespace tidemark::admin
