#include "admin/promotion.h"

#include <fmt/format.h>

#include "base/rules.h"
#include "site/coordinator.h"

namespace tidemark::admin {
namespace {

constexpr int kMaxEtcdFailures = 4;
constexpr Nanos kOrderPatience = 30s;

std::string first_refusal(const Answers& answers) {
  for (const auto& [node, answer] : answers.nodes) {
    if (!answer.refusal().empty()) return node + " refuses: " + answer.refusal();
  }
  return "";
}

}  // namespace

Promotion::Promotion(env::Env env, const config::Config& config, PromotionOptions options,
                     Events events)
    : env_(env),
      config_(config),
      options_(std::move(options)),
      events_(std::move(events)),
      survey_(env, config.nodes_of(options_.site), wire::first_record(config.first_source)) {
  if (options_.without_etcd) {
    inspect();
    return;
  }
  read_record([this](const wire::SiteRecord& record, env::Revision) {
    survey_.learn(record);
    inspect();
  });
}

void Promotion::read_record(Callback<const wire::SiteRecord&, env::Revision> then) {
  auto on_entry = [this, then = std::move(then)](Result<env::Entry> entry) mutable {
    if (!entry && ++etcd_failures_ < kMaxEtcdFailures) return read_record(std::move(then));
    if (!entry) {
      return finish(
          fail("the etcd of site {} does not answer ({}). Bring two of its members back "
               "and run this again; if it is gone for good, add --without-etcd",
               options_.site, entry.error().message));
    }
    const auto record =
        entry->value.empty() ? wire::SiteRecord{} : wire::parse_record(entry->value);
    if (!record) return finish(std::unexpected(record.error()));
    then(*record, entry->revision);
  };
  env_.etcd.get(site::kRecordKey, lifetime_.guard(std::move(on_entry)));
}

void Promotion::inspect() {
  survey_.ask_afresh([this](const Answers& answers) {
    const SiteStatus status = summarize(config_, options_.site, answers);
    if (!answers.nodes.empty() && status.role == wire::Role::kSource) return enter(status.epoch);
    if (const Status possible = check(status); !possible) {
      return finish(std::unexpected(possible.error()));
    }
    if (!events_.confirm(status)) return finish(fail("nothing was changed: add --yes to promote"));
    options_.without_etcd ? decide_among_nodes() : decide_in_etcd(answers.highest);
  });
}

Status Promotion::check(const SiteStatus& status) const {
  const std::string causes = fmt::format("{}", fmt::join(status.problems, "\n  "));
  if (status.state == State::kUnreachable) {
    return fail("no node of site {} answers:\n  {}", status.site, causes);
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
  if (!status.is_promotable && rule_holds("promote-only-with-every-shard")) {
    return fail("site {} cannot be promoted: no node that answers holds cut {} of {}{}{}",
                status.site, status.committed_cut, name_a_few(status.shards_without_image),
                causes.empty() ? "" : "\n  ", causes);
  }
  return {};
}

void Promotion::decide_in_etcd(wire::SiteRecord highest) {
  read_record([this, highest](const wire::SiteRecord& stored, env::Revision revision) mutable {
    if (!rule_holds("take-the-highest-record") && stored.has_epoch()) highest = stored;
    wire::raise(highest, stored);
    if (wire::role_of(highest, options_.site) == wire::Role::kSource) return enter(highest.epoch());
    const wire::Epoch epoch = epoch_after(highest);
    auto on_swapped = [this, highest, epoch](Result<std::optional<env::Revision>> swapped) {
      if (swapped && *swapped) return enter(epoch);
      if (!swapped && ++etcd_failures_ > kMaxEtcdFailures) {
        return finish(fail("etcd did not confirm the promotion ({}): run this again",
                           swapped.error().message));
      }
      decide_in_etcd(highest);
    };
    env_.etcd.compare_and_swap(site::kRecordKey, revision,
                               wire::record_entering(epoch, options_.site).SerializeAsString(),
                               lifetime_.guard(on_swapped));
  });
}

void Promotion::decide_among_nodes() {
  proto::Request freeze;
  freeze.set_freeze(true);
  survey_.ask(freeze, kOrderPatience, [this](const Answers& answers) {
    if (const auto refusal = first_refusal(answers); !refusal.empty()) {
      return finish(fail("{}", refusal));
    }
    const SiteStatus status = summarize(config_, options_.site, answers);
    if (status.role == wire::Role::kSource) return enter(status.epoch);
    if (const Status possible = check(status); !possible) {
      return finish(std::unexpected(possible.error()));
    }
    enter(epoch_after(answers.highest));
  });
}

wire::Epoch Promotion::epoch_after(const wire::SiteRecord& record) const {
  wire::Epoch epoch;
  epoch.set_number(record.epoch().number() + 1);
  epoch.set_source_site(options_.site);
  *epoch.mutable_parent_cut() = record.committed();
  epoch.set_promoted_by(options_.by);
  epoch.set_promoted_at_unix_s(env_.clock.wall() / 1s);
  return epoch;
}

void Promotion::enter(const wire::Epoch& epoch) {
  proto::Request order;
  *order.mutable_enter() = epoch;
  survey_.ask(order, kOrderPatience, [this, epoch](const Answers& answers) {
    if (const auto refusal = first_refusal(answers); !refusal.empty()) {
      return finish(fail("{}", refusal));
    }
    const SiteStatus status = summarize(config_, options_.site, answers);
    if (status.is_serving) return finish(epoch);
    finish(
        fail("site {} is the source of epoch {}, but not every export takes writes yet. Mend "
             "what follows and run this again:\n  {}",
             options_.site, epoch.number(), fmt::join(status.problems, "\n  ")));
  });
}

void Promotion::finish(Result<wire::Epoch> outcome) {
  std::exchange(events_.done, {})(std::move(outcome));
}

}  // namespace tidemark::admin
