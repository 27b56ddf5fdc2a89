#include "restore/inquiry.h"

#include "base/join.h"
#include "base/rules.h"
#include "status/problem_code.h"
#include "wire/etcd_stall.h"
#include "wire/images.h"
#include "wire/owners.h"

namespace tidemark::restore {
namespace {
constexpr Nanos kPatience = 1s;

// A fenced node lists only the shards that it served, and those that are stopped or starting.
void note_fences(const status::Answers& standby, Facts& facts) {
  if (!standby.highest.deposed()) return;
  for (const auto& [node, status] : standby.nodes) {
    if (!status.record().deposed()) continue;
    for (auto& [name, shard] : facts) {
      const bool is_fenced = std::ranges::all_of(status.shards(), [&](const auto& copy) {
        return copy.name() != name || copy.phase() == admin::proto::ShardStatus::FENCED;
      });
      if (is_fenced) shard.fenced_by[node] = status.record().epoch().number();
    }
  }
}

void note_shipping(const status::Answers& source, Facts& facts) {
  for (const auto& [node, status] : source.nodes) {
    for (const admin::proto::ShardStatus& shard : status.shards()) {
      if (!facts.contains(shard.name())) continue;
      facts[shard.name()].backlog_bytes += shard.backlog_bytes();
      facts[shard.name()].is_stuck |=
          shard.is_absent() && shard.phase() == admin::proto::ShardStatus::STOPPED;
      facts[shard.name()].awaits_confirm |=
          shard.is_absent() &&
          status::code_named(shard.problem_code()) == status::Code::kNeedsConfirm;
    }
  }
}

void note_promotion(const wire::Epoch& epoch, Facts& facts) {
  for (auto& [name, shard] : facts) {
    shard.was_promoted_as_it_stood = epoch.parent_cut().number() != 0 && !epoch.has_back_to() &&
                                     !epoch.has_newest_cut() && wire::began_with(epoch, name);
  }
}

Result<history::proto::State> as_witness(const history::Line& line,
                                         const history::proto::State& state, std::uint64_t epoch) {
  if (state.is_standby() && state.epoch() != epoch &&
      rule_holds("a-copy-speaks-only-of-its-epoch")) {
    return fail("the copy of {} on {} is not in epoch {}, or runs an older version", line.shard(),
                line.node(), epoch);
  }
  return state;
}

// Its image is what it once served itself, and has nothing to do with the cut that was promoted.
bool slept_through_an_epoch(const history::proto::State& second_copy) {
  const wire::CutName& image = second_copy.image_cut();
  return second_copy.has_image_cut() && image.number() == 0 &&
         image.term() != second_copy.epoch() && image.term() + 1 != second_copy.epoch() &&
         rule_holds("restore-no-image-of-a-past-epoch");
}

// As an owner that has just woken is. Its heir may be the one that needs a restore.
bool is_superseded(const ShardFacts& shard) {
  const mirror::ShardKey& key = shard.key.shard_key;
  return shard.standing.phase() == Standing::SERVING && key.epoch() == shard.standing.epoch() &&
         wire::is_later(key.owner(), shard.standing.owner()) &&
         rule_holds("a-superseded-owner-does-not-serve");
}

using Keys = std::map<std::string, env::Entry>;

// The voters decide no handover that etcd shows from before a break, and a lost disk cannot take
// the key back. So the restore goes by the seal behind it, and replaces the key.
void pass_over_a_stalled_handover(ShardFacts& shard) {
  mirror::ShardKey& key = shard.key.shard_key;
  const wire::Owner& owner = shard.standing.owner();
  if (shard.standing.phase() != Standing::LOST || !shard.awaits_confirm ||
      key.state() != mirror::ShardKey::HANDING_OVER || key.epoch() != shard.standing.epoch() ||
      key.owner().number() != owner.number() + 1) {
    return;
  }
  key.set_state(mirror::ShardKey::SEALED);
  key.mutable_heir_terms()->set_heir(key.owner().node());
  owner.number() == 0 ? key.clear_owner() : void(*key.mutable_owner() = owner);
}

void read_keys(env::Etcd& etcd, Callback<Result<Keys>> done) {
  wire::read_through_stall<Keys>(
      [&etcd](auto on_read) { etcd.get_prefix(mirror::kKeyPrefix, std::move(on_read)); },
      std::move(done));
}

// Before a rejoin, a rebuild takes a copy's seat before its successor has an image.
config::Config with_replaced_copies(config::Config config, const std::string& site) {
  for (auto& [name, shard] : config.shards) {
    const config::Seats& seats = config::seats_of(shard, site);
    if (seats.is_unasked && !seats.former.empty()) shard.seats[site].members.push_back(seats.extra);
  }
  return config;
}

}  // namespace

Inquiry::Inquiry(env::Env env, const config::Config& config, const std::string& site,
                 Callback<Result<Facts>> done)
    : source_(env, config, site, 0ns),
      standby_(env, config, config.other_site(site), 0ns),
      copies_(env, with_replaced_copies(config, site), {config.other_site(site), site}) {
  for (const auto& [name, shard] : config.shards) {
    facts_.try_emplace(name);
    for (const std::string& node : config.copies_of(shard, site)) {
      sources_.emplace_back(env, name, node);
    }
  }
  auto on_keys = [this, &config, site, done = std::move(done)](auto keys) mutable {
    note_copies(config, site);
    const Status noted = note(std::move(keys));
    done(noted ? Result<Facts>(std::move(facts_)) : std::unexpected(noted.error()));
  };
  // The keys come last: a seal that still stands then was not broken by a disk that came back.
  const auto one_done =
      join(sources_.size() + 2, [this, env, on_keys = std::move(on_keys)](const Status&) mutable {
        read_keys(env.etcd, lifetime_.guard(std::move(on_keys)));
      });
  for (SourceLine& line : sources_) {
    line.ask({}, {}, [this, &line, one_done](const Result<proto::Reply>& reply) {
      note(line, reply);
      one_done(Status{});
    });
  }
  source_.ask({}, kPatience, [this, one_done](const status::Answers& source) {
    note_shipping(source, facts_);
    note_promotion(source.highest.epoch(), facts_);
    one_done(Status{});
  });
  // The record comes first, so a copy that keeps up has reached its cut.
  standby_.ask({}, kPatience, [this, one_done](const status::Answers& standby) {
    note(standby);
    note_fences(standby, facts_);
    copies_.describe([this, one_done](history::Answers answers) {
      described_ = std::move(answers);
      one_done(Status{});
    });
  });
}

// A node that is out of touch may not know of the last commits.
void Inquiry::note(const status::Answers& standby) {
  auto is_in_touch = [](const auto& node) {
    return node.second.problem().empty() && !node.second.has_only_its_disk();
  };
  if (std::ranges::none_of(standby.nodes, is_in_touch)) return;
  for (auto& [name, shard] : facts_) {
    shard.last_cut = wire::last_cut_of(standby.highest, wire::shard_id(name));
  }
}

void Inquiry::note_copies(const config::Config& config, const std::string& site) {
  std::uint64_t sites_epoch = 0;
  for (const auto& [name, shard] : facts_)
    sites_epoch = std::max(sites_epoch, shard.standing.epoch());
  for (std::size_t i = 0; const history::Line* line : copies_.all()) {
    const auto& answer = described_[i++];
    ShardFacts& shard = facts_.at(line->shard());
    if (config::seats_of(config.shards.at(line->shard()), site).extra == line->node() &&
        !shard.standing.feeds_second_copies()) {
      continue;
    }
    const std::uint64_t epoch = shard.node.empty() ? sites_epoch : shard.standing.epoch();
    const bool is_local = config.nodes.at(line->node()).site == site;
    const bool is_owner = line->node() == shard.node;
    const auto word = [&]() -> Result<history::proto::State> {
      if (const auto why = stopped_.find({line->shard(), line->node()}); why != stopped_.end()) {
        return fail("{} runs, but {}", line->node(), why->second);
      }
      TRY(answer);
      const history::proto::State& state = answer->reply.state();
      if (is_owner) return state.second_copy();
      return as_witness(*line, is_local ? state.second_copy() : state, epoch);
    }();
    if (!is_local) {
      shard.copies[line->node()] = word;
      continue;
    }
    const bool has_second_copy = answer && answer->reply.state().has_second_copy();
    // An owner's view of its last commit is no disk's image.
    const bool has_nothing =
        has_second_copy ? slept_through_an_epoch(answer->reply.state().second_copy())
                        : is_owner || without_image_.contains({line->shard(), line->node(), epoch});
    if (has_nothing) continue;
    // Only a promotion leaves second copies.
    if (has_second_copy || epoch > 1) shard.second_copies[line->node()] = word;
    if (!is_owner && (has_second_copy || config.source_copies > 1)) {
      shard.local_copies[line->node()] = word;
    }
  }
}

void Inquiry::note(const SourceLine& line, const Result<proto::Reply>& reply) {
  ShardFacts& shard = facts_.at(line.shard());
  if (reply && !reply->standing().stopped_because().empty()) {
    stopped_[{line.shard(), line.node()}] = reply->standing().stopped_because();
  }
  if (reply && reply->standing().has_promoted()) {
    const proto::Promoted& told = reply->standing().promoted();
    if (shard.promoted && shard.promoted->epoch() < told.epoch()) shard.promoted.reset();
    if (!shard.promoted || shard.promoted->epoch() == told.epoch()) raise(shard.promoted, told);
  }
  if (reply && reply->standing().holds_no_image()) {
    without_image_.emplace(line.shard(), line.node(), reply->standing().epoch());
  }
  if (reply && reply->standing().phase() != Standing::NOT_THE_SOURCE) {
    if (reply->standing().epoch() < shard.standing.epoch()) return;
    // An owner that has just woken may answer after its heir, and etcd may have forgotten the heir.
    if (reply->standing().epoch() == shard.standing.epoch() &&
        wire::is_later(shard.standing.owner(), reply->standing().owner())) {
      return;
    }
    shard.node = line.node();
    shard.standing = reply->standing();
  } else if (shard.node.empty() && (!reply || shard.standing.problem().empty())) {
    if (!reply) shard.standing.set_phase(Standing::NOT_SERVING);  // Its node may be starting.
    shard.standing.set_problem(reply ? reply->standing().problem() : reply.error().message);
  }
}

Status Inquiry::note(Result<std::map<std::string, env::Entry>> keys) {
  TRY(keys);
  for (auto& [name, shard] : facts_) {
    auto key = mirror::parse_key(name, (*keys)[mirror::key_of(name)]);
    TRY(key);
    shard.key = std::move(*key);
    pass_over_a_stalled_handover(shard);
    if (!is_superseded(shard)) continue;
    shard.standing.set_phase(Standing::NOT_SERVING);
    shard.standing.set_problem("it has been handed over to " + shard.key.shard_key.owner().node());
  }
  return {};
}

}  // namespace tidemark::restore
