#include "group/roster_book.h"

#include <xxhash.h>

#include <cerrno>

#include "base/rules.h"
#include "env/whole_file.h"
#include "group/marks.h"
#include "group/rebuilds.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::group {
namespace {

constexpr std::uint64_t kMaxFileBytes = 128 * kMiB;
constexpr std::size_t kChecksumDigits = 16;

std::string path_in(const std::string& data_dir) { return data_dir + "/rosters"; }

Bytes with_checksum(const Bytes& content) {
  return fmt::format("{}{:016x}", content, XXH3_64bits(content.data(), content.size()));
}

}  // namespace

RosterBook::RosterBook(env::Env env, const config::Node& node, Events events)
    : env_(env), node_(node), events_(std::move(events)) {}

Result<Rosters> RosterBook::read(env::Disk& disk, const std::string& data_dir) {
  const auto file = env::read_file(disk, path_in(data_dir), kMaxFileBytes);
  if (!file && file.error().code == ENOENT) return Rosters{};
  TRY(file);
  TRY(disk.sync_folder(data_dir));  // A killed process may have left the rename unsynced.
  const Bytes content = file->substr(0, file->size() - std::min(file->size(), kChecksumDigits));
  const auto rosters = wire::unpack<Rosters>(content);
  if (!rosters || with_checksum(content) != *file) {
    return std::unexpected(Error{path_in(data_dir) + " is damaged", EBADMSG});
  }
  TRY(wire::check_format(path_in(data_dir), rosters->format(), kRostersFormat));
  return *rosters;
}

Status RosterBook::load() {
  const auto stored = read(env_.disk, node_.data_dir);
  if (!stored && stored.error().code == EBADMSG) {
    env_.log.warn("{}", stored.error().message);
    return {};
  }
  TRY(stored);
  latest_ = *stored;
  follow(latest_);
  return {};
}

proto::Request RosterBook::plain_request() const {
  proto::Request request;
  request.mutable_known()->set_epoch(UINT64_MAX);
  request.set_known_rosters(checksum_);
  return request;
}

// A host's own file allows nothing: others may differ, and a node that runs on one loads no
// rosters.
void RosterBook::set_edition(const Edition& edition, const config::Config& config) {
  of_edition_ = unpack_rosters(edition.rosters());
  allows_rebuilds_ = is_accepted(edition.version()) &&
                     (config.failover.rebuild_after || of_edition_.ends_rebuilds());
  site_of_.clear();
  for (const auto& [name, node] : config.nodes) site_of_[name] = node.site;
  if (drop_marks_of_strangers(latest_)) is_stored_ = false;
  drop_marks_of_strangers(followed_);
  follow(followed_);
}

// A later node of the same name begins without them.
bool RosterBook::drop_marks_of_strangers(Rosters& rosters) const {
  auto& marks = *rosters.mutable_marks();
  const auto end = std::remove_if(marks.begin(), marks.end(), [&](const Mark& mark) {
    return !site_of_.contains(mark.node());
  });
  const bool had_any = end != marks.end();
  marks.erase(end, marks.end());
  return had_any;
}

bool RosterBook::allows(const Roster& roster) const {
  const Roster* known = find_roster(latest_, roster.site(), roster.shard());
  if (!roster.is_unasked() || (known != nullptr && terms_of(*known) == terms_of(roster))) {
    return true;
  }
  auto is_of_the_site = [&](const std::string& node) {
    return site_of_.contains(node) && site_of_.at(node) == roster.site();
  };
  auto is_sound = [&](const std::string& node) {
    return node == roster.leaver() || is_of_the_site(node);
  };
  return (allows_rebuilds_ || !rule_holds("rebuild-only-if-the-config-allows")) &&
         is_of_the_site(successor_in(roster)) && std::ranges::all_of(roster.members(), is_sound);
}

Rosters RosterBook::beyond_the_edition(const Rosters& rosters) const {
  Rosters later;
  *later.mutable_marks() = rosters.marks();
  for (const Roster& roster : rosters.all()) {
    const Roster* kept = find_roster(of_edition_, roster.site(), roster.shard());
    if (kept == nullptr || version_of(roster) > version_of(*kept)) *later.add_all() = roster;
  }
  return later;
}

void RosterBook::follow(Rosters rosters) {
  followed_ = std::move(rosters);
  news_ = beyond_the_edition(followed_);
  checksum_ = checksum_of(news_);
}

// A copy must be able to leave a full disk.
Rosters RosterBook::of_others(const Rosters& rosters) const {
  Rosters raised = followed_;
  *raised.mutable_marks() = rosters.marks();
  for (const Roster& roster : rosters.all()) {
    if (std::ranges::count(members_of(roster), node_.name) == 0) raise(raised, roster);
  }
  return raised;
}

void RosterBook::learn(const Rosters& rosters) {
  Rosters news = beyond_the_edition(rosters);
  auto& all = *news.mutable_all();
  all.erase(std::remove_if(all.begin(), all.end(), [&](const Roster& one) { return !allows(one); }),
            all.end());
  drop_marks_of_strangers(news);
  if (!raise_by_signed(env_.network, latest_, news)) return;
  is_stored_ = false;
  store();
}

void RosterBook::store() {
  if (is_stored_ || std::exchange(is_storing_, true)) return;
  is_stored_ = true;
  latest_.set_format(kRostersFormat);
  if (!worker_) worker_ = env_.loop.worker("rosters", env::Priority::kBackground);
  worker_->compute(
      [this, content = with_checksum(latest_.SerializeAsString())] {
        return env::replace_file(env_.disk, path_in(node_.data_dir), content);
      },
      [this, rosters = latest_](const Status& stored) mutable {
        is_storing_ = false;
        if (!std::exchange(has_failed_, !stored) && !stored) {
          env_.log.error("cannot store the rosters: {}", stored.error().message);
        }
        stored ? store() : void(is_stored_ = false);
        follow(stored || !events_.is_source() ? std::move(rosters) : of_others(rosters));
        events_.on_change();
      });
}

}  // namespace tidemark::group
