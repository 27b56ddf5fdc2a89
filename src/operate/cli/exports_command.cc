#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <boost/url/src.hpp>
#include <ranges>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/reader.h"
#include "config/address.h"
#include "group/placement.h"
#include "nbd/handshake.h"
#include "restore/ended_names.h"
#include "setup/bundles.h"
#include "status/orders.h"
#include "wire/owners.h"

namespace tidemark::cli {

constexpr auto kPathCharacters = boost::urls::unreserved_chars + '/';

std::string uri_of(const config::Config& config, const config::Node& node,
                   const std::string& volume) {
  if (!node.nbds_address) return uri_of(node, volume);
  const std::string folder = fmt::format("{}/{}", config.tls_dir, setup::kNbdCertificates);
  return fmt::format("nbds://{}/{}?tls-certificates={}",
                     config::format_address(config::as_reached(*node.nbds_address, node)), volume,
                     boost::urls::encode(folder, kPathCharacters));
}

std::string uri_of(const config::Node& node, const std::string& volume) {
  if (node.nbd_address) {
    const config::Address address = config::as_reached(*node.nbd_address, node);
    return fmt::format("nbd://{}/{}", config::format_address(address), volume);
  }
  return fmt::format("nbd+unix:///{}?socket={}", volume,
                     boost::urls::encode(node.nbd_socket, kPathCharacters));
}

namespace {

constexpr Nanos kHaste = 200ms;
constexpr Nanos kPause = 50ms;
constexpr Nanos kTimeForAnHeir = 2600ms;

struct Options {
  std::string node;
  bool is_exclusive = false;
  bool uses_tls = false;
};

const std::string& node_for(const config::Config& config, const status::SiteStatus& site,
                            const config::Shard& shard) {
  if (site.role == wire::Role::kSource) return group::Placement(config, site.epoch, shard).owner();
  const auto found = site.node_of_shard.find(shard.name);
  const bool has_salvage = site.role == wire::Role::kDeposed && found != site.node_of_shard.end();
  return has_salvage ? found->second : config::home_of(shard, site.site);
}

// A node that hangs is not awaited if its shards are stood in for or handed over: its clients are
// looking for them. The later looks outlast an election, or the start of an heir.
status::Answers ask(Session& session, const std::string& site) {
  const config::Config& config = session.config();
  if (config.source_copies == 1) return session.desk().ask(site);
  status::Survey hasty(session.env(), config, site, 0ns);
  const Nanos began = session.desk().now();
  auto answers = session.await<status::Answers>([&](auto done) { hasty.ask_afresh(done, kHaste); });
  if (session.desk().now() - began < kHaste) return answers;  // None hangs.
  while (session.desk().now() - began < kTimeForAnHeir && !answers.silent.empty()) {
    const status::SiteStatus status = summarize(config, site, answers);
    if (status.role == wire::Role::kSource && status.absent_shards.empty()) return answers;
    if (status.role != wire::Role::kSource && !answers.nodes.empty()) break;
    session.sleep(kPause);
    answers = session.await<status::Answers>([&](auto done) { hasty.ask({}, 1s, done); });
  }
  return answers.silent.empty() ? answers : session.desk().ask(site);
}

// Who can say under which name, and on which node, each shard is exported.
class Witnesses {
 public:
  Witnesses(Session& session, const std::string& site) : config_(session.config()) {
    answers_ = ask(session, site);
    own_ = summarize(config_, site, answers_);
    if (own_.state != status::State::kUnreachable && !can_tell_all())
      ask_the_standby(session, site);
  }

  const status::SiteStatus& site() const { return own_; }
  bool has_answered(const std::string& node) const { return answers_.nodes.contains(node); }

  // Null if a promotion or a restore may have renamed its exports, and nobody can tell.
  const status::SiteStatus* find(const std::string& shard) const {
    if (own_.state == status::State::kUnreachable) return nullptr;
    if (!config_.replicate) return &own_;
    if (own_.role == wire::Role::kDeposed && !own_.node_of_shard.contains(shard) &&
        (config_.source_copies > 1 || own_.epoch.number() > 2)) {
      return nullptr;  // A handover or a promotion may have taken it from its home.
    }
    if (own_.role != wire::Role::kSource) return &own_;
    // One that has stopped, or is starting, says nothing of its volumes.
    const Shard* own = on_its_owner(shard);
    if (own != nullptr && own->phase() != Shard::STOPPED && own->phase() != Shard::STARTING) {
      return &own_;
    }
    // A shard that was handed over has names that the standby's image may not have yet.
    const bool is_moving = own != nullptr && own->phase() == Shard::STARTING &&
                           wire::owner_number(own_.epoch, shard) != 0;
    const bool knows = standby_.role == wire::Role::kStandby && !is_moving &&
                       standby_.epoch.number() == own_.epoch.number() &&
                       standby_.node_of_shard.contains(shard) && !may_have_missed_a_restore(shard);
    if (knows) return &standby_;
    // A new group's source waits for its standby. Its names are known once its store is open.
    const bool may_be_new = own != nullptr && own->phase() == Shard::STARTING &&
                            own_.epoch.number() == 1 && !own->problem().empty() &&
                            own->journal_capacity_bytes() != 0 &&
                            standby_.state == status::State::kUnreachable;
    return may_be_new ? &own_ : nullptr;
  }

  bool may_soon_know_more() const {
    return std::ranges::any_of(std::views::keys(config_.shards), [this](const std::string& name) {
      const Shard* own = on_its_owner(name);
      return own != nullptr && own->phase() == Shard::STARTING && find(name) == nullptr;
    });
  }

 private:
  using Shard = admin::proto::ShardStatus;
  using Names = std::set<std::string>;

  Witnesses(const config::Config& config, const std::string& site, status::Answers answers)
      : config_(config), answers_(std::move(answers)), own_(summarize(config, site, answers_)) {}

  bool can_tell_all() const {
    return std::ranges::all_of(std::views::keys(config_.shards),
                               std::bind_front(&Witnesses::find, this));
  }

  // Over a bad link that takes seconds, in which an heir may begin to serve and make it needless.
  void ask_the_standby(Session& session, const std::string& site) {
    const std::string other_site = config_.other_site(site);
    std::optional<status::Answers> far;
    status::Survey standby(session.env(), config_, other_site);
    standby.ask_afresh([&](status::Answers answers) { far = std::move(answers); });
    status::Survey hasty(session.env(), config_, site, 0ns);
    hasty.learn(answers_.highest);
    for (session.sleep(kPause); !far; session.sleep(kPause)) {
      if (config_.source_copies == 1) continue;
      Witnesses later(config_, site, session.await<status::Answers>([&](auto done) {
        hasty.ask({}, kHaste, done);
      }));
      if (!later.can_tell_all()) continue;
      answers_ = std::move(later.answers_);
      own_ = std::move(later.own_);
      return;
    }
    standby_ = summarize(config_, other_site, *far);
    ended_ = session.await<Result<Names>>(
        [&](auto done) { restore::read_ended_names(session.etcd_of(site), done); });
  }

  // Only the source's etcd can tell.
  bool may_have_missed_a_restore(const std::string& shard) const {
    if (!ended_) return true;
    const auto& lives = standby_.coverage.lives;
    return std::ranges::any_of(config_.shards.at(shard).volumes, [&](const config::Volume& volume) {
      const std::string life = lives.contains(volume.name) ? lives.at(volume.name) : "";
      return ended_->contains(status::export_name(volume.name, life));
    });
  }

  const Shard* on_its_owner(const std::string& shard) const {
    const auto answer = answers_.nodes.find(node_for(config_, own_, config_.shards.at(shard)));
    if (answer == answers_.nodes.end()) return nullptr;
    for (const Shard& one : answer->second.shards()) {
      if (one.name() == shard && !one.is_absent()) return &one;
    }
    return nullptr;
  }

  const config::Config& config_;
  status::Answers answers_;
  status::SiteStatus own_;
  status::SiteStatus standby_;  // Asked only if an owner cannot tell.
  Result<Names> ended_;         // The same.
};

Status print_exports(const Invocation& invocation, const Options& options) {
  const auto opened = open_to_read(invocation);
  TRY(opened);
  Session& session = **opened;
  if (!options.node.empty() &&
      std::ranges::count(session.config().nodes_of(invocation.site), options.node) == 0) {
    return fail("site {} has no node \"{}\"", invocation.site, options.node);
  }
  auto all = Json::array();
  const Nanos deadline = session.desk().now() + wire::kStallGrace;
  std::optional<Witnesses> asked(std::in_place, session, invocation.site);
  while (asked->may_soon_know_more() && session.desk().now() < deadline) {
    session.sleep(100ms);
    asked.emplace(session, invocation.site);
  }
  const Witnesses& witnesses = *asked;
  const status::SiteStatus& status = witnesses.site();
  std::vector<std::string> unknown;
  for (const auto& [name, shard] : session.config().shards) {
    const std::string& owner = node_for(session.config(), status, shard);
    if (!options.node.empty() && owner != options.node) continue;
    const status::SiteStatus* witness = witnesses.find(name);
    if (witness == nullptr) {
      unknown.push_back(name);
      continue;
    }
    const status::Coverage& coverage = witness->coverage;
    const config::Node& node = session.config().nodes.at(owner);
    if (options.uses_tls && !node.nbds_address) return fail("{} has no nbds_address", owner);
    for (const config::Volume& volume : shard.volumes) {
      if (status.coverage.missing_volumes.contains(volume.name)) {
        fmt::print(stderr, "tidemark: {} has no export until `tidemark reload` adds it\n",
                   volume.name);
        continue;
      }
      std::string exported = volume.name;
      if (status.role == wire::Role::kDeposed ||
          (status.role == wire::Role::kSource &&
           std::ranges::binary_search(coverage.withheld_volumes, volume.name))) {
        exported += status::kStaleSuffix;
      }
      const auto life = coverage.lives.find(exported);
      std::string full_name =
          status::export_name(exported, life == coverage.lives.end() ? "" : life->second);
      if (options.is_exclusive) full_name += nbd::kExclusiveSuffix;
      const std::string uri =
          options.uses_tls ? uri_of(session.config(), node, full_name) : uri_of(node, full_name);
      if (!speaks_json()) fmt::print("{} {}\n", exported, uri);
      all.push_back({{"export", full_name},
                     {"uri", uri},
                     {"volume", volume.name},
                     {"database", volume.database},
                     {"size_bytes", volume.size},
                     {"shard", name},
                     {"node", owner},
                     {"host", node.address.host},
                     {"in_use", witnesses.has_answered(owner)
                                    ? Json(status.fitness.exports_in_use.contains(exported))
                                    : Json()}});
    }
  }
  report() = all;
  if (unknown.empty()) return {};
  return fail("the exports of {} are left out, as no node can tell their present names{}",
              status::name_a_few(unknown), causes_of(status));
}

}  // namespace

void add_exports_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command = add_site_command(
      app, "exports", "List each volume with its NBD URI",
      [options](const Invocation& invocation) { return print_exports(invocation, *options); });
  command.add_option("--node", options->node, "Only those of this node");
  command.add_flag("--exclusive", options->is_exclusive,
                   "URIs for engines: a connection takes its volume from all others");
  command.add_flag("--tls", options->uses_tls, "URIs at each node's nbds_address");
}

}  // namespace tidemark::cli
