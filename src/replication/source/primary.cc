#include "source/primary.h"

#include <algorithm>
#include <cerrno>

#include "base/rules.h"
#include "group/companions.h"
#include "group/placement.h"
#include "ship/voucher.h"
#include "source/backlog_status.h"
#include "status/problem_code.h"
#include "takeover/tail_legacy.h"
#include "wire/record.h"

namespace tidemark::source {
namespace {

constexpr Nanos kEtcdIntervalPerShard = 15ms;       // Bounds etcd's load.
constexpr std::uint64_t kTailJournalsPerNode = 64;  // At each of its neighbours.
constexpr Nanos kShortestNoteInterval = 100ms;
constexpr Nanos kStopTick = 5ms;
constexpr Nanos kLongestUpdateOfFiles = 5s;
constexpr Nanos kNoteGapMirrored = 250ms;  // The tails say more, unless etcd forgets them.

Nanos etcd_interval(const config::Config& config, Nanos shortest) {
  return std::max<Nanos>(shortest, kEtcdIntervalPerShard * std::ssize(config.shards));
}

group::Placement placement_of(const SourceSite& site, const ship::Terms& terms) {
  return {site.config(), terms.epoch, site.config().shards.at(terms.shard)};
}

bool has_other_machines(const config::Config& config, const config::Node& node) {
  auto is_here = [&](const config::Address& member) {
    return member.host == node.address.host || member.host == "localhost" ||
           member.host.starts_with("127.") || member.host == "::1";
  };
  const std::vector<config::Address>& etcd = config.sites.at(node.site).etcd;
  return config.nodes_of(node.site).size() > 1 || etcd.size() != 1 || !is_here(etcd.front());
}

}  // namespace

Primary::Primary(env::Env env, store::Store& store, Events events)
    : env_(env),
      store_(store),
      events_(std::move(events)),
      gate_([this] { return guard_ ? guard_->answerable() : store_.durable(); }) {}

Primary::~Primary() { close({"the node is stopping", ESHUTDOWN}); }

Result<std::unique_ptr<Primary>> Primary::start(env::Env env, store::Store& store, SourceSite& site,
                                                const Options& options, Events events) {
  auto primary = std::make_unique<Primary>(env, store, std::move(events));
  Primary* self = primary.get();
  self->site_ = &site;
  self->folder_ = options.folder;
  self->bar_ = options.bar;
  self->is_first_owner_ = options.is_first_owner;
  self->terms_ = terms_of(options.shard, site.epoch());
  auto secret =
      env.network.secret_for(fmt::format("vouch {} {}", site.epoch().number(), options.shard.name));
  TRY(secret);
  self->terms_.secret = secret->substr(0, ship::kSecretBytes);
  self->outbox_ = std::make_unique<ship::Outbox>(env, store, self->gate_, options.backlog);
  self->follow_standby();
  self->seek_start_check(options);
  self->on_store_progress();
  return primary;
}

std::unique_ptr<Primary> Primary::start_unreplicated(env::Env env, store::Store& store) {
  auto primary = std::make_unique<Primary>(env, store, Events{});
  store.release_adopted_files();
  primary->frontend_ = std::make_shared<Frontend>(store, nullptr);
  primary->watch_long_writes();
  primary->on_store_progress();
  return primary;
}

void Primary::follow_config() {
  if (site_ == nullptr) return;
  const config::Config& config = site_->config();
  start_check_->set_site(start_check_site());
  if (sender_) sender_->set_carriers(placement_of(*site_, terms_).neighbours());
  outbox_->set_space(config.save_size, config.spool_size);
  follow_standby();
  if (sender_ && terms_.kin != group::shared_volumes_of(config, config.shards.at(terms_.shard)))
    start_sender();
}

void Primary::follow_standby() {
  if (site_ == nullptr) return;
  heir_ = placement_of(*site_, terms_).lasting_copy();
  third_voter_ = heir_.empty() ? "" : placement_of(*site_, terms_).third_voter();
  if (guard_) guard_->set_options(guard_options());
  const rejoin::Interim& interim = site_->interim();
  outbox_->set_keeps_changes(interim.awaits_rejoin());
  const auto former_nodes =
      std::exchange(standby_nodes_, interim.outbox_aim_of(site_->config().shards.at(terms_.shard)));
  if (sender_) former_nodes != standby_nodes_ ? start_sender() : aim_local_feed();
  if (former_nodes != standby_nodes_) last_committed_.reset();
}

void Primary::aim_local_feed() {
  takeover::LocalFeed::Aim aim{placement_of(*site_, terms_).lasting_copy()};
  if (const rejoin::Interim& interim = site_->interim(); interim.feeds_second_copies()) {
    const auto copies = interim.standby_of(site_->config().shards.at(terms_.shard));
    const bool is_fed =
        copies != standby_nodes_ && rule_holds("feed-the-second-copies-through-the-rejoin");
    aim = {is_fed ? copies.front() : "", true};
  }
  trade_feeds(aim);
  aim_extra_feed();
  if (local_feed_ && local_feed_->aim() == aim) return;
  local_feed_.reset();
  if (aim.node.empty()) return;
  local_feed_ = std::make_unique<takeover::LocalFeed>(
      env_, *outbox_, terms_, std::move(aim),
      takeover::LocalFeed::Events{[this](const std::string& node) { return guard_->tail_on(node); },
                                  [this] { return committed().value_or(Lsn{}); },
                                  [this] { return sender_->is_shipping(); }});
}

StartCheck::Site Primary::start_check_site() const {
  const config::Config& config = site_->config();
  const group::Placement placement = placement_of(*site_, terms_);
  const bool may_move = !heir_.empty() || wire::owner_number(terms_.epoch, terms_.shard) != 0;
  return {placement.peers(),
          config.nodes_of(site_->node().site),
          placement.standby_copies(),
          etcd_interval(config, kShortestNoteInterval),
          site_->node().site,
          config.other_site(site_->node().site),
          may_move,
          has_other_machines(config, site_->node())};
}

void Primary::seek_start_check(const Options& options) {
  start_check_ = std::make_unique<StartCheck>(
      env_, store_,
      StartCheck::Options{terms_,
                          options.folder,
                          options.owed,
                          options.past,
                          options.has_run_all_along,
                          options.is_newcomer,
                          [this] { return site_->confirmation().may_serve(); },
                          [this] { return site_->station().has_operators_word(); },
                          {site_->node().name, site_->host()},
                          [this] { return site_->interim().awaits_rejoin(); },
                          notes::host_note_path(site_->node(), terms_.shard),
                          [this] { return site_->confirmation().operators_word_at(); }},
      start_check_site(),
      StartCheck::Events{
          [this] { on_home(); }, [this] { return reached(); }, [this] { serve(); },
          std::move(events_.on_noted), std::move(events_.on_lost), std::move(events_.on_stranded),
          [this](const wire::Epoch& higher) { events_.on_higher_epoch(higher); },
          std::move(events_.on_short), [this] { return frontend_ && guard_->check_lease(); },
          [this] {
            if (frontend_) frontend_->on_store_progress();
          },
          [this](const mirror::ShardKey& key) {
            site_->station().note_own_key(terms_.shard, key);
          }});
}

// What was never answerable may lie past a seal, and a restore goes on from the seal.
Lsn Primary::reached() const { return std::min(store_.durable(), guard_->answerable()); }

void Primary::on_home() {
  guard_ = std::make_unique<takeover::Guard>(
      env_, store_, site_->cuts().budget(), guard_options(),
      takeover::Guard::Events{
          [this] {
            if (rests_on_local_copy()) return local_feed_->delivered();
            return sender_ ? sender_->delivered() : std::nullopt;
          },
          [this] {
            return rests_on_local_copy() ? local_feed_->is_compared()
                                         : sender_ && sender_->is_compared();
          },
          [this] { on_answerable(); }, [this] { set_present(frontend_ && guard_->is_present()); },
          [this, was_alone = true](const mirror::ShardKey& key) mutable {
            // It now answers with no lease, and etcd may forget that. A record past the end of its
            // tails keeps whoever hears of it from handing the shard over.
            const bool is_alone = key.state() == mirror::ShardKey::ALONE;
            if (!std::exchange(was_alone, is_alone) && is_alone && frontend_ && !heir_.empty() &&
                rule_holds("going-alone-has-a-position")) {
              owes_note_ = true;
              append_owed_note();
            }
            site_->station().note_own_key(terms_.shard, key);
          },
          [this] {
            return sender_ && sender_->awaits_disk() ? std::optional(gate_.answerable())
                                                     : std::nullopt;
          },
          [this] { return sender_ && sender_->is_left_behind(); },
          [this] { return sender_ && sender_->is_shipping(); },
          [this] { return sender_ && sender_->is_held_by_the_link(); },
          [this] { site_->station().note_keeping_up(); }, [this] { return local_copies_need(); },
          [this] { return heir_has(); }, [this] { return heir_terms(); },
          [this] { return may_have_an_heir(); },
          [this] { return site_->station().has_word_for_etcd(); },
          [this](const wire::Epoch& later) { events_.on_higher_epoch(later); },
          [this] { return gate_.answerable(); }, [this] { events_.on_claimed(); }});
  guard_->set_cuts(outbox_->cuts());
  if (auto legacy = start_check_->take_legacy()) {
    const ship::CutList cuts = legacy->cuts();
    outbox_->inherit(std::move(legacy), cuts);
  }
  if (const auto seal = start_check_->standing_seal()) guard_->begin_under(*seal);
}

takeover::Guard::Options Primary::guard_options() const {
  const config::Config& config = site_->config();
  const config::Node& node = site_->node();
  const std::uint64_t shards_here =
      std::ranges::count(config.shards, node.name, [&](const auto& entry) {
        return group::Placement(config, site_->epoch(), entry.second).owner();
      });
  std::vector<std::string> keepers = placement_of(*site_, terms_).neighbours();
  keepers.push_back(node.name);  // As mirror/neighbours.cc expects.
  const auto standby_nodes = site_->interim().standby_of(config.shards.at(terms_.shard));
  return {.neighbours = {terms_.shard, std::move(keepers), config.mirrors, terms_.secret},
          .epoch = terms_.epoch.number(),
          .terms = mirror::sum_of(terms_, standby_nodes),
          .tail_bytes =
              kTailJournalsPerNode * config.journal_size / std::max<std::uint64_t>(shards_here, 1),
          .read_interval = etcd_interval(config, 1s),
          .poll = {terms_.shard, terms_.epoch,
                   heir_.empty() ? std::vector<std::string>{}
                                 : std::vector{node.name, heir_, third_voter_}},
          .owner = wire::last_move(terms_.epoch, terms_.shard),
          .folder = folder_,
          .layout = mirror::sum_of(terms_, {}),
          .standby_nodes = standby_nodes};
}

cut::GateEvents Primary::gate_events() {
  return {.head = [this] { return store_.head(); },
          .answerable = [this] { return gate_.answerable(); },
          .on_complete = [this](const cut::CompleteCut& cut) { take_cut(cut); },
          .on_decided = [this] { ship(); }};
}

void Primary::take_cut(const cut::CompleteCut& cut) {
  const bool is_viewed = on_cut_ && on_cut_(cut);
  outbox_->cuts().add(cut);
  if (local_feed_) local_feed_->on_complete(cut, is_viewed);
  if (extra_feed_) extra_feed_->on_complete(cut, is_viewed);
  const rejoin::Interim& interim = site_->interim();
  if (sender_ && interim.feeds_second_copies() && !interim.awaits_rejoin() &&
      sender_->status().committed_cut != 0) {
    site_->note_commit_at_standby();
  }
  ship();
}

void Primary::ship() {
  if (frontend_ && sender_ && outbox_->needs_a_record() &&
      rule_holds("a-comparison-ends-with-a-record")) {
    owes_note_ = true;
    append_owed_note();
  }
  if (local_feed_) local_feed_->pump();
  if (extra_feed_) extra_feed_->pump();
  if (sender_) sender_->on_progress();
}

void Primary::serve() {
  if (frontend_ || is_sealing_) return;
  site_->confirmation().note_serving();
  // Its whole site may have gone back, which only the standby can tell.
  if (start_check_->has_started_unheard()) store_.release_adopted_files_warily();
  store_.release_adopted_files();
  frontend_ = std::make_shared<Frontend>(store_, &gate_, guard_.get(), &start_check_->receipts());
  watch_long_writes();
  set_present(guard_->is_present());
  on_answerable();
  events_.on_serving();
}

void Primary::set_present(bool is_present) {
  if (is_present == gate_.is_joined()) return;
  if (!is_present) {
    gate_.leave();
    stop_sender();
    return site_->station().set_present(terms_.shard, false);
  }
  site_->station().set_present(terms_.shard, true);
  start_sender();
  gate_.join(site_->cuts().join(terms_.shard, gate_events()));
}

void Primary::set_terms(ship::Terms terms) {
  terms.secret = std::move(terms_.secret);
  terms_ = std::move(terms);
  if (terms_.layout) layout_sums_ = takeover::sums_for_heir(*terms_.layout);
  if (guard_) guard_->set_options(guard_options());
  if (sender_) start_sender();
}

void Primary::pause_shipping(Callback<> done) {
  if (!guard_) return done();
  auto pause = [this, done = std::move(done)]() mutable {
    if (is_sealing_) return;
    is_paused_ = true;
    stop_sender();
    guard_->mirror_after(store_.head());
    done();
  };
  rule_holds("change-volumes-alone") ? guard_->go_alone(std::move(pause)) : pause();
}

void Primary::resume_shipping() {
  is_paused_ = false;
  owes_note_ = true;
  append_owed_note();
  if (gate_.is_joined()) start_sender();
}

// Also an idle shard's cuts must get past the change.
void Primary::append_owed_note() {
  if (!owes_note_ || is_sealing_ || !store_.has_room(0, 1)) return;
  owes_note_ = false;
  store_.append_note({});
}

std::optional<Lsn> Primary::committed() const {
  if (site_ == nullptr || site_->interim().awaits_rejoin()) return Lsn{};
  if (!sender_) return last_committed_;
  const ship::SenderStatus shipping = sender_->status();
  const bool has_heard = shipping.committed_cut != 0 || shipping.standby_lacks_image;
  return has_heard ? std::optional(Lsn{shipping.committed_lsn}) : last_committed_;
}

void Primary::stop_sender() {
  if (sender_) last_committed_ = committed();
  sender_.reset();
  local_feed_.reset();
  extra_feed_.reset();
}

void Primary::start_sender() {
  stop_sender();
  if (is_paused_) return;
  terms_.kin = group::shared_volumes_of(site_->config(), site_->config().shards.at(terms_.shard));
  sender_ = std::make_unique<ship::Sender>(
      env_, *outbox_, finder_, site_->pacing(), terms_,
      ship::Sender::Events{[this](wire::Epoch epoch) { events_.on_higher_epoch(std::move(epoch)); },
                           [this] { start_check_->accuse("the standby"); },
                           std::ref(events_.on_fit)});
  sender_->set_carriers(placement_of(*site_, terms_).neighbours());
  sender_->aim_at(standby_nodes_);
  aim_local_feed();
}

void Primary::on_store_progress() {
  append_owed_note();
  if (start_check_) start_check_->on_store_progress();
  if (guard_) guard_->on_store_progress();
  if (is_only_on_the_way()) return frontend_->on_store_progress();
  on_answerable();
  if (!outbox_ && store_.durable() - store_.scheduled() >= std::min(store_.capacity() / 8, kMiB)) {
    store_.set_apply_limit(store_.durable());
  }
}

// Whether the news is of writes that are not answerable yet, in a journal with room to spare. That
// is nothing to the shipping, which is told when they become so.
bool Primary::is_only_on_the_way() {
  if (!frontend_ || !sender_) return false;
  const Marks now{store_.head(), store_.durable(), guard_->answerable()};
  const Marks before = std::exchange(marks_, now);
  return now.answerable == before.answerable && now.answerable < now.head &&
         (now.head != before.head || now.durable != before.durable) && !long_write_waits_ &&
         now.head - outbox_->limit() < store_.capacity() / 4;
}

void Primary::watch_long_writes() {
  frontend_->on_room_wanted(
      [this] { env_.loop.post(lifetime_.guard([this] { on_answerable(); })); });
}

// The outbox keeps up to half of the journal for the standby, so a write of more than it leaves
// would wait for the link. It then takes out all that it may, which also brings on a checkpoint.
void Primary::make_room_for_a_long_write() {
  const std::uint64_t wanted = frontend_ ? frontend_->room_wanted() : 0;
  if (!std::exchange(long_write_waits_, wanted != 0) && wanted == 0) return;
  if (guard_) guard_->set_long_write_waits(long_write_waits_);
  if (events_.on_long_write) events_.on_long_write(long_write_waits_);
  if (wanted == 0) return;
  if (!outbox_) return store_.come_to_rest();
  const Lsn limit = outbox_->flush_limit();
  if (const std::uint64_t needed = store_.head() - limit + wanted; needed > store_.capacity()) {
    gate_.withdraw_before(std::min(limit + (needed - store_.capacity()), store_.durable()));
    outbox_->apply_up_to(outbox_->settled());
  }
  if (outbox_->limit() == store_.head()) store_.come_to_rest();
}

void Primary::on_answerable() {
  // Before the replies: a copy of the disk that lacks an answered write must not pass as current.
  if (guard_ && (frontend_ || is_sealing_)) {
    marks_.answerable = guard_->answerable();
    // The peers are most likely those same neighbours.
    if (guard_->are_neighbours_silent()) start_check_->receipts().doubt_the_peers();
    start_check_->tell(guard_->is_mirrored() ? kNoteGapMirrored : 0ns);
  }
  if (frontend_) frontend_->on_store_progress();
  if (sender_) {
    ship();
  } else if (outbox_) {
    outbox_->make_room(std::nullopt);
  }
  make_room_for_a_long_write();
}

void Primary::shut_down(Callback<> done) {
  const Error reason{"the node is stopping", ESHUTDOWN};
  if (!sender_) {
    close(reason);
    return env_.loop.post(std::move(done));
  }
  seal(mirror::ShardKey::STOP, reason, lifetime_.guard([this, done = std::move(done)]() mutable {
    update_files(env_.clock.steady() + kLongestUpdateOfFiles, std::move(done));
  }));
}

// If it gives up, etcd's note goes on saying that the files lag.
void Primary::update_files(Nanos until, Callback<> done) {
  stop_timer_ = env_.loop.timer([this, until, done = std::move(done)]() mutable {
    const bool may_wait = start_check_ && env_.clock.steady() < until;
    // A restore may need the volumes at the second copies' cut.
    const bool may_apply = may_wait && is_present() && store_.space_wanted() == 0 &&
                           !site_->interim().feeds_second_copies();
    if (may_apply) outbox_->apply_up_to(outbox_->settled());
    if (may_apply && outbox_->limit() == store_.head()) store_.come_to_rest();
    if (store_.is_at_rest() ? may_wait && start_check_->note_the_stop() : may_apply)
      return stop_timer_->set(kStopTick);
    env_.loop.post(std::move(done));
  });
  stop_timer_->set(0ns);
}

void Primary::seal(mirror::ShardKey::Cause cause, const Error& reason, Callback<> done) {
  is_sealing_ = true;
  // The start check goes on: a kill during the wait must find the last writes noted in etcd.
  if (frontend_) std::exchange(frontend_, nullptr)->close(reason);
  guard_->seal(cause, std::move(done));
}

void Primary::note_the_end() {
  if (start_check_) start_check_->note_the_end();
}

void Primary::close(const Error& reason) {
  if (frontend_) std::exchange(frontend_, nullptr)->close(reason);
  set_present(false);
  start_check_.reset();
  guard_.reset();
}

void Primary::describe(admin::proto::ShardStatus& status) const {
  status.set_phase(frontend_ ? admin::proto::ShardStatus::SERVING
                             : admin::proto::ShardStatus::STARTING);
  if (!outbox_) return;
  status.set_is_in_step(true);
  describe_backlog(*outbox_, status);
  if (frontend_) status.set_exposure(guard_->exposure());
  if (frontend_) status.set_is_mirrored(guard_->is_mirrored());
  if (guard_) status.set_sickness(guard_->sickness());
  if (frontend_) status.set_holds_writes(!guard_->takes_writes() || !frontend_->has_lease());
  if (sender_) {
    describe_shipping(sender_->status(), status);
    site_->interim().correct(status);
    if (rests_on_local_copy()) rejoin::Interim::describe_second_copy(local_feed_->status(), status);
    site_->interim().describe_local_copy(terms_.shard,
                                         local_feed_ ? local_feed_->why_not_current() : "", status);
    if (local_feed_ && local_feed_->is_catching_up() && !status.local_copy().problem().empty()) {
      status.mutable_local_copy()->set_is_catching_up(true);
    }
    if (!site_->confirmation().has_word()) {
      status::add_problem(status,
                          {status::Code::kNeedsConfirm,
                           "is unconfirmed: the other site has not answered since it started, "
                           "and may have been promoted, or hold later writes"});
    }
  } else if (is_paused_) {
    status::set_problem(status,
                        {status::Code::kShardStarting, "is not shipping while its volumes change"});
    status.set_backlog_bytes(store_.head() - outbox_->limit());
  } else if (frontend_) {
    if (status.sickness().empty()) {
      status::set_problem(status, {status::Code::kWritesHeld,
                                   "cannot answer writes until it reaches a neighbour or etcd"});
    }
  } else if (start_check_) {
    status::set_problem(status, start_check_->problem());
  }
  if (frontend_ && !guard_->rests_on_tails() && !start_check_->receipts().check_lease()) {
    status::set_problem(
        status,
        {status::Code::kWritesHeld,
         fmt::format(
             "answers nothing, as it reaches no neighbour, etcd or standby. If you know that "
             "it has not been replaced or removed, run `tidemark confirm --site {}`",
             site_->node().site)});
  }
  describe_handover(status);
}

}  // namespace tidemark::source
