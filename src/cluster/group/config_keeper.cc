#include "group/config_keeper.h"

#include <algorithm>
#include <cerrno>
#include <ranges>

#include "base/rules.h"
#include "group/moved_paths.h"
#include "group/roster_book.h"

namespace tidemark::group {
namespace {

constexpr Nanos kPollInterval = 1s;
constexpr Nanos kDraftPollInterval = 250ms;
constexpr Nanos kReadInterval = 50ms;
constexpr Lines::Patience kPatience{.in_all = 1s, .after_an_edition = 100ms};
// A fixed choice could leave two nodes asking only each other.
constexpr std::uint64_t kPollsForEachPeer = 10;
constexpr std::uint64_t kPollsToMissASite = 5;  // Each silent peer is replaced by chance.
constexpr std::uint64_t kPollsToAwaitAReload = 10;

}  // namespace

ConfigKeeper::ConfigKeeper(env::Env env, Seat seat, Follower& follower)
    : env_(env),
      seat_(std::move(seat)),
      follower_(follower),
      rosters_(
          std::make_shared<RosterBook>(env, seat_.self(),
                                       RosterBook::Events{[this] { follower_.follow_rosters(); },
                                                          [this] { return is_source(); }})),
      timer_(env.loop.timer([this] {
        if (!edition_.text().empty()) return seat_.config.replicate ? poll() : doubt_its_file();
        if (const Status started = start(); !started) note(started);
      })),
      worker_(env.loop.worker("config", env::Priority::kBackground)) {}

Status ConfigKeeper::start() {
  auto begin_on = [this](Edition found) { begin(std::move(found)); };
  auto stored = load_edition(env_.disk, seat_.self().data_dir);
  const bool is_damaged = !stored && stored.error().code == EBADMSG;
  // Any other config could be older than the one that its volumes have followed.
  if (!stored && !is_damaged && stored.error().code != 0 && stored.error().code != ENOENT &&
      rule_holds("an-unread-config-is-not-absent")) {
    note(
        fail("waits for its stored config: {}. If that stays so, and the site's other nodes have "
             "the current config, delete the file",
             stored.error().message));
    timer_->set(kReadInterval);
    return {};
  }
  if (const Status loaded = stored || is_damaged ? rosters_->load() : Status{}; !loaded) {
    if (loaded.error().code == 0) return loaded;
    note(fail("waits for its stored rosters: {}", loaded.error().message));
    timer_->set(kReadInterval);
    return {};
  }
  if (seat_.config.replicate && !callers_) listen();
  auto removal = load_edition(env_.disk, removal_folder());
  if (!removal && removal.error().code != ENOENT) {
    note(fail("cannot tell whether it was removed: {}", removal.error().message));
    timer_->set(kReadInterval);
    return {};
  }
  if (stored && rule_holds("restart-on-the-stored-config")) {
    auto document = open(*stored);
    TRY(document);
    if (!document->config.nodes.contains(seat_.node)) {
      return fail("{} is another node's folder", seat_.self().data_dir);
    }
    if (removal && is_later(*removal, *stored)) {
      search_.emplace(env_, seat_, follower_, begin_on, Search::Stored{std::move(*removal)});
    } else if (auto missing = follower_.missing_files(document->config); !missing.empty()) {
      search_.emplace(env_, seat_, follower_, begin_on,
                      Search::Stored{std::move(*stored), std::move(missing)});
    } else if (auto peers = peers_to_ask_for_paths(seat_, document->config); !peers.empty()) {
      lines_.ask(peers, {}, kPatience, [this, stored, document](const Replies& replies) {
        const Edition* later = latest_in(replies);
        const bool has_moved = later != nullptr && is_later(*later, *stored) &&
                               check_warrant(env_.network, *later) &&
                               moves_an_adopted_volume(env_.disk, seat_, document->config, *later);
        has_moved ? begin(*later) : run_on(*stored, *document);
      });
    } else {
      run_on(std::move(*stored), std::move(*document));
    }
    return {};
  }
  if (!stored && stored.error().code == 0) return std::unexpected(stored.error());
  if (is_damaged) env_.log.warn("{}", stored.error().message);
  TRY(seat_.file);
  // It may have stopped before it stored the group's first config.
  if (removal && !stored && !is_damaged) {
    search_.emplace(env_, seat_, follower_, begin_on, Search::Stored{std::move(*removal)});
  } else if (stored || may_start_on_its_file(env_.disk, seat_, follower_)) {
    begin(draft_of(*seat_.file));
  } else {
    search_.emplace(env_, seat_, follower_, begin_on, std::nullopt, is_damaged);
  }
  return {};
}

std::string ConfigKeeper::problem() const {
  if (!search_ || search_->obstacle().empty()) return problem_;
  return "waits for the group's config: " + search_->obstacle();
}

void ConfigKeeper::listen() {
  callers_.emplace(env_.network, kService,
                   wire::Callers<proto::Request>::Events{
                       [](const env::Peer&) { return true; },
                       [this](wire::CallerId caller, const proto::Request& request, const Bytes&) {
                         on_request(caller, request);
                       }});
}

Result<config::Document> ConfigKeeper::open(const Edition& edition) const {
  auto document = open_edition(edition, seat_.read);
  if (document) group::seat(document->config, rosters_->all());
  return document;
}

void ConfigKeeper::begin(Edition edition) {
  search_.reset();
  auto document = open(edition);
  // On a full disk it runs as on a draft, and stores the config when it can.
  if (is_accepted(edition.version()) && !store_edition(env_.disk, seat_.self().data_dir, edition)) {
    edition.clear_version();
  }
  run_on(std::move(edition), std::move(*document));
}

void ConfigKeeper::run_on(Edition edition, config::Document document) {
  const bool is_first = edition_.text().empty();
  edition_ = std::move(edition);
  rosters_->set_edition(edition_, document.config);
  reseat(document.config, edition_.rosters(), rosters_->all());  // They may have risen meanwhile.
  config_ = document.config;
  fingerprint_ = config::fingerprint(document);
  problem_.clear();
  is_in_etcd_ = false;
  if (is_accepted(edition_.version())) {
    env_.log.info("runs on the group's config {}, of epoch {}", edition_.version().serial(),
                  edition_.version().epoch());
  }
  follower_.run_on(std::move(document));
  if (!is_first) {
    if (follower_.standing().leads) consult_etcd(false);
    return follower_.retire(edition_);
  }
  log_whether_the_file_differs();
  if (seat_.config.replicate || !is_accepted(edition_.version())) timer_->set(0ns);
}

void ConfigKeeper::log_whether_the_file_differs() const {
  const Result<config::Document>& file = seat_.file;
  if (file && config::fingerprint(*file) == fingerprint_) return;
  env_.log.warn("its file differs from the config that it runs on, and is not used for that{}",
                file ? ": only `tidemark reload` changes the group" : ": " + file.error().message);
}

void ConfigKeeper::take(const Edition& edition, Origin origin, Callback<Status> judged) {
  const bool is_busy = is_storing_ || follower_.standing().is_busy;
  if (!is_later(edition, edition_) || (is_busy && has_heard_of(edition.version()))) {
    return judged(Status{});
  }
  auto document = heed(edition, origin);
  if (is_busy) return judged(Status{});
  auto make_room = document ? follower_.prepare(*document, origin == Origin::kOwnNode)
                            : std::unexpected(document.error());
  auto go_on = [this, edition, origin, document = std::move(document),
                judged = std::move(judged)](Status outcome) mutable {
    if (outcome) outcome = check_epoch(edition, origin);
    is_storing_ = outcome.has_value();
    if (outcome) {
      store(edition, origin, std::move(*document));
    } else {
      outcome = fail("cannot take the group's config {}: {}", edition.version().serial(),
                     outcome.error().message);
      note(outcome);
    }
    judged(outcome);
  };
  if (!make_room) return go_on(std::unexpected(make_room.error()));
  is_storing_ = true;
  worker_->compute(std::move(*make_room), std::move(go_on));
}

// What a config gives to others is given up at once, whether or not this node can take it.
Result<config::Document> ConfigKeeper::heed(const Edition& edition, Origin origin) {
  hear_of(edition.version());
  TRY(check_epoch(edition, origin));
  TRY(parse_edition(edition.SerializeAsString()));
  auto opened = open(edition);
  TRY(opened);
  follower_.give_way_to(opened->config);
  if (!opened->config.nodes.contains(seat_.node)) {
    leave_the_group(edition);
    return fail("it has no node {}, which therefore serves nothing: stop it, and disable its unit",
                seat_.node);
  }
  TRY(check_removals(edition));
  return opened;
}

bool ConfigKeeper::has_heard_of(const proto::Version& version) const {
  return !is_accepted(version) || std::is_lteq(compare(version, edition_.version())) ||
         std::is_lteq(compare(version, heard_of_));
}

void ConfigKeeper::hear_of(const proto::Version& version) {
  if (!has_heard_of(version)) heard_of_ = version;
}

// The config that its volumes have followed stays where it is.
void ConfigKeeper::leave_the_group(const Edition& removal) {
  follower_.stop_serving();
  worker_->compute([this, removal] { return store_edition(env_.disk, removal_folder(), removal); },
                   [this](const Status& stored) {
                     if (!stored)
                       env_.log.error("cannot store its removal: {}", stored.error().message);
                   });
}

void ConfigKeeper::store(const Edition& edition, Origin origin, config::Document document) {
  worker_->compute(
      [this, edition] { return store_edition(env_.disk, seat_.self().data_dir, edition); },
      [this, edition, origin, document = std::move(document)](const Status& stored) mutable {
        is_storing_ = false;
        if (!stored) return note(fail("cannot store the config: {}", stored.error().message));
        if (const Status timely = check_epoch(edition, origin); !timely) {
          note(timely);
          return store_again();
        }
        if (!follower_.standing().is_busy) run_on(edition, std::move(document));
      });
}

// A restart must not bring back a config that was refused once it had been stored.
void ConfigKeeper::store_again() {
  is_storing_ = true;
  worker_->compute(
      [this, edition = edition_]() -> Status {
        const std::string& data_dir = seat_.self().data_dir;
        if (is_accepted(edition.version())) return store_edition(env_.disk, data_dir, edition);
        TRY(env_.disk.remove(data_dir + "/config"));  // It had stored none before.
        return env_.disk.sync_folder(data_dir);
      },
      [this](const Status&) { is_storing_ = false; });
}

bool ConfigKeeper::predates_the_promotion(const Edition& edition) const {
  return is_source() && edition.version().epoch() < follower_.standing().record.epoch().number();
}

// The other site's etcd accepted it. This node could be alone in serving what it adds, and would
// take all knowledge of that with its disk. A promotion may come at any step of taking it.
Status ConfigKeeper::check_epoch(const Edition& edition, Origin origin) const {
  if (origin != Origin::kOutside || !predates_the_promotion(edition) ||
      !rule_holds("take-no-config-from-a-deposed-site")) {
    return {};
  }
  return fail(
      "site {} holds a config that this one did not get before it was promoted: run `tidemark "
      "reload` with the file that both should have",
      config_.other_site(seat_.self().site));
}

// A reload that did not hear from this node may not have known of all its volumes.
Status ConfigKeeper::check_removals(const Edition& next) const {
  if (!is_accepted(edition_.version()) || !rule_holds("drop-no-volume-unasked")) return {};
  std::set<std::string_view> known;
  for (const Edition::Birth& birth : next.births()) known.insert(birth.volume());
  config::Config seated = config_;
  group::seat(seated, rosters_->all());
  for (const auto& [name, shard] : seated.shards) {
    if (!seated.has_copy_on(name, seated.nodes.at(seat_.node))) continue;
    for (const config::Volume& volume : shard.volumes) {
      if (known.contains(volume.name)) continue;
      return fail("it lacks volume {}, which nobody has removed: run `tidemark reload` again",
                  volume.name);
    }
  }
  return {};
}

void ConfigKeeper::note(const Status& outcome) {
  const std::string problem = outcome ? "" : outcome.error().message;
  if (std::exchange(problem_, problem) != problem && !outcome) env_.log.error("{}", problem);
}

void ConfigKeeper::on_request(wire::CallerId caller, const proto::Request& request) {
  proto::Reply reply;
  const bool is_order = request.order_case() != proto::Request::ORDER_NOT_SET;
  if (caller == rehearsed_for_) rehearsed_at_poll_ = polls_;
  if (request.version() != kProtocolVersion) {
    reply.set_refusal(fmt::format("it speaks version {} of {}", kProtocolVersion, kService));
  } else if (edition_.text().empty()) {
    reply.set_is_searching(true);
    reply.set_objection("it has no config to start on: see its log");
  } else if (is_order && !callers_->peer(caller).is_operator) {
    reply.set_objection("only an operator's certificate may give orders");
  } else if (!request.rosters().empty()) {
    // Their stages are not signed.
    if (callers_->peer(caller).guest == env::Peer::Guest::kNo) {
      rosters_->learn(unpack_rosters(request.rosters()));
    }
  } else if ((request.wants_stock() || !request.drafts().empty()) &&
             callers_->peer(caller).guest == env::Peer::Guest::kNo) {
    return follower_.consult(request, callers_->peer(caller).is_operator,
                             lifetime_.guard([=, this](proto::Reply given) {
                               answer(caller, request, {}, std::move(given));
                             }));
  } else if (request.has_rehearse()) {
    return rehearse(caller, request);
  } else if (request.has_take()) {
    if (std::is_neq(compare(request.take().version(), edition_.version()))) {
      return offer(request.take(),
                   [=, this](const Status& outcome) { answer(caller, request, outcome); });
    }
    if (!is_storing_ && !follower_.standing().is_busy) follower_.take_again();
  }
  answer(caller, request, {}, std::move(reply));
}

void ConfigKeeper::rehearse(wire::CallerId caller, const proto::Request& request) {
  rehearsed_for_ = caller;
  rehearsed_at_poll_ = polls_;
  auto document = seat_.read(request.rehearse());
  if (!document) return answer(caller, request, std::unexpected(document.error()));
  auto rehearsal = follower_.rehearse(std::move(*document));
  if (!rehearsal) return answer(caller, request, std::unexpected(rehearsal.error()));
  std::erase_if(removers_, [this](wire::CallerId one) { return !callers_->has(one); });
  if (!rehearsal->changes.removals().empty()) removers_.insert(caller);
  proto::Reply reply;
  *reply.mutable_changes() = std::move(rehearsal->changes);
  worker_->compute(std::move(rehearsal->check_room),
                   [=, this](const Status& outcome) { answer(caller, request, outcome, reply); });
}

void ConfigKeeper::answer(wire::CallerId caller, const proto::Request& request,
                          const Status& outcome, proto::Reply reply) {
  reply.set_id(request.id());
  if (!outcome) reply.set_objection(outcome.error().message);
  // Two nodes that each miss a file must not wait for each other.
  const Edition& held = search_ && search_->stored() != nullptr ? *search_->stored() : edition_;
  *reply.mutable_version() = held.version();
  reply.set_fingerprint(fingerprint_);
  if (!request.has_known() || std::is_gt(compare(held.version(), request.known()))) {
    *reply.mutable_edition() = held;
  }
  if (request.known_rosters() != rosters_->checksum()) {
    reply.set_rosters(rosters_->news().SerializeAsString());
  }
  callers_->send(caller, wire::pack(reply));
}

bool ConfigKeeper::expects_a_removal() const {
  return std::ranges::any_of(removers_, [this](wire::CallerId one) { return callers_->has(one); });
}

bool ConfigKeeper::is_source() const {
  return wire::role_of(follower_.standing().record, seat_.self().site) == wire::Role::kSource;
}

void ConfigKeeper::poll() {
  follower_.retire(edition_);
  rosters_->store();
  proto::Request request;
  *request.mutable_known() = edition_.version();
  request.set_known_rosters(rosters_->checksum());
  lines_.ask(choose_peers(), request, kPatience, [this](const Replies& replies) {
    timer_->set(is_accepted(edition_.version()) ? kPollInterval : kDraftPollInterval);
    on_replies(replies);
  });
}

// A reload hands its config to the standby first, whose copies refuse volumes that they lack.
bool ConfigKeeper::awaits_its_turn() const {
  return is_source() && callers_->has(rehearsed_for_) &&
         polls_ - rehearsed_at_poll_ < kPollsToAwaitAReload && rule_holds("overtake-no-reload");
}

// With replication off. Only a group that replicates has a config, and its nodes may have been
// silent at this one's start.
void ConfigKeeper::doubt_its_file() {
  peer_in_.clear();
  lines_.ask(choose_peers(), {}, kPatience, [this](const Replies& replies) {
    const Edition* held = latest_in(replies);
    if (held == nullptr) return timer_->set(kPollInterval);
    note(fail("{}", kHasBeenReplicated));
    follower_.stop_serving();
    // It then refuses at later starts too, whoever answers.
    worker_->compute(
        [this, edition = *held] {
          return store_edition(env_.disk, seat_.self().data_dir, edition);
        },
        [](const Status&) {});
  });
}

std::vector<std::string> ConfigKeeper::choose_peers() {
  if (!is_accepted(edition_.version()) && follower_.standing().leads && is_source()) {
    const auto all = std::views::keys(config_.nodes);
    return {all.begin(), all.end()};
  }
  if (++polls_ % kPollsForEachPeer == 0) {
    std::erase_if(peer_in_,
                  [this](const auto& entry) { return !lines_.is_greeting(entry.second); });
  }
  std::vector<std::string> peers;
  for (const auto& [site, unused] : config_.sites) {
    std::vector<std::string> nodes = config_.nodes_of(site);
    std::erase(nodes, seat_.node);
    if (nodes.empty()) continue;
    peers.push_back(
        peer_in_.try_emplace(site, nodes[env_.loop.random() % nodes.size()]).first->second);
  }
  return peers;
}

bool ConfigKeeper::misses_the_other_site() const {
  return polls_without_the_other_site_ >= kPollsToMissASite;
}

void ConfigKeeper::on_replies(const Replies& replies) {
  const auto other_site = config_.nodes_of(config_.other_site(seat_.self().site));
  const bool has_heard_it =
      std::ranges::any_of(other_site, [&](const auto& node) { return replies.contains(node); });
  auto is_greeting = std::bind_front(&Lines::is_greeting, &lines_);
  if (has_heard_it) {
    polls_without_the_other_site_ = 0;
  } else if (std::ranges::none_of(other_site, is_greeting)) {
    ++polls_without_the_other_site_;
  }
  std::erase_if(peer_in_, [&](const auto& entry) {
    return !replies.contains(entry.second) && !is_greeting(entry.second);
  });
  Replies usable;
  std::vector<std::string> unlike;
  std::size_t running = 0;
  Status outcome;
  for (const auto& [node, reply] : replies) {
    if (reply.is_searching()) continue;
    ++running;
    if (!reply.rosters().empty()) rosters_->learn(unpack_rosters(reply.rosters()));
    if (reply.fingerprint() != fingerprint_) unlike.push_back(node);
    if (!is_later(reply.edition(), edition_) || !config_.nodes.contains(node)) continue;
    Status origin = check_origin(node, reply.edition());
    if (origin) origin = check_hearsay(reply.edition());
    if (origin) usable[node] = reply;
    if (origin || origin.error().code == EAGAIN) continue;
    outcome = origin;
    hear_of(reply.edition().version());
  }
  const bool leads = follower_.standing().leads && is_source();
  if (const Edition* latest = latest_in(usable)) {
    if (awaits_its_turn()) return;
    auto holds_it_here = [&](const auto& entry) {
      return origin_of(entry.first) == Origin::kOwnNode &&
             !is_later(*latest, entry.second.edition());
    };
    take(*latest, std::ranges::any_of(usable, holds_it_here) ? Origin::kOwnNode : Origin::kOutside);
  } else if (!outcome) {
    note(outcome);
  } else if (leads && !is_accepted(edition_.version()) && !unlike.empty()) {
    note(
        fail("the group holds no config yet, and the file of {} differs from this node's: run "
             "`tidemark reload` with the right one",
             unlike.front()));
  }
  if (follower_.standing().leads) {
    consult_etcd(unlike.empty() && running == config_.nodes.size());
    return;
  }
  // It may have been the only node to get it in time.
  const bool may_hold_it_alone =
      !is_in_etcd_ && is_accepted(edition_.version()) && predates_the_promotion(edition_);
  // If it is cut off, its shards may be answering on etcd's receipts.
  if (may_hold_it_alone ||
      (replies.empty() && is_source() && rule_holds("a-cut-off-node-asks-etcd"))) {
    consult_etcd(false);
  }
}

ConfigKeeper::Origin ConfigKeeper::origin_of(const std::string& node) const {
  return config_.nodes.at(node).site == seat_.self().site ? Origin::kOwnNode : Origin::kOutside;
}

// A site that does not know that it is deposed goes on accepting configs.
Status ConfigKeeper::check_origin(const std::string& node, const Edition& edition) const {
  const Origin origin = origin_of(node);
  if (origin == Origin::kOutside && !follower_.standing().is_informed &&
      rule_holds("take-no-config-from-a-deposed-site")) {
    return std::unexpected(Error{"it may have missed an epoch", EAGAIN});
  }
  return check_epoch(edition, origin);
}

Status ConfigKeeper::check_hearsay(const Edition& edition) const {
  if (!is_accepted(edition_.version()) || !is_later(edition, edition_)) return {};
  const Status warranted = check_warrant(env_.network, edition);
  if (warranted) return {};
  // Each site's leader may have made a first one.
  const auto file = seat_.read(edition.text());
  if (file && config::fingerprint(*file) == fingerprint_ && is_first_of(*file, edition)) return {};
  return fail(
      "does not take config {}, as {}: run `tidemark reload` with the right file. Unless the "
      "authority was replaced, a node's key may have been misused",
      edition.version().serial(), warranted.error().message);
}

// The source's etcd may hold one that no node has, after a reload that was interrupted. Either may
// hold one from its site's last time as the source, which a node with an empty disk would take.
void ConfigKeeper::consult_etcd(bool may_found) {
  read_accepted(env_.etcd, lifetime_.guard([this, may_found](const Result<Accepted>& accepted) {
    if (!accepted) return;
    is_in_etcd_ = accepted->edition && !is_later(edition_, *accepted->edition);
    if (accepted->edition && !is_in_etcd_) {
      return env_.etcd.compare_and_swap(kKey, accepted->revision, edition_.SerializeAsString(),
                                        [](const auto&) {});
    }
    if (!is_source()) return;
    if (accepted->edition) {
      if (awaits_its_turn()) return;
      const Status believed = check_hearsay(*accepted->edition);
      return believed ? take(*accepted->edition, Origin::kOwnEtcd) : note(believed);
    }
    const auto file = seat_.read(edition_.text());
    if (!may_found || !file || is_accepted(edition_.version())) return;
    const Edition first = make_edition(*file, follower_.standing().record.epoch().number(), 1);
    if (const Status fits = check_fits_etcd(first); !fits) return note(fits);
    env_.etcd.compare_and_swap(kKey, accepted->revision, first.SerializeAsString(),
                               lifetime_.guard([this, first](const auto& swapped) {
                                 if (swapped && *swapped) take(first, Origin::kOwnEtcd);
                               }));
  }));
}

}  // namespace tidemark::group
