#include "group/search.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/join.h"
#include "base/rules.h"
#include "site/stored_record.h"
#include "wire/members.h"

namespace tidemark::group {
namespace {

constexpr Lines::Patience kPatience{.in_all = 1s, .after_an_edition = 100ms};
constexpr Lines::Patience kPatienceForAll{.in_all = 1s};
constexpr Nanos kRetryDelay = 200ms;
constexpr Nanos kLongestTimeWithPeers = 16s;
constexpr std::size_t kPeersInEachSite = 4;

bool has_shards(env::Disk& disk, const Seat& seat) {
  const auto shards = disk.list(seat.self().data_dir + "/shards");
  return shards &&
         std::ranges::any_of(*shards, [](const auto& name) { return !name.starts_with('.'); });
}

}  // namespace

bool may_start_on_its_file(env::Disk& disk, const Seat& seat, Follower& follower) {
  if (!seat.config.replicate) return has_shards(disk, seat);
  const auto lacking = follower.check_disks(seat.file->config);
  return lacking && lacking->empty() && has_shards(disk, seat);
}

Search::Search(env::Env env, const Seat& seat, Follower& follower, Callback<Edition> done,
               std::optional<Stored> stored, bool has_damaged_one)
    : env_(env),
      seat_(seat),
      follower_(follower),
      done_(std::move(done)),
      stored_(std::move(stored)),
      has_damaged_one_(has_damaged_one),
      timer_(env.loop.timer([this] { ask(); })) {
  ask();
}

void Search::ask() {
  findings_ = {};
  if (stored_) findings_.here.push_back(stored_->edition);
  auto one_done = join(2, [this](const Status&) {
    auto chosen = choose();
    if (chosen) return std::exchange(done_, {})(std::move(*chosen));
    if (std::exchange(logged_, chosen.error().message) != chosen.error().message) {
      env_.log.error("waits for a config to start on: {}", logged_);
    }
    timer_->set(kRetryDelay);
  });
  ask_etcd(one_done);
  const Lines::Patience patience = stored_ ? kPatienceForAll : kPatience;
  lines_.ask(choose_peers(), {}, patience, [this, one_done](const Replies& replies) {
    answering_.clear();
    for (const auto& [node, reply] : replies) {
      answering_.insert(node);
      if (reply.is_searching() && !is_accepted(reply.edition().version())) continue;
      heard_.insert(node);
      if (!reply.is_searching()) fingerprint_of_[node] = reply.fingerprint();
      const bool is_here =
          (added_.contains(node) ? added_.at(node) : seat_.config.nodes.at(node).site) ==
          seat_.self().site;
      (is_here ? findings_.here : findings_.there).push_back(reply.edition());
    }
    one_done();
  });
}

void Search::ask_etcd(Callback<> done) {
  auto one_done = join(2, [done = std::move(done)](const Status&) mutable { done(); });
  read_accepted(env_.etcd, round_.guard([this, one_done](const Result<Accepted>& accepted) {
    if (accepted && accepted->edition) findings_.here.push_back(*accepted->edition);
    one_done();
  }));
  site::read_record(env_.etcd,
                    round_.guard([this, one_done](const Result<site::StoredRecord>& stored) {
                      if (stored) findings_.record = stored->record;
                      ask_about_outsiders(one_done);
                    }));
}

void Search::ask_about_outsiders(Callback<> done) {
  auto is_outsider = [this](const auto& shard) {
    return !wire::is_member(*findings_.record, shard.first);
  };
  if (!findings_.record || !seat_.file ||
      std::ranges::none_of(seat_.file->config.shards, is_outsider)) {
    return done();
  }
  follower_.read_served_epochs(
      round_.guard([this, done = std::move(done)](Follower::Epochs served) mutable {
        findings_.served = std::move(served);
        done();
      }));
}

// Each new peer costs both machines a handshake, and a whole site may be searching. So those that
// answer give way to others ever more seldom, and those that are being greeted never.
std::vector<std::string> Search::choose_peers() {
  if (const Nanos now = env_.clock.steady(); now >= peers_due_at_) {
    answering_.clear();
    peers_due_at_ = now + time_with_peers_;
    time_with_peers_ = std::min(2 * time_with_peers_, kLongestTimeWithPeers);
  }
  std::vector<std::string> peers;
  for (const auto& [site, unused] : seat_.config.sites) {
    std::vector<std::string> nodes = seat_.config.nodes_of(site);
    std::erase(nodes, seat_.node);
    const std::size_t first = env_.loop.random() % std::max<std::size_t>(nodes.size(), 1);
    std::ranges::rotate(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(first));
    std::ranges::stable_partition(nodes, [this](const std::string& node) {
      return answering_.contains(node) || lines_.is_greeting(node);
    });
    if (!stored_ && !has_damaged_one_) nodes.resize(std::min(nodes.size(), kPeersInEachSite));
    peers.insert(peers.end(), nodes.begin(), nodes.end());
  }
  for (const auto& [node, site] : added_) peers.push_back(node);
  return peers;
}

void Search::learn_nodes(const Edition& edition) {
  const config::Config config = seat_.read(edition.text())->config;
  follower_.learn_nodes(config);
  for (const auto& [name, node] : config.nodes) {
    if (!seat_.config.nodes.contains(name)) added_[name] = node.site;
  }
}

Result<Edition> Search::choose() {
  // A site's etcd keeps what it accepted when that site was the source.
  const bool is_source = findings_.record && !findings_.here.empty() &&
                         findings_.record->epoch().source_site() == seat_.self().site;
  std::vector<Edition> found = findings_.here;
  if (!is_source || !is_accepted(std::ranges::min(found, is_later).version())) {
    found.insert(found.end(), findings_.there.begin(), findings_.there.end());
  }
  std::ranges::stable_sort(found, is_later);
  if (!found.empty() && is_accepted(found.front().version())) {
    TRY(check_accepted(found.front()));
    if (has_damaged_one_) return choose_for_damaged_one(found.front());
    if (stored_ && !stored_->missing.empty()) learn_nodes(found.front());
    return stored_ ? choose_for_missing_files(found.front()) : found.front();
  }
  Edition own = draft_of(*seat_.file);
  if (!seat_.config.replicate) {
    TRY(check_never_replicated());
    return own;
  }
  const Status fits = check_draft(own);
  if (fits) return own;
  for (const Edition& draft : found) {
    if (check_draft(draft)) return draft;
  }
  return std::unexpected(fits.error());
}

// The one that its volumes have followed may be later than all that have been found so far.
Result<Edition> Search::choose_for_damaged_one(const Edition& latest) const {
  const auto fits = [this](const Edition& edition) {
    return is_accepted(edition.version()) && check_accepted(edition) &&
           follower_.check_disks(seat_.read(edition.text())->config);
  };
  if (fits(latest)) return latest;
  if (const auto there = std::ranges::find_if(findings_.there, fits);
      there != findings_.there.end())
    return *there;
  if (heard_.size() + 1 >= seat_.config.nodes.size()) return latest;
  return fail(
      "its stored config is damaged, and config {} does not have the volumes that its disk has. "
      "Bring every node in reach. If you are sure that it is the current one, delete {}/config and "
      "restart this node",
      latest.version().serial(), seat_.self().data_dir);
}

// On the stored config, the node makes the files anew and serves those. So silence will not do.
Result<Edition> Search::choose_for_missing_files(const Edition& latest) const {
  const config::Config config = seat_.read(latest.text())->config;
  if (stored_->missing.empty() || gives_a_missing_file_a_path(config)) return latest;
  const bool is_moved_by_its_file = seat_.file && gives_a_missing_file_a_path(seat_.file->config);
  const std::vector<std::string> unheard = unheard_sources(config);
  if (!is_moved_by_its_file && unheard.empty()) return stored_->edition;
  return fail(
      "the file of {} has gone from its data folder, and {}. If it is lost, make an empty file in "
      "its place and restart this node",
      fmt::join(stored_->missing, ", "),
      is_moved_by_its_file ? "only this host's file gives it a path: run `tidemark reload`"
                           : fmt::format("it may have been moved in a config that only {} holds: "
                                         "bring that in reach",
                                         fmt::join(unheard, " or ")));
}

// A reload may have reached just one node of the source, and etcd may have gone back since.
std::vector<std::string> Search::unheard_sources(const config::Config& config) const {
  const std::string source = findings_.record ? findings_.record->epoch().source_site() : "";
  std::vector<std::string> unheard;
  for (const auto& [name, node] : config.nodes) {
    if (name == seat_.node || heard_.contains(name)) continue;
    if (source.empty() || node.site == source) unheard.push_back(name);
  }
  return unheard;
}

Status Search::check_never_replicated() const {
  if (findings_.record) {
    if (!findings_.record->has_epoch()) return {};
    return fail("{}", kHasBeenReplicated);
  }
  const std::string word = fmt::format("{}/{}", seat_.self().data_dir, kNeverReplicated);
  if (env_.disk.open(word, env::OpenMode::kExisting)) return {};
  return fail(
      "its disk is empty and replication is off, and no etcd says that its group is new. Start "
      "etcd. If the group has never replicated, you can make the file {} instead",
      word);
}

bool Search::gives_a_missing_file_a_path(const config::Config& config) const {
  auto has_moved = [this](const config::Volume& volume) {
    return stored_->missing.contains(volume.name) && volume.paths.contains(seat_.node);
  };
  return std::ranges::any_of(config.shards, [&](const auto& shard) {
    return std::ranges::any_of(shard.second.volumes, has_moved);
  });
}

Status Search::check_accepted(const Edition& edition) const {
  const auto document = seat_.read(edition.text());
  TRY(document);
  const auto entry = document->config.nodes.find(seat_.node);
  if (entry == document->config.nodes.end()) {
    return fail("the group's config has no node {}: add it with `tidemark reload`", seat_.node);
  }
  // A mistyped folder must not pass for a lost disk.
  if (entry->second.data_dir != seat_.self().data_dir) {
    return fail(
        "its file has data_dir {}, and the group's config {}: mend the file and restart it, or "
        "change the group's with `tidemark reload`",
        seat_.self().data_dir, entry->second.data_dir);
  }
  return {};
}

// Each has checked it against its own disks, and the group will take it once this node runs.
bool Search::is_run_by_all_others(const Edition& draft) const {
  const auto document = seat_.read(draft.text());
  const std::uint64_t fingerprint = config::fingerprint(*document);
  return std::ranges::all_of(document->config.nodes, [&](const auto& node) {
    const auto theirs = fingerprint_of_.find(node.first);
    return node.first == seat_.node ||
           (theirs != fingerprint_of_.end() && theirs->second == fingerprint);
  });
}

Status Search::check_draft(const Edition& draft) const {
  TRY(check_accepted(draft));
  if (!rule_holds("adopt-only-what-the-disks-hold")) return {};
  const config::Config config = seat_.read(draft.text())->config;
  const auto lacking = follower_.check_disks(config);
  if (!lacking) {
    return fail(
        "its file cannot be the one that the group last ran on, as {}. Restart it with that one. "
        "If this node has only missed a change, run `tidemark reload` once all are upgraded",
        lacking.error().message);
  }
  if (!findings_.record) {
    if (lacking->empty() && has_shards(env_.disk, seat_)) return {};
    return fail("it lacks data, and neither its site's etcd nor a node with a config answers");
  }
  if (const wire::Epoch& epoch = findings_.record->epoch();
      epoch.number() == 1 && epoch.source_site() != config.first_source) {
    return fail("first_source is {}, and never changes: restart it with the right file",
                epoch.source_site());
  }
  // It would serve the shard blank, and the volumes may be another host's.
  const bool is_source = findings_.record->epoch().source_site() == seat_.self().site;
  for (const std::string& shard : *lacking) {
    if (!is_source || wire::is_member(*findings_.record, shard)) continue;
    // A detached shard is no member either, but its disk will be judged lost.
    const auto served = findings_.served.find(shard);
    if (served != findings_.served.end() && served->second == findings_.record->epoch().number()) {
      continue;
    }
    if (is_run_by_all_others(draft)) continue;
    return fail("its file has a shard {} that the group lacks: add it with `tidemark reload`",
                shard);
  }
  std::set<std::uint64_t> unknown(findings_.record->members().shards().begin(),
                                  findings_.record->members().shards().end());
  for (const auto& [name, shard] : config.shards) {
    unknown.erase(std::to_underlying(wire::shard_id(name)));
  }
  if (unknown.empty()) return {};
  return fail("its file lacks {} of the shards that the group has. Restart it with the right one",
              unknown.size());
}

}  // namespace tidemark::group
