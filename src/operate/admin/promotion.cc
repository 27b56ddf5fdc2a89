#include "admin/promotion.h"

#include <cerrno>

#include "admin/awaited_copies.h"
#include "admin/consent.h"
#include "admin/seen.h"
#include "base/rules.h"
#include "config/quantity.h"
#include "group/placement.h"
#include "status/older_image.h"
#include "status/orders.h"
#include "status/outlook.h"
#include "wire/images.h"
#include "wire/warrant.h"

namespace tidemark::admin {
namespace {

constexpr int kMaxEtcdFailures = 4;
constexpr int kMaxChoices = 25;
constexpr int kMostWaitsForHome = 5;
constexpr Nanos kWaitForHome = 20ms;
constexpr int kMostWaitsForHistory = 30;
constexpr Nanos kWaitForHistory = 100ms;
constexpr int kMostWaitsForFence = 120;
constexpr Nanos kWaitForFence = 250ms;
constexpr std::uint64_t kCutsInFlight = 4;
constexpr Nanos kPatience = 2s;
constexpr Nanos kVotePatience = 4s;  // It takes two syncs. Both rounds fit in one freeze.
constexpr const char* kAddYes = "nothing was changed: add --yes to promote";

bool is_any_connected(const status::Answers& answers) {
  return std::ranges::any_of(answers.nodes, [](const auto& entry) {
    return std::ranges::any_of(entry.second.shards(), &proto::ShardStatus::is_connected);
  });
}

// One copy always syncs a cut first, and that should not move a shard for a whole epoch.
bool is_a_home_about_to_hold(const config::Config& config, const status::SiteStatus& status,
                             const status::Answers& answers) {
  return std::ranges::any_of(answers.nodes, [&](const auto& node) {
    return std::ranges::any_of(node.second.shards(), [&](const proto::ShardStatus& copy) {
      const auto shard = config.shards.find(copy.name());
      return shard != config.shards.end() &&
             config::home_of(shard->second, status.site) == node.first && !copy.is_in_step() &&
             copy.next_cut() <= status.committed_cut &&
             copy.next_cut() + kCutsInFlight > status.committed_cut;
    });
  });
}

// What a deposed site that rejoins now would withhold.
std::vector<std::string> lacking_in_fork(const config::Config& config,
                                         const status::SiteStatus& status,
                                         const status::Answers& answers) {
  std::set<std::string> whole;
  std::set<std::string> lacking;
  for (const auto& [node, answer] : answers.nodes) {
    if (!is_in_epoch(answer, answers)) continue;
    for (const proto::ShardStatus& copy : answer.shards()) {
      whole.insert(copy.returnable_volumes().begin(), copy.returnable_volumes().end());
      lacking.insert(copy.incomplete_volumes().begin(), copy.incomplete_volumes().end());
    }
  }
  const std::vector<std::string> served = status::databases_with(config, whole);
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (!status.node_of_shard.contains(name) ||
          !std::ranges::binary_search(served, volume.database)) {
        lacking.insert(volume.name);
      }
    }
  }
  return status::whole_databases(config, lacking);
}

// The rejoin cannot be taken back, so it must be known first that it leaves an image to promote.
Status check_fork(const config::Config& config, const status::SiteStatus& status,
                  const status::Answers& answers) {
  std::set<std::string> held;
  for (const auto& [node, answer] : answers.nodes) {
    if (!is_in_epoch(answer, answers)) continue;
    for (const proto::ShardStatus& copy : answer.shards()) {
      const bool is_lost = !copy.problem().empty() && copy.returnable_volumes().empty() &&
                           copy.incomplete_volumes().empty();
      if (copy.phase() == proto::ShardStatus::FENCED && !is_lost) held.insert(copy.name());
    }
  }
  std::vector<std::string> missing;
  for (const auto& [name, shard] : config.shards) {
    if (wire::began_with(status.epoch, name) && !held.contains(name)) missing.push_back(name);
  }
  if (missing.empty()) return {};
  return fail("nothing was changed: site {} has no whole image from before a rejoin without {}{}",
              status.site, status::name_a_few(missing), causes_of(status));
}

// A full disk bars no promotion. Its shards serve, and their writes wait only until space is freed.
status::Answers given_room(status::Answers answers) {
  for (auto& [node, answer] : answers.nodes) {
    for (proto::ShardStatus& shard : *answer.mutable_shards()) {
      if (shard.space_wanted_bytes() != 0 && shard.sickness().empty()) shard.clear_holds_writes();
    }
  }
  return answers;
}

std::string plan_of(const wire::Epoch& epoch) {
  if (epoch.has_back_to()) return fmt::format("goes back to cut {}", epoch.back_to().number());
  return fmt::format("takes cut {} and withholds {} volumes", epoch.parent_cut().number(),
                     epoch.withheld_size());
}

bool has_taken(const wire::Epoch& epoch, Image image) {
  const bool is_fork = epoch.number() > 1 && epoch.parent_cut().number() == 0;
  switch (image) {
    case Image::kCommitted:
      return true;
    case Image::kWhole:
      return !epoch.has_back_to() && !is_fork && !epoch.took_newest();
    case Image::kNewest:
      return !epoch.has_back_to() && !is_fork && !epoch.has_newest_cut();
    case Image::kBeforeRejoin:
      return is_fork;
  }
  std::unreachable();
}

}  // namespace

std::vector<std::string> withheld_by(const config::Config& config, const status::SiteStatus& status,
                                     const PromotionOptions& options) {
  const auto listed = status.coverage.lacking_at(config, options.back_to.number());
  std::set<std::string> lacking = options.lacking_volumes;
  lacking.insert(listed.begin(), listed.end());
  std::set<std::string> withheld = options.unknown_volumes;
  for (std::string& volume :
       status::whole_databases(config, lacking, status.coverage.database_of)) {
    withheld.insert(std::move(volume));
  }
  return {withheld.begin(), withheld.end()};
}

Promotion::Promotion(env::Env env, const config::Config& config, PromotionOptions options,
                     Events events)
    : env_(env),
      config_(config),
      options_(std::move(options)),
      events_(std::move(events)),
      survey_(env, config, options_.site),
      other_site_(env, config, config.other_site(options_.site)) {
  read_record(&Promotion::inspect);
}

void Promotion::read_record(void (Promotion::*then)()) {
  if (options_.without_etcd) return (this->*then)();
  site::read_record_as_evidence(
      env_.etcd, lifetime_,
      [this, then, held = held_](const Result<site::StoredRecord>& stored, bool may_be_old) {
        if (stored) {
          stored_ = *stored;
          may_etcd_have_forgotten_ = may_be_old || wire::has_forgotten(stored_.record, held);
          survey_.learn(stored_.record);
          return (this->*then)();
        }
        if (stored.error().code == EBADMSG) return finish(std::unexpected(stored.error()));
        if (++etcd_failures_ < kMaxEtcdFailures) return read_record(then);
        give_up_on_etcd(stored.error());
      });
}

void Promotion::note_records(const status::Answers& answers) {
  for (const auto& [node, answer] : answers.nodes) wire::raise(held_, answer.record());
}

std::string_view Promotion::etcd_doubt() const {
  if (options_.without_etcd) return "without etcd";
  return may_etcd_have_forgotten_ ? "as etcd was emptied or put back, or restarted as a whole" : "";
}

void Promotion::give_up_on_etcd(const Error& error) {
  survey_.ask_afresh([this, error](const status::Answers& answers) {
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
  survey_.ask_afresh([this](const status::Answers& answers) {
    note_records(answers);
    const status::SiteStatus status = summarize(config_, options_.site, answers);
    if (!answers.nodes.empty() && status.role == wire::Role::kSource) {
      const Status begun = check_begun(status.epoch, answers);
      if (!begun) return finish(std::unexpected(begun.error()));
      if (status.epoch.number() == 1 || !is_any_starting(answers)) {
        return enter_unless_deposed(status.epoch);
      }
      // The nodes may all have restarted since a run that was interrupted, and lost its word.
      return other_site_.look([this, status](const status::Answers& other) {
        const wire::Epoch& epoch = status.epoch;
        if (other.highest.epoch().number() > epoch.number()) return enter_unless_deposed(epoch);
        if (!events_.confirm(status)) {
          return epoch.is_planned() ? enter_unless_deposed(epoch) : finish(needs_yes(kAddYes));
        }
        proto::Request word;
        word.set_confirm(epoch.number());
        survey_.ask(word, kPatience,
                    [this, epoch](const status::Answers&) { enter_unless_deposed(epoch); });
      });
    }
    if (options_.image != Image::kBeforeRejoin || answers.nodes.empty()) return offer(answers);
    other_site_.look([this, answers, status](const status::Answers& live) {
      const bool is_called = status.role == wire::Role::kStandby && is_any_connected(answers);
      if ((is_called || !live.nodes.empty()) && rule_holds("no-fork-while-the-live-site-answers")) {
        return finish(
            fail("nothing was changed: site {} still answers, and its data is newer. If it is to "
                 "be given up all the same, stop its nodes first",
                 status.epoch.source_site()));
      }
      if (status.role != wire::Role::kDeposed) return offer(answers);
      if (const Status upgraded = check_upgraded(answers); !upgraded) {
        return finish(std::unexpected(upgraded.error()));
      }
      if (const Status whole = check_fork(config_, status, answers); !whole) {
        const bool may_get_whole = status.state == status::State::kFencing;
        if (may_get_whole && ++waits_for_fence_ <= kMostWaitsForFence) {
          return fence_timer_->set(kWaitForFence);
        }
        return finish(std::unexpected(whole.error()));
      }
      status::SiteStatus fork = status;
      fork.coverage.unprotected_volumes = lacking_in_fork(config_, status, answers);
      inspect_fork(fork);
    });
  });
}

void Promotion::enter_unless_deposed(const wire::Epoch& epoch) {
  other_site_.look([this, epoch](const status::Answers& other) {
    const wire::Epoch& theirs = other.highest.epoch();
    if (!status::is_deposed_unheard(env_.network, options_.site, epoch, theirs))
      return enter(epoch);
    proto::Request order;
    *order.mutable_enter() = theirs;
    collect_answers(survey_, order, [this, theirs](const Result<status::Answers>& told) {
      if (!told) return finish(std::unexpected(told.error()));
      finish(
          fail("site {} cannot be promoted: {} answers, and is the source of epoch {}. This "
               "site had not heard of that, and its nodes that answer are now fenced",
               options_.site, theirs.source_site(), theirs.number()));
    });
  });
}

// To finish it would put the operator's authority behind what any node's key can claim.
Status Promotion::check_begun(const wire::Epoch& epoch, const status::Answers& answers) const {
  const Status warranted = wire::check_warrant(env_.network, epoch);
  if (warranted || epoch.number() == 1 || options_.takes_one_nodes_word) return {};
  auto is_signed_again = [&](const auto& node) {
    const wire::Epoch& its = node.second.record().epoch();
    return wire::has_same_terms(its, epoch) && wire::check_warrant(env_.network, its);
  };
  if (std::ranges::any_of(answers.nodes, is_signed_again)) return {};
  return needs_yes(
      "nothing was changed: epoch {}, which {}, is said to have begun, but {}. If you "
      "began it, add --yes. If not, a node's key has been misused",
      epoch.number(), plan_of(epoch), warranted.error().message);
}

// A deposed site's image is promoted as that of a rejoin which has received nothing.
void Promotion::inspect_fork(const status::SiteStatus& status) {
  if (!std::exchange(is_confirmed_, true) && !events_.confirm(status))
    return finish(needs_yes(kAddYes));
  order_rejoin(survey_, config_, options_.site, status.epoch.number(),
               [this](const Result<status::SiteStatus>& rejoined) {
                 rejoined ? inspect() : finish(std::unexpected(rejoined.error()));
               });
}

void Promotion::offer(const status::Answers& answers) {
  if (const Status picked = pick_image(answers); !picked) {
    return finish(std::unexpected(picked.error()));
  }
  status::SiteStatus status = summarize(config_, options_.site, as_picked(answers));
  status.newest = summarize(config_, options_.site, answers).newest;
  if (const Status possible = check(status); !possible) {
    return finish(std::unexpected(possible.error()));
  }
  if (!is_confirmed_ && !events_.confirm(status)) return finish(needs_yes(kAddYes));
  shown_cut_ = status.committed_cut;
  shown_epoch_ = status.epoch;
  freeze();
}

// An older image loses more than the status said, so it is taken only when asked for.
Status Promotion::pick_image(const status::Answers& answers) {
  const status::SiteStatus status = summarize(config_, options_.site, answers);
  const bool is_plain = options_.planned_from_cut == 0 && options_.back_to.number() == 0;
  if (status.newest && options_.image == Image::kNewest) return {};
  if (is_plain && options_.image == Image::kCommitted) TRY(check_choice(status));
  older_image_ = is_plain ? status.older_image : std::nullopt;
  const bool is_fork = older_image_ && older_image_->number() == 0;
  if (options_.image == Image::kBeforeRejoin && !answers.nodes.empty()) {
    if (is_fork) return {};
    return fail("site {} has no whole image from before a rejoin{}", status.site,
                status.committed_cut != 0 ? ": it holds a later one" : causes_of(status));
  }
  if (is_fork && rule_holds("a-fork-only-by-name")) {
    return fail(
        "site {0} has not finished its rejoin. If {1} is lost, --image before-rejoin promotes what "
        "{0} held when it was deposed, without anything that {1} took since",
        status.site, status.epoch.source_site());
  }
  if (!older_image_ || options_.image == Image::kWhole) return {};
  const auto lag = summarize(config_, options_.site, as_picked(answers)).lag;
  return fail(
      "site {} cannot be promoted at cut {}, which no node that answers holds of {}. Start one "
      "that "
      "does, and run this again. If they are gone for good, --image whole promotes cut {}, which "
      "is "
      "whole but older: its lag is {}{}",
      status.site, status.committed_cut, status::name_a_few(status.shards_without_image),
      older_image_->number(), lag ? "at most " + config::format_duration(*lag) : "unknown",
      causes_of(status));
}

Status Promotion::check_choice(const status::SiteStatus& status) const {
  if (!status.newest || !rule_holds("ask-which-image")) return {};
  const status::NewestImage& newest = *status.newest;
  if (status.has_image &&
      newest.whole_lag_at_last_contact.value_or(status::kPromisedLag) < status::kPromisedLag) {
    return {};
  }
  auto describe = [](bool is_held, std::uint64_t cut, const std::optional<Nanos>& lag) {
    if (!is_held)
      return fmt::format("cut {}, but the nodes that answer do not hold all of it", cut);
    return fmt::format("cut {}, whose lag is {}", cut,
                       lag ? "at most " + config::format_duration(*lag) : "unknown");
  };
  return std::unexpected(
      Error{fmt::format(
                "nothing was changed: site {} has two images, and either loses something. Choose:\n"
                "  --image whole   every database at {}\n"
                "  --image newest  {}. It withholds {}",
                status.site, describe(status.has_image, status.committed_cut, status.lag),
                describe(newest.has_image, newest.cut, newest.lag),
                status::name_a_few(newest.left_behind)),
            kChoiceNeeded});
}

status::Answers Promotion::as_picked(const status::Answers& answers) const {
  if (options_.image == Image::kNewest) return as_newest(answers);
  return older_image_ ? as_of(config_, as_whole(answers), *older_image_) : as_whole(answers);
}

Status Promotion::check(const status::SiteStatus& status) const {
  if (status.state == status::State::kUnreachable) {
    return fail("no node of site {} answers{}", status.site, causes_of(status));
  }
  if (status.role == wire::Role::kDeposed) {
    return fail(
        "site {0} was deposed by epoch {1}, and its data is older than that of {2}. It cannot be "
        "promoted until it has rejoined. If {2} is lost, --image before-rejoin promotes what {0} "
        "holds",
        status.site, status.epoch.number(), status.epoch.source_site());
  }
  if (status.committed_cut == 0 && !older_image_) {
    return fail("site {} has no image yet: its first copy is not complete", status.site);
  }
  if (!status.has_image && rule_holds("promote-only-with-every-shard")) {
    return fail("site {} cannot be promoted: no node that answers holds cut {} of {}{}",
                status.site, status.committed_cut, status::name_a_few(status.shards_without_image),
                causes_of(status));
  }
  const bool lacks_volumes = !status.coverage.unprotected_volumes.empty();
  if (status.committed_cut < options_.planned_from_cut ||
      (options_.planned_from_cut != 0 && lacks_volumes)) {
    return fail("site {} does not hold the source's last writes", status.site);
  }
  return {};
}

// A copy that was away or behind at the point, or when it was reserved, leaves the shard to the
// other. Code EAGAIN if one that has the point is behind.
Status Promotion::choose_copies_with_history(status::SiteStatus& status,
                                             const status::Answers& answers) const {
  const std::uint64_t point = options_.back_to.number();
  if (point == 0 || !rule_holds("promote-only-pledged-copies")) return {};
  std::map<std::string, std::set<std::string>> able;  // By shard.
  for (const auto& [node, answer] : answers.nodes) {
    for (const proto::ShardStatus& copy : answer.shards()) {
      if (copy.pledged_cut() != point) continue;
      std::set<std::string>& nodes = able[copy.name()];
      if (copy.is_in_step() && !is_in_doubt(answer, copy, answers)) nodes.insert(node);
    }
  }
  for (auto& [shard, node] : status.node_of_shard) {
    if (options_.lacking_shards.contains(shard) || !wire::is_member(answers.highest, shard))
      continue;
    const bool is_pledged = able.contains(shard);
    if (able[shard].empty()) {
      return std::unexpected(Error{fmt::format("nothing was changed: no copy of {} that is in step "
                                               "has kept its history for cut {}: run "
                                               "this again",
                                               shard, point),
                                   is_pledged ? EAGAIN : 0});
    }
    if (!able[shard].contains(node)) node = *able[shard].begin();
  }
  return {};
}

// The committed cut must stand still while the copies that hold it are chosen as owners.
void Promotion::freeze() {
  proto::Request order = planned_in(shown_epoch_);
  order.set_freeze(true);
  give_order(survey_, config_, options_.site, order,
             [this](const Result<status::SiteStatus>& status) {
               if (wire::role_of(survey_.highest(), options_.site) == wire::Role::kSource) {
                 return read_record(&Promotion::choose);
               }
               if (!status) return finish(std::unexpected(status.error()));
               // etcd may have committed, and a status shown, a cut that no node has stored as
               // committed. After going back that gains nothing, and the copy with the history may
               // lack it.
               if (status->complete_cut && !older_image_ && options_.back_to.number() == 0 &&
                   rule_holds("promote-the-newest-complete-cut")) {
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
  survey_.ask({}, kPatience, [this, known](status::Answers answers) {
    note_records(answers);
    for (const auto& [node, why] : passed_over_) {
      if (answers.nodes.erase(node) != 0) answers.silent[node] = why;
    }
    const status::Answers picked = as_picked(answers);
    status::SiteStatus status = summarize(config_, options_.site, picked);
    if (status.role == wire::Role::kSource) return enter(status.epoch);
    if (status.epoch.number() > shown_epoch_.number()) return finish(fail("{}", kRolesHaveChanged));
    if (!wire::same(answers.highest, known)) return freeze();
    if (const Status possible = check(status); !possible) {
      return finish(std::unexpected(possible.error()));
    }
    if (is_a_home_about_to_hold(config_, status, picked) && ++waits_ <= kMostWaitsForHome &&
        rule_holds("wait-a-moment-for-the-home")) {
      return wait_timer_->set(kWaitForHome);
    }
    if (const Status kept = choose_copies_with_history(status, picked); !kept) {
      if (kept.error().code != EAGAIN || ++waits_for_history_ > kMostWaitsForHistory) {
        return finish(std::unexpected(kept.error()));
      }
      --choices_;
      return wait_timer_->set(kWaitForHistory);
    }
    // The time orders runs that share no node, which only --without-node allows.
    ballot_ = std::max<std::uint64_t>(ballot_ + 1, std::max(env_.clock.wall(), 0ns) / 1us);
    wire::Epoch epoch = epoch_after(picked, status);
    if (wire::has_two_images(answers.highest) && options_.image != Image::kNewest &&
        !older_image_) {
      *epoch.mutable_newest_cut() = answers.highest.committed();
    }
    epoch.set_took_newest(wire::has_two_images(answers.highest) &&
                          options_.image == Image::kNewest);
    whole_volumes_ = whole_at_their_partings(config_, picked, epoch);
    propose(epoch);
  });
}

void Promotion::propose(const wire::Epoch& fresh) {
  proto::Proposal inquiry;
  inquiry.set_ballot(ballot_);
  hold_ballot(inquiry, [this, fresh](const status::Ballot& ballot, const status::Answers& answers) {
    wire::SiteRecord record = stored_.record;
    for (const auto& [node, answer] : answers.nodes) wire::raise(record, answer.record());
    const auto earlier = ballot.binding_proposal(record);
    if (!earlier) return finish(std::unexpected(earlier.error()));
    if (!*earlier && pass_over_owners_without_a_vote(fresh, answers)) return choose();
    if (*earlier && !is_as_shown(**earlier, fresh)) return call_off(**earlier, fresh);
    proto::Proposal proposal = earlier->value_or(proto::Proposal{});
    if (!proposal.has_epoch()) *proposal.mutable_epoch() = fresh;
    // The source may have written again since an earlier switchover was cancelled.
    proposal.mutable_epoch()->set_is_planned(fresh.is_planned());
    put_to_vote(std::move(proposal));
  });
}

// A node that cannot store a promise could not store the epoch either. True if there is a new one.
bool Promotion::pass_over_owners_without_a_vote(const wire::Epoch& epoch,
                                                const status::Answers& answers) {
  const std::size_t before = passed_over_.size();
  for (const auto& [shard, node] : epoch.owners()) {
    if (!wire::began_with(epoch, shard)) continue;
    const auto answer = answers.nodes.find(node);
    if (answer == answers.nodes.end()) {
      passed_over_.emplace(node, answers.silent.at(node));
    } else if (!answer->second.vote().is_granted()) {
      passed_over_.emplace(node, answer->second.vote().problem());
    }
  }
  return passed_over_.size() > before;
}

// Where it cannot be called off, the same image must do: a reload or a first copy may since have
// changed what is withheld, and no option would bring the earlier list back.
bool Promotion::is_as_shown(const proto::Proposal& proposal, const wire::Epoch& fresh) const {
  const wire::Epoch& earlier = proposal.epoch();
  const bool must_stand = proposal.is_without_etcd() || options_.without_etcd;
  const bool has_every_shard =
      earlier.members().empty() || std::ranges::includes(earlier.members(), fresh.members());
  const std::uint64_t least = std::min(shown_cut_.value_or(0), fresh.parent_cut().number());
  return earlier.back_to().number() == fresh.back_to().number() &&
         (fresh.has_back_to() || earlier.parent_cut().number() >= least) &&
         (std::ranges::includes(fresh.withheld(), earlier.withheld()) ||
          (must_stand && has_every_shard));
}

// Once the key's revision has moved, an earlier run's swap can never land.
void Promotion::call_off(const proto::Proposal& earlier, const wire::Epoch& fresh) {
  proto::Proposal proposal;
  *proposal.mutable_epoch() = fresh;
  if (!earlier.is_without_etcd() && !options_.without_etcd) {
    auto record = stored_.exists() ? stored_.record : survey_.highest();
    if (!stored_.exists()) wire::note_refill(record);
    return swap(record, [this, proposal](env::Revision moved) {
      stored_.revision = moved;
      put_to_vote(proposal);
    });
  }
  const bool goes_back = earlier.epoch().has_back_to();
  if (goes_back && options_.without_history) return put_to_vote(proposal);
  finish(
      fail("nothing was changed: an earlier promotion, which {}, may have taken effect, and etcd "
           "cannot rule that out. Run this again with that one's {}",
           plan_of(earlier.epoch()),
           goes_back ? "--at (see `tidemark drill status`). If that point is gone, end that run "
                       "and add --without-history"
                     : "--image, and no --at"));
}

void Promotion::put_to_vote(proto::Proposal proposal) {
  has_put_to_vote_ = true;
  proposal.set_ballot(ballot_);
  if (options_.without_etcd) proposal.set_is_without_etcd(true);
  hold_ballot(proposal, [this, epoch = proposal.epoch()](const status::Ballot&,
                                                         const status::Answers& answers) mutable {
    // Only its vote keeps an owner from committing past the cut.
    if (options_.without_etcd && pass_over_owners_without_a_vote(epoch, answers)) return choose();
    // Only now, so that no node holds a warrant for a proposal that came to nothing.
    if (const Status signed_it = wire::add_warrant(env_.network, epoch); !signed_it) {
      return finish(std::unexpected(signed_it.error()));
    }
    if (options_.without_etcd) return enter(epoch);
    swap(wire::record_entering(epoch, options_.site), [this, epoch](auto) { enter(epoch); });
  });
}

void Promotion::hold_ballot(const proto::Proposal& proposal,
                            Callback<const status::Ballot&, const status::Answers&> then) {
  proto::Request order;
  *order.mutable_propose() = proposal;
  auto count = [this, known = survey_.highest(),
                then = std::move(then)](const status::Answers& answers) mutable {
    if (wire::role_of(answers.highest, options_.site) == wire::Role::kSource) {
      return enter(answers.highest.epoch());
    }
    if (!wire::same(answers.highest, known)) return freeze();
    const status::Answers picked = as_picked(answers);
    const status::Ballot ballot(config_, options_.site, options_.without_nodes, picked);
    if (const auto higher = ballot.outbid_by()) {
      ballot_ = std::max(ballot_, *higher);
      return freeze();
    }
    if (const Status quorum = ballot.check_quorum(etcd_doubt()); !quorum) {
      return finish(std::unexpected(quorum.error()));
    }
    then(ballot, answers);
  };
  survey_.ask(order, kVotePatience, std::move(count));
}

void Promotion::swap(const wire::SiteRecord& record, Callback<env::Revision> then) {
  auto on_swapped = [this,
                     then = std::move(then)](Result<std::optional<env::Revision>> swapped) mutable {
    if (swapped && *swapped) return then(**swapped);
    if (!swapped && ++etcd_failures_ > kMaxEtcdFailures) {
      return finish(
          fail("etcd did not confirm the promotion ({}): run this again", swapped.error().message));
    }
    freeze();
  };
  env_.etcd.compare_and_swap(site::kRecordKey, stored_.revision, record.SerializeAsString(),
                             lifetime_.guard(std::move(on_swapped)));
}

wire::Epoch Promotion::epoch_after(const status::Answers& picked, status::SiteStatus status) const {
  const wire::SiteRecord& record = picked.highest;
  wire::Epoch epoch;
  epoch.set_number(record.epoch().number() + 1);
  epoch.set_source_site(options_.site);
  epoch.set_follows_a_failover(wire::has_failed_over(record.epoch()));
  epoch.set_ballot(ballot_);
  *epoch.mutable_parent_cut() = record.committed();
  if (options_.back_to.number() != 0) *epoch.mutable_back_to() = options_.back_to;
  epoch.set_back_to_from_unix_ms(options_.back_to_unix_ms.first);
  epoch.set_back_to_until_unix_ms(options_.back_to_unix_ms.second);
  epoch.set_promoted_by(options_.by);
  epoch.set_promoted_at_unix_s(env_.clock.wall() / 1s);
  epoch.set_is_planned(options_.planned_from_cut != 0);
  // After a switchover too: it may end before the other site has rejoined.
  epoch.set_feeds_second_copies(
      rule_holds("feed-the-second-copies") &&
      config_.copies_of(config_.shards.begin()->second, options_.site).size() > 1);
  wire::SiteRecord covered = record;
  for (const std::string& shard : options_.lacking_shards) {
    wire::remove_member(covered, wire::shard_id(shard));
  }
  *epoch.mutable_members() = covered.members().shards();
  const auto withheld = withheld_by(config_, status, options_);
  wire::set_withheld(epoch, withheld);
  for (const auto& [shard, node] :
       awaited_copies(config_, epoch, survey_.highest(), picked, options_.without_nodes)) {
    status.node_of_shard[shard] = node;
  }
  if (!epoch.has_back_to()) {
    const auto partings = choose_partings(config_, picked, withheld, status.node_of_shard);
    epoch.mutable_partings()->Assign(partings.begin(), partings.end());
  }
  // The homes too, since a node that has missed a reload may know other ones.
  for (const auto& [name, shard] : config_.shards) {
    (*epoch.mutable_owners())[name] = config::home_of(shard, options_.site);
  }
  for (const auto& [shard, node] : status.node_of_shard) (*epoch.mutable_owners())[shard] = node;
  for (const auto& [shard, owner] : record.epoch().moves()) {
    (*epoch.mutable_parent_owners())[shard] = owner.number();
  }
  return epoch;
}

void Promotion::enter(const wire::Epoch& epoch) {
  const bool has_plan = shown_cut_ || options_.back_to.number() != 0;
  if ((has_plan && epoch.back_to().number() != options_.back_to.number()) ||
      !has_taken(epoch, options_.image)) {
    return finish(
        fail("another promotion of site {} came first, which {}. `tidemark promote --yes` "
             "finishes that one",
             options_.site, plan_of(epoch)));
  }
  // Without etcd this order decides, and the nodes may yet refuse it.
  if (!options_.without_etcd) fence(epoch);
  proto::Request order;
  *order.mutable_enter() = epoch;
  order.set_is_without_etcd(options_.without_etcd &&
                            survey_.highest().epoch().number() < epoch.number());
  collect_answers(survey_, order, [this, epoch](const Result<status::Answers>& answers) {
    if (survey_.highest().epoch().number() >= epoch.number()) fence(epoch);
    if (!answers) return finish(std::unexpected(answers.error()));
    const status::SiteStatus status = summarize(config_, options_.site, given_room(*answers));
    has_entered_ = status.role == wire::Role::kSource;
    // The cuts may not cover such a shard, but the option asks for it to be served again.
    auto is_to_be_restored = [&](const std::string& shard) {
      return options_.without_nodes.contains(
          group::Placement(config_, status.epoch, config_.shards.at(shard)).owner());
    };
    absent_shards_ = status.absent_shards;
    const bool is_any_stopped = !status.is_serving || !absent_shards_.empty();
    if (has_entered_ && is_any_stopped && std::exchange(options_.without_history, false)) {
      return skip_rollback(epoch);
    }
    if (status.is_serving && std::ranges::none_of(absent_shards_, is_to_be_restored)) {
      return finish(epoch);
    }
    finish(
        fail("site {} is the source of epoch {}, but not every export takes writes yet. Mend "
             "what follows and run this again:{}",
             options_.site, epoch.number(), causes_of(status)));
  });
}

void Promotion::fence(const wire::Epoch& epoch) {
  if (fence_ != Fence::kNotBegun || !rule_holds("promote-fences-what-it-reaches")) return;
  fence_ = Fence::kBegun;
  other_site_.fence(epoch, [this](status::Answers answers) {
    fence_ = Fence::kDone;
    fenced_ = std::move(answers);
    finish_once_fenced();
  });
}

void Promotion::skip_rollback(const wire::Epoch& epoch) {
  proto::Request order;
  order.set_skip_rollback(epoch.number());
  collect_answers(survey_, order, [this, epoch](const Result<status::Answers>& answers) {
    answers ? enter(epoch) : finish(std::unexpected(answers.error()));
  });
}

void Promotion::finish(Result<wire::Epoch> outcome) {
  outcome_ = std::move(outcome);
  finish_once_fenced();
}

void Promotion::finish_once_fenced() {
  if (!outcome_ || fence_ == Fence::kBegun) return;
  std::exchange(events_.done, {})(*std::exchange(outcome_, std::nullopt));
}

}  // namespace tidemark::admin
