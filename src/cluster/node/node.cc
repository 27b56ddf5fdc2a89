#include "node/node.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <cerrno>
#include <ranges>

#include "admin/seen.h"
#include "base/join.h"
#include "group/placement.h"
#include "site/stored_record.h"
#include "status/ballot.h"
#include "status/coverage.h"
#include "status/problem_code.h"
#include "status/survey.h"
#include "status/two_images.h"
#include "undo/protocol.h"
#include "wire/etcd_stall.h"
#include "wire/images.h"
#include "wire/members.h"
#include "wire/record.h"
#include "wire/warrant.h"

namespace tidemark::node {
namespace {

constexpr Nanos kLongestWaitForEtcd = 700ms;  // Less than a command waits for an answer.
constexpr Nanos kWaitForTheOrder = 9s;  // After a vote without etcd. Commits pause for longer.
constexpr Nanos kStopRetryDelay = 5ms;
constexpr std::size_t kMaxEarlyRequests = 1024;
constexpr Nanos kLongestUncompared = 1500ms;  // For a status that was not asked for by itself.
constexpr const char* kTrialKey = "trial";

// The shards on which a disk that was used before there were votes has missed none.
std::vector<std::string> inherited_votes(const config::Config& config, const config::Node& self,
                                         const wire::Epoch& epoch) {
  std::vector<std::string> shards;
  for (const auto& [name, shard] : config.shards) {
    if (config.has_copy_on(name, self) ||
        group::Placement(config, epoch, shard).third_voter() == self.name) {
      shards.push_back(name);
    }
  }
  return shards;
}

}  // namespace

Node::Node(env::Env env, const config::Config& config, const std::string& name,
           const group::ConfigKeeper& keeper, Events events)
    : env_(env),
      config_(config),
      self_(config.nodes.at(name)),
      keeper_(keeper),
      events_(std::move(events)),
      stored_record_(wire::first_record(config.first_source)),
      gate_(env, config, name,
            {[this]() -> const wire::SiteRecord& { return record(); },
             std::bind_front(&Node::knows_epoch, this), std::bind_front(&Node::has_no_image, this),
             [this](const wire::SiteRecord& confirmed) { membership_->learn(confirmed); }}),
      admin_(env.network, status::kService,
             {[](const env::Peer&) { return true; },
              [this](wire::CallerId caller, const admin::proto::Request& request, const Bytes&) {
                on_request(caller, request);
              }}) {
  make_shards(true);  // It takes no role until it has seen the record on every disk.
  began_empty_ = std::ranges::none_of(
      shards_, [](const auto& entry) { return entry.second->stored_record().has_epoch(); });
  if (config.replicate) {
    voter_.emplace(env, self_.data_dir);
    lost_time_.emplace(env, config, self_);
    carrier_.emplace(env.network, [this](const env::Peer& peer) {
      const auto caller = config_.nodes.find(peer.name);
      return !peer.is_operator && caller != config_.nodes.end() &&
             caller->second.site == record().epoch().source_site();
    });
    auto is_of_this_site = [this](const std::string& other) -> std::optional<bool> {
      if (!config_.nodes.contains(other)) return std::nullopt;
      return config_.nodes.at(other).site == self_.site;
    };
    notebook_.emplace(
        env, self_.data_dir + "/notes",
        notes::Notebook::Events{
            is_of_this_site, std::bind_front(&Node::testify, this),
            std::bind_front(&Node::give_word, this), [this] { witness_->note_source_heard(); },
            [this](const std::string& shard) { return config_.shards.contains(shard); }});
    const bool is_upgraded =
        !began_empty_ && std::ranges::all_of(std::views::values(shards_), [](const auto& shard) {
          return shard->is_of_an_earlier_release() || !shard->stored_record().has_epoch();
        });
    ballot_box_.emplace(
        env, self_.data_dir + "/owners",
        is_upgraded ? inherited_votes(config, self_, record().epoch()) : std::vector<std::string>{},
        notes::BallotBox::Events{
            [this]() -> const wire::Epoch& { return record().epoch(); },
            [this](const std::string& other) {
              return config_.nodes.contains(other) ? config_.nodes.at(other).site : "";
            },
            [this](const std::string& shard) { return config_.shards.contains(shard); }});
    room_.emplace(env, self_.data_dir,
                  RoomToKeep::Events{[this] { return unsaved(); },
                                     [this] { membership_->offers_changed(); }});
    auto fill_report = [this](site::proto::Report& report) {
      for (const auto& [shard_name, shard] : shards_) {
        if (auto offer = shard->offer()) *report.add_offers() = std::move(*offer);
        if (shard->is_serving()) report.add_serving(shard_name);
      }
      const std::set<std::string> cramped = room_->lacking();
      for (site::proto::Offer& offer : *report.mutable_offers()) {
        offer.set_lacks_room_to_keep(cramped.contains(offer.shard()));
      }
    };
    membership_ = std::make_unique<site::Membership>(
        env, name, members(), stored_record_,
        site::Membership::Events{
            [this] { on_record(); }, [this] { on_leader(); }, fill_report,
            [this] { check_leading(); }, std::bind_front(&EpochGate::judge, &gate_),
            [this] { return source_ && !source_->station().absent_shards().empty(); }});
    etcd_watch_.emplace(env, config, name, *membership_);
    witness_.emplace(env, config, name, *membership_, began_empty_,
                     [this] { return source_ && source_->confirmation().has_word(); });
    detaches_.emplace(env, config, self_, *membership_);
    promotion_hold_.emplace(env, config, name, *membership_);
    promotion_hold_->begin(voter_->accepted_before_start(), 0ns);
    if (wire::role_of(stored_record_, self_.site) == wire::Role::kStandby) {
      early_timer_ = env.loop.timer([this] { take_early_requests(); });
      early_timer_->set(kLongestWaitForEtcd);
      membership_->consult_etcd([this] { take_early_requests(); });
    }
  }
  on_record();
}

Node::~Node() { shards_.clear(); }

void Node::make_shards(bool may_block) {
  shard_of_volume_.clear();
  for (const auto& [name, configured] : config_.shards) {
    if (!config_.has_copy_on(name, self_)) continue;
    if (!shards_.contains(name)) {
      auto shard = std::make_unique<Shard>(
          env_, config_, self_, configured,
          Shard::Events{
              [this](const wire::Epoch& epoch) { learn_epoch(epoch); },
              [this] {
                if (membership_) membership_->offers_changed();
              },
              [this] { env_.loop.post(lifetime_.guard([this] { answer_settled_orders(); })); },
              [this]() -> source::SourceSite& { return source(); },
              [this] { return membership_ && membership_->is_cut_off(); },
              [this](const wire::SiteRecord& news) { membership_->learn(news); }, keepers_,
              events_.make_room, events_.is_too_large},
          may_block);
      wire::raise(stored_record_, shard->stored_record());
      shards_[name] = std::move(shard);
    }
    for (const config::Volume& volume : configured.volumes) {
      shard_of_volume_[volume.name] = shards_[name].get();
    }
  }
}

mirror::proto::Testimony Node::testify(const mirror::proto::ToNotebook& question) const {
  mirror::proto::Testimony testimony;
  *testimony.mutable_epoch() = record().epoch();
  if (const auto shard = shards_.find(question.shard()); shard != shards_.end()) {
    shard->second->testify(question, testimony);
  } else {  // Its disk may hold a copy that its config has yet to name.
    testimony.set_is_incomplete(wire::role_of(record(), self_.site) != wire::Role::kSource);
  }
  if (source_ && question.will_tell()) {
    const auto fenced = source_->station().keeper().fenced_tails_of(question.shard());
    testimony.mutable_fenced()->Assign(fenced.begin(), fenced.end());
    if (!source_->station().keeper().has_loaded()) testimony.set_is_incomplete(true);
  }
  return testimony;
}

// A node that was cut off or frozen may have missed a promotion, so its own record is not enough.
void Node::give_word(bool is_for_this_site, Callback<mirror::proto::Testimony> done) {
  auto answer = [this, is_for_this_site,
                 done = std::move(done)](const Witness::Reading& reading) mutable {
    const Result<site::StoredRecord>& stored = reading.stored;
    const bool has_missed_one =
        stored && stored->record.epoch().number() > record().epoch().number();
    mirror::proto::Testimony word;
    *word.mutable_epoch() = has_missed_one ? stored->record.epoch() : record().epoch();
    *word.mutable_config() = keeper_.edition().version();
    // The other site asks only to know that a source runs.
    const bool needs_none = !is_for_this_site && config_.failover.start_unconfirmed;
    word.set_has_word(source_ && (needs_none || source_->confirmation().has_lasting_word()));
    word.set_is_unsure(!stored || !membership_->is_informed() || membership_->holds_commits());
    word.set_needs_other_copies(
        stored && !etcd_watch_->speaks_for_its_site(stored->record, reading.has_etcd_the_past));
    word.set_is_incomplete(!witness_->knows_the_past() && !reading.has_etcd_the_past);
    done(std::move(word));
  };
  if (is_for_this_site) return answer({fail("etcd was not asked")});
  witness_->read_etcd(std::move(answer));
}

void Node::note_promotion(const wire::Epoch& epoch) {
  if (epoch.source_site() != self_.site) return;
  ordered_epoch_ = std::max(ordered_epoch_, epoch.number());
  if (source_ && epoch.number() == record().epoch().number()) {
    source_->confirmation().note_promotion();
  }
}

site::Members Node::members() const {
  const auto nodes = config_.nodes_of(self_.site);
  const auto shards = std::views::keys(config_.shards);
  site::Members members{self_.site,
                        {nodes.begin(), nodes.end()},
                        {shards.begin(), shards.end()},
                        status::spanning_databases(config_, keeper_.edition())};
  for (const auto& [name, shard] : config_.shards) {
    const config::Seats& seats = config::seats_of(shard, self_.site);
    if (seats.version != 0) members.copies[name] = seats.members;
  }
  return members;
}

std::vector<RoomToKeep::Unsaved> Node::unsaved() const {
  if (wire::role_of(record(), self_.site) != wire::Role::kStandby) return {};
  std::vector<RoomToKeep::Unsaved> copies;
  copies.reserve(shards_.size());
  for (const auto& [name, shard] : shards_) {
    copies.push_back(
        {name, shard->unsaved_bytes(true), shard->unsaved_bytes(false), shard->applied_bytes()});
  }
  return copies;
}

const wire::SiteRecord& Node::record() const {
  return membership_ ? membership_->record() : stored_record_;
}

bool Node::knows_epoch(const wire::Epoch& epoch) const {
  // 0.1.0 signed nothing, and its groups hold no config until their upgrade has ended.
  const bool is_being_upgraded =
      !group::is_accepted(keeper_.edition().version()) &&
      std::ranges::any_of(std::views::values(shards_), &Shard::is_of_an_earlier_release);
  return is_being_upgraded || wire::has_same_terms(record().epoch(), epoch) ||
         std::ranges::any_of(std::views::values(shards_), [&](const auto& shard) {
           return shard->stored_record().has_epoch() &&
                  wire::has_same_terms(shard->stored_record().epoch(), epoch);
         });
}

bool Node::has_no_image() const {
  return (!membership_ || !membership_->is_informed()) &&
         std::ranges::none_of(std::views::values(shards_),
                              [](const auto& shard) { return shard->stored_record().has_epoch(); });
}

void Node::learn_epoch(const wire::Epoch& epoch) {
  if (membership_) membership_->learn(wire::record_entering(epoch, self_.site));
}

void Node::on_record() {
  const wire::Epoch& epoch = record().epoch();
  const wire::Role role = wire::role_of(record(), self_.site);
  if (const std::pair id(epoch.number(), epoch.ballot()); std::exchange(epoch_, id) != id) {
    env_.log.info(
        "epoch {}: site {} is {}{}", epoch.number(), self_.site, wire::to_string(role),
        epoch.number() == 1
            ? ""
            : fmt::format(
                  "; {} promoted site {} at cut {}, at {:%FT%TZ}", epoch.promoted_by(),
                  epoch.source_site(), epoch.parent_cut().number(),
                  fmt::gmtime(std::clamp<std::time_t>(epoch.promoted_at_unix_s(), 0, UINT32_MAX))));
    if (role == wire::Role::kSource) events_.make_room([] {});
    for (auto& [name, shard] : shards_) shard->leave_epoch(record());
    source_.reset();
  }
  if (source_) source_->follow(record());
  if (detaches_) detaches_->on_record();
  // A shard that a later epoch added must not begin in this one. An empty disk has no other shard
  // through which to hear of that epoch.
  const bool is_outdated = !began_empty_ && keeper_.edition().version().epoch() > epoch.number();
  for (auto& [name, shard] : shards_) {
    const bool must_wait = is_outdated && !shard->stored_record().has_epoch();
    shard->follow(record(), membership_ && membership_->is_informed() && !must_wait);
  }
  // A node without shards may still have to lead.
  if (role == wire::Role::kSource && membership_) wait_for_members();
  answer_settled_orders();
}

void Node::wait_for_members() {
  std::vector<std::string> members;
  for (const auto& [name, shard] : config_.shards) {
    if (wire::is_member(record(), name)) members.push_back(name);
  }
  source().cuts().wait_for(std::move(members));
}

source::SourceSite& Node::source() {
  if (!source_) {
    source_.emplace(loose_.within(env_), config_, self_, keeper_, record(),
                    [this](const wire::SiteRecord& news) { membership_->learn(news); });
    source_->station().watch_leader([this] { membership_->suspect_leader(); });
    if (ordered_epoch_ == record().epoch().number()) source_->confirmation().note_promotion();
    if (std::ranges::any_of(std::views::values(shards_), &Shard::applied_bytes)) {
      source_->confirmation().note_group_begun();
    }
    on_leader();
  }
  return *source_;
}

void Node::on_leader() {
  if (source_) source_->set_leader(membership_->leader());
}

// A leader on a slow network widens every node's bound, where a follower widens only its own.
void Node::check_leading() {
  if (!source_ || !source_->cuts().is_out_of_reach()) return;
  env_.log.warn("giving up the lead: its network is too slow for any node to follow its clock");
  membership_->resign();
}

void Node::drop_shards_not_in(const config::Config& next) {
  for (const auto& [name, configured] : config_.shards) {
    if (next.has_copy_on(name, self_) || shards_.erase(name) == 0) continue;
    if (source_) source_->station().set_lost(name, false);
  }
}

void Node::withdraw(const std::set<std::string>& volumes) {
  for (const std::string& volume : volumes) {
    const auto shard = shard_of_volume_.find(volume);
    if (shard == shard_of_volume_.end() || !withdrawn_.insert(volume).second) continue;
    shard->second->withdraw(volume);
  }
}

void Node::follow_config(const config::Config& before) {
  withdrawn_.clear();
  if (source_) source_->follow_config();
  for (auto& [name, shard] : shards_) shard->follow_config(before);
  make_shards(false);
  if (membership_) {
    membership_->set_members(members());
    membership_->offers_changed();
  }
  on_record();
}

void Node::follow_rosters(const config::Config& before) {
  if (source_) source_->follow_rosters();
  for (auto& [name, shard] : shards_) {
    if (before.shards.at(name).seats != config_.shards.at(name).seats) shard->follow_rosters();
  }
  make_shards(false);
  if (membership_) {
    membership_->set_members(members());
    membership_->offers_changed();
  }
  on_record();
}

bool Node::is_reloading() const {
  return std::ranges::any_of(std::views::values(shards_), &Shard::is_changing_volumes);
}

void Node::shut_down(Callback<> done) {
  is_stopping_ = true;
  if (std::ranges::any_of(std::views::values(shards_), &Shard::is_paused)) {
    stop_timer_ = env_.loop.timer([this, done = std::move(done)]() mutable {
      env_.loop.post(lifetime_.guard(
          [this, done = std::move(done)]() mutable { shut_down(std::move(done)); }));
    });
    return stop_timer_->set(kStopRetryDelay);
  }
  auto one_done = join(shards_.size() + 1, [this, done = std::move(done)](const Status&) mutable {
    membership_ ? membership_->leave(std::move(done)) : done();
  });
  for (auto& [name, shard] : shards_) shard->shut_down(one_done);
  env_.loop.post(lifetime_.guard(one_done));
}

std::vector<std::string> Node::names() const {
  std::vector<std::string> names;
  for (const auto& [name, shard] : shard_of_volume_) {
    if (auto drilled = shard->drill_export(name); !drilled.empty())
      names.push_back(std::move(drilled));
    if (!shard->is_exported_here()) continue;
    names.push_back(shard->is_withheld(name) ? name + std::string(status::kStaleSuffix) : name);
  }
  return names;
}

Result<std::shared_ptr<nbd::Export>> Node::open(const std::string& name) {
  auto opened = open_in_shard(name);
  std::erase_if(opened_, [](const auto& entry) { return entry.second.expired(); });
  if (opened) opened_.emplace(name, *opened);
  return opened;
}

Result<std::shared_ptr<nbd::Export>> Node::open_in_shard(const std::string& name) {
  const bool is_stale = name.ends_with(status::kStaleSuffix);
  const auto shard =
      shard_of_volume_.find(is_stale ? name.substr(0, name.size() - status::kStaleSuffix.size())
                                     : undo::volume_of_export(name));
  if (shard == shard_of_volume_.end()) {
    return std::unexpected(Error{fmt::format("node {} has no such volume", self_.name), ENOENT});
  }
  if (withdrawn_.contains(shard->first)) {
    return std::unexpected(Error{
        fmt::format("volume {} is still the removed one here: see `tidemark status`", shard->first),
        EAGAIN});
  }
  if (name != shard->first && !is_stale) return shard->second->open_drill(name);
  return shard->second->open(shard->first, is_stale);
}

// A drill that has ended gives its clients only errors, so they have nothing to lose.
bool Node::is_worth_keeping(const std::string& name) const {
  const auto shard = shard_of_volume_.find(undo::volume_of_export(name));
  return shard == shard_of_volume_.end() || name == shard->first ||
         name == shard->second->drill_export(shard->first);
}

admin::proto::NodeStatus Node::status(const wire::SiteRecord& known,
                                      std::optional<Nanos> asked_at) const {
  admin::proto::NodeStatus status;
  *status.mutable_record() = record();
  if (const auto again = wire::unpack<wire::Epoch>(keeper_.edition().signed_epoch());
      again && wire::has_same_terms(*again, record().epoch())) {
    status.mutable_record()->mutable_epoch()->set_warrant(again->warrant());
  }
  status.set_is_reloading(is_reloading() ||
                          std::ranges::any_of(std::views::values(shards_), &Shard::is_growing));
  for (const auto& [name, client] : opened_) {
    if (client.expired() || !is_worth_keeping(name)) continue;
    ++(*status.mutable_fitness()->mutable_clients())[name];
  }
  for (const auto& [name, shard] : shards_) {
    if (auto part = shard->status(known)) *status.add_shards() = std::move(*part);
    if (auto part = shard->status_as_extra(known)) *status.add_extra_copies() = std::move(*part);
    if (auto part = shard->status_as_second_copy()) *status.add_second_copies() = std::move(*part);
    if (const std::string why = shard->why_second_copy_stopped();
        !why.empty() &&
        (wire::feeds_second_copies(record(), self_.site) || config_.source_copies > 1)) {
      status.add_stopped_second_copies(why);
    }
  }
  for (admin::proto::ShardStatus& part : *status.mutable_shards()) {
    for (const config::Volume& volume : config_.shards.at(part.name()).volumes) {
      if (withdrawn_.contains(volume.name)) part.add_missing_volumes(volume.name);
    }
  }
  status.set_follows_rosters(true);
  for (const auto& [name, shard] : config_.shards) {
    const std::uint64_t version = config::seats_of(shard, self_.site).version;
    if (version != 0) (*status.mutable_roster_versions())[name] = version;
  }
  events_.describe(status);
  if (wire::has_two_images(record()) && room_ && room_->is_measured()) {
    const std::set<std::string> cramped = room_->lacking();
    for (admin::proto::ShardStatus& part : *status.mutable_shards()) {
      if (!cramped.contains(part.name()) || !part.problem().empty()) continue;
      status::set_problem(
          part, {status::Code::kDiskFull,
                 fmt::format("the disk of {} has no room to keep the whole image past later cuts: "
                             "free space, or give that image up with `tidemark detach`",
                             self_.name)});
    }
  }
  if (membership_) {
    status.set_leader(membership_->leader());
    const std::string doubt =
        gate_.problem().empty() ? promotion_hold_->problem() : gate_.problem();
    status::set_problem(status, {status::Code::kNoLeader, membership_->problem()});
    if (!doubt.empty()) status::set_problem(status, {status::Code::kPromotionUnfinished, doubt});
    status.set_has_only_its_disk(membership_->has_only_its_disk());
  }
  if (source_) source_->describe(status);
  if (lost_time_)
    lost_time_->doubt_ages(status, asked_at.value_or(env_.clock.boot() - kLongestUncompared));
  return status;
}

void Node::check_clock(Callback<std::optional<Nanos>> done) {
  if (!lost_time_) return done(std::nullopt);
  lost_time_->compare([this, asked_at = env_.clock.boot(), done = std::move(done)]() mutable {
    done(lost_time_->doubted_from(asked_at));
  });
}

void Node::take_early_requests() {
  early_timer_.reset();
  for (const auto& [caller, request] : std::exchange(early_requests_, {})) {
    if (admin_.has(caller)) on_request(caller, request);
  }
}

void Node::answer(wire::CallerId caller, std::uint64_t id, const wire::SiteRecord& known,
                  const admin::proto::NodeStatus& more, std::optional<Nanos> asked_at) {
  const Nanos now = env_.clock.boot();
  admin::proto::NodeStatus answer = status(known, asked_at);
  if (asked_at) answer.set_waited_ns((now - *asked_at).count());
  answer.set_id(id);
  answer.MergeFrom(more);
  admin_.send(caller, wire::pack(answer));
}

void Node::on_request(wire::CallerId caller, const admin::proto::Request& request) {
  if (early_timer_) {
    if (early_requests_.size() < kMaxEarlyRequests) early_requests_.emplace_back(caller, request);
    return;
  }
  std::string refusal;
  if (request.order_case() != admin::proto::Request::ORDER_NOT_SET ||
      (request.is_without_etcd() && admin_.peer(caller).guest != env::Peer::Guest::kNo)) {
    if (!admin_.peer(caller).is_operator) {
      refusal = "only an operator's certificate may give orders";
    } else if (request.has_try_etcd()) {
      return try_etcd(caller, request);
    } else if (!membership_) {
      refusal = "replication is off in its config";
    } else if (status::is_late(request, record(), self_.site)) {
      refusal = "commits have passed the cut that was to be promoted: run this again";
    } else if (request.is_without_etcd() && request.enter().number() > record().epoch().number() &&
               membership_->may_commit_soon()) {
      refusal = "the order came late, and commits may pass its cut: run this again";
    } else if (const Status same = admin::check_as_seen(request, status({})); !same) {
      refusal = same.error().message;
    } else if (request.has_freeze()) {
      events_.make_room([] {});
      membership_->freeze_commits();
    } else if (request.has_confirm()) {
      if (source_ && request.confirm() == record().epoch().number()) {
        source_->confirmation().take_operators_word();
        source_->station().take_operators_word();
        if (request.trusts_etcd()) source_->station().trust_etcd();
      }
    } else if (request.has_move()) {
      const Status begun = hand_over(request.move(), admin_.peer(caller).name);
      if (!begun) refusal = begun.error().message;
    } else if (request.has_propose()) {
      note_promotion(request.propose().epoch());
      if (request.propose().is_without_etcd()) membership_->freeze_commits();
      promotion_hold_->begin(request.propose(), kWaitForTheOrder);
      return events_.make_room(lifetime_.guard([=, this] { vote(caller, request); }));
    } else {
      WaitingOrder waiting{caller, request.id()};
      for (const auto& [name, shard] : shards_) {
        if (request.has_detach() || (request.has_attach() && !shard->is_serving())) {
          waiting.passed_over.insert(name);
        }
      }
      obey(request, admin_.peer(caller).name);
      waiting_orders_.push_back(std::move(waiting));
      return answer_settled_orders();
    }
  } else if (request.is_without_etcd() && membership_ && !membership_->allow_release()) {
    refusal = "it may yet take the order of a promotion";
  } else if (lost_time_) {
    return lost_time_->compare([this, caller, request, asked_at = env_.clock.boot()] {
      if (admin_.has(caller)) answer(caller, request.id(), request.known(), {}, asked_at);
    });
  }
  admin::proto::NodeStatus more;
  more.set_refusal(refusal);
  answer(caller, request.id(), request.known(), more);
}

void Node::vote(wire::CallerId caller, const admin::proto::Request& request) {
  voter_->consider(request.propose(), [this, caller, request](admin::proto::Vote vote) {
    admin::proto::NodeStatus more;
    *more.mutable_vote() = std::move(vote);
    answer(caller, request.id(), request.known(), more);
  });
}

// A swap that finds the key moved has passed etcd's log and its quota all the same.
void Node::try_etcd(wire::CallerId caller, const admin::proto::Request& request) {
  using Swapped = std::optional<env::Revision>;
  wire::read_through_stall<Swapped>(
      [&etcd = env_.etcd](auto done) {
        etcd.compare_and_swap(kTrialKey, {}, "-", std::move(done));
      },
      lifetime_.guard([this, caller, request](const Result<Swapped>& swapped) {
        admin::proto::NodeStatus more;
        if (!swapped) more.set_refusal(swapped.error().message);
        answer(caller, request.id(), request.known(), more);
      }));
}

void Node::obey(const admin::proto::Request& order, const std::string& from) {
  if (order.has_enter()) {
    gate_.vouch_for(order.enter());
    // Without --yes, `promote` gives this order to any site that takes itself for the source.
    if (order.enter().number() > record().epoch().number()) note_promotion(order.enter());
    return learn_epoch(order.enter());
  }
  if (order.has_skip_rollback()) {
    if (order.skip_rollback() != record().epoch().number()) return;
    note_promotion(record().epoch());
    for (auto& [name, shard] : shards_) shard->skip_rollback();
    return;
  }
  if (order.has_detach()) {
    for (const std::uint64_t id : order.detach().ids()) {
      order.standby_cut() != 0 ? membership_->note_detach(wire::ShardId{id}, order.standby_cut())
                               : membership_->dismiss(wire::ShardId{id});
    }
    return;
  }
  if (order.has_attach()) {
    env_.log.info("{} orders withheld volumes to be served", from);
    const auto& names = order.attach().names();
    for (auto& [name, shard] : shards_) shard->attach({names.begin(), names.end()});
    return;
  }
  if (order.has_quiesce()) {
    env_.log.info("{} orders writes to {}", from, order.quiesce() ? "stop" : "go on");
    const std::uint64_t stop = order.seen().stops().empty() ? 0 : order.seen().stops(0);
    for (auto& [name, shard] : shards_) order.quiesce() ? shard->quiesce(stop) : shard->resume();
    return;
  }
  if (is_stopping_) return;  // Its shards would not store the rejoin that its answer confirmed.
  wire::SiteRecord rejoined = record();
  wire::raise(rejoined, order.known());
  rejoined.set_deposed(false);
  rejoined.set_rejoin_warrant(order.rejoin_warrant());
  if (rejoined.epoch().number() != order.rejoin() ||
      wire::role_of(rejoined, self_.site) != wire::Role::kStandby ||
      (!record().deposed() && record().epoch().number() == order.rejoin())) {
    return;
  }
  env_.log.info("{} orders site {} to rejoin", from, self_.site);
  gate_.vouch_for_rejoin(rejoined.epoch());
  membership_->learn(rejoined);
}

void Node::answer_settled_orders() {
  for (WaitingOrder& order : std::exchange(waiting_orders_, {})) {
    if (!admin_.has(order.caller)) continue;
    const bool is_settled = std::ranges::all_of(shards_, [&](const auto& entry) {
      return entry.second->is_settled() || order.passed_over.contains(entry.first);
    });
    is_settled ? answer(order.caller, order.id, record(), {})
               : waiting_orders_.push_back(std::move(order));
  }
}

}  // namespace tidemark::node
